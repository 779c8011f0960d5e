# Folders and names

**Decision.** Each part has a folder of its own, and the build holds their order. What every replica applies (`group`) lies below what only a
leader does (`home`), and may not include the network, the disk or Raft. Things are named as the field names them. Each part of a home takes only the
collaborators that it uses. Boost counts the benchmark's latencies, and gnuplot draws its charts. It stands.

## The problem

`src/home` was 65 files that held the replicated state machine, the leader's work, moves and load control, so nothing stopped the first
from using the second. `src/server` held the whole control plane. A reader had to learn some thirty private metaphors, among them a `Seat`
that was not a seat, in a system that sells seats.

## How it was done, and checked

A script moved the files and renamed the names that cross folders, and the comments were then rewritten by hand. Apart from the names of some log lines and
probes, no behaviour was meant to change. For the work by hand the simulator showed that none did: 60 seeds gave the same hash of every
event and every packet before and after each part.

Three things that a user can see did change. `roamtree_turned_away_total` is now `roamtree_rejected_total`. The gateway's `--patience` is now
`--client-timeout`, and the old flag still works. `ClientOptions::mechanisms` is gone, since only the benchmark turns those switches off, so the library's version is 0.2.

The names of the load controllers were left, since their design is to be replaced.

## Histograms and charts

| Was | Is | Why |
|---|---|---|
| The benchmark's own histogram | Boost.Histogram, with bins 1.5% apart | Debian has no HdrHistogram for C or C++. The `raw` part of a run's JSON changed with it, so `report` does not read older runs |
| The servers' histogram | Kept | Its round bounds are a wire format, and are what Prometheus is shown |
| SVG written by the benchmark, and again by the scripts | gnuplot | `report` still prints its table on a machine without it |
| The status page's canvas | Kept | It draws a heat map that follows the pointer, and is compiled into the server |

Sharing one hand-written histogram between the servers and the benchmark was weighed. One interpolates between 27 round bounds, and the other must
round up to within 1.6%, so they would have shared two short loops.

## Old and new names

Earlier entries use the names on the left.

| Was | Is |
|---|---|
| `Seat`, `Member`, `Chores`, `Reaper` | `Leadership`, `GroupStateMachine`, `Maintenance`, `Expirer` |
| `Ruling`, `Charter`, `Holdings`, the ledger, surgery | `ApplyResult`, `Config`, `OwnedBranches`, the request ID table, splice |
| `Mailroom`, mail, `Courier`, `Badge` | `Transport`, messages, `MoveChannel`, `Principal` |
| `Flights`, `Contact`, `Shelf` | `PendingCalls`, `Discovery`, `TreeLevel` |
| `Steward`, `Custodian`, `Fitness`, `Departure`, fellows | `ControlPlane`, `ReplicaReconciler`, `SlowServerDetector`, `GracefulShutdown`, peers |
| The planner's `Census`, `Leveller`, `Guidance` | `ClusterView`, `DataBalancer`, `PlannerAdvice` |
| `Housekeeper`, brakes, tenant, heir | `CheckpointScheduler`, backpressure, slot, successor |
| Waiting room, lobby | `WaitQueue`, the election queue |
| Patience, to turn away, to vouch for | Timeout, to reject, to confirm |
| `Caretaker`, `Referee`, `Umpire` | `SimulatedOperator`, `SafetyChecker`, `EarlyStop` |
| `src/placement`, `src/activity` | `src/balance` |
