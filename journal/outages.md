# Saying which keys are not served

**Decision.** Each server keeps track of its own outages, from two kinds of evidence. It examines its replicas ten times a second for known
obstacles, which needs no traffic. And it watches any range in which its homes refuse operations for no known reason, narrowing the range
with each success. Either becomes an outage after 2 s. The server words the cause and the remedy, and the same record goes to `status`, the
page, a metric and the refused caller. Nothing in it affects how an operation is handled.

## The problem

`status` called a cluster healthy if every group had a leader and three replicas. Three unrelated faults met that test and served no keys: a slice
that stayed sealed, a group whose time was a day ahead, and retry records that had outgrown their group. Three detectors would have left the fourth
fault to be found in the same way.

## Options

| | Why not |
|---|---|
| A rate of refusals | Overload refuses plenty and serves the range all the same; one caller with an ancient request ID is refused for ever; and a quiet cluster shows nothing |
| The callers' own reports of failure | Nobody checks what they say, and they do not know the cause |
| Probes: `status`, or each home, reads and writes every range | The most general, and the nearest to being chosen. But a write that changes nothing is a new kind of command, it must go through the log, and it would recall leases. A probe for each branch also misses one stuck leaf |
| Known obstacles only | Misses what nobody foresaw |
| Refusals only | Says nothing until somebody has been hurt, cannot name the cause, and forgets at each change of leader |

So both of the last two, in [one class](../src/home/upkeep/outage_tracker.h), with the known causes [in a table of their own](../src/home/upkeep/diagnosis.cc).

## Details that mattered

- **What is watched.** By branch, one stuck leaf is hidden by its neighbours' successes. By key, callers that never repeat a key show nothing. So a watch begins as the
  branch, and each success cuts off the part beyond it. The traffic does the bisection, and the result is the range to name.
- **Whose fault it is.** Only three things are noted: a time-out at a home after at least 25 ms, a refusal by the log or the retry records that any caller would have met, and a route
  that leads to a group without the key. A bad request ID, a session over its share and an invented epoch are never noted.
- **Followers time obstacles too,** since a seal and the group's time are replicated. So an outage keeps its age when the leader changes. Only a leader's word is shown.
- **The caller's error.** One refused fetch fails many calls, so the client keeps outages by range and not by call.
- **Cost.** An answered operation tests one empty map. The tracker reads no clock of its own on that path.

## Wrong guesses

- The first version read the clock for each replica at each check. In `Crowd`, where every reading stalls, that changed the schedules, and 2 of 200 seeds
  had a group still without a leader after 1.5 s. The cause was the old one, [a vote split twice](bugs/bugs-found.md#two-slow-servers-split-the-vote-again-and-again).
  Putting off the loser's time-out gave 2 of 400, which is no evidence of a cure, and was dropped. The readings were needless and are gone, but that election can still be slow.
- A story that stranded one small slice found two outages. The target had adopted the slice, judged it too small to keep, and sealed it for the way back.
- The simulator's runs end with a healthy cluster, and some no longer did: the workload had filled a shrunken ledger, and `status` now said so. It was right, so that one cause is excused there.
- A group with no room for sessions was to be seen in its state, by whether the smallest record would fit. A review showed that real sessions stop just short of that, since their keys
  are not empty: every new client was refused, and `status` said healthy. The refusal of a session that holds no records is now noted too.
