# Settings, a clean stop, and the way around a home

## The settings file

The flags already have names, help and checks, so the file only supplies their text, and a new flag is
a setting at no cost. CLI11 has a reader of its own, but its source (2.1.2) shows that it cuts a quoted
value at `#`, skips lines under three characters and takes a bare word for `true`. A line that says only
`insecure` must not open a port, so the file is read by toml++. `--trust-disk` is refused there: it is
the operator's word about one start.

`serve` used to exit with 2 whatever was wrong, and a unit could only restart always or never. Now 5
means that the same start may succeed later.

## A clean stop

A killed leader costs an election, 350 ms or more. And since a restarted replica does not count until it
has caught up, stopping the next server too soon stops the group.

| Who decides that it is safe? By argument | |
|---|---|
| The operator, with `status` | Forgotten by every tool that restarts units in turn |
| The planner | One place, but it needs group 0, and knows only what was last reported |
| **Each group's leader** | It knows who keeps up, and of two that ask at once it lets the first go |

The wait is bounded, since a machine that is shutting down will not wait for ever either. It is skipped
for a group whose other members are all leaving or silent, so a whole cluster stops at once.

In the simulator, at a round trip of 2 ms, no call takes 100 ms during a rolling restart (`CleanStop.*`).
`test_a_rolling_restart_fails_no_operation` does it to real processes, with a checked history.

## A home that one client cannot reach

Such a client's retry did go to another member, which passed it on. But the reply named the home, which
lifted the suspicion, so the next call went there again. In the simulator a put and a get then took 403 ms
together (573 ms under `fetch`). Now only a packet from the home ends a detour
([routing/detours.h](../src/routing/detours.h)), and they take under 100 ms (`OutOfReach.*`). The calls that meet the cut
wait under a second, once (`Outage.AHomeThatOnlyClients...`).

**A wrong first version** probed every suspected home ten times a second. A server cannot refuse a probe as it can an
operation, so an overworked one lost its leases: `Crowd.ThatHasWaitedOutARestart…` failed. The first guess, that
passing replies on was to blame, was wrong too. That test's story on seeds 1 to 24, in the simulator:

| Client | Seeds in which every group kept its leader |
|---|---|
| No detours | 23 |
| Probes and retraces at once (6626fcd) | 5 |
| Probes at once, retraces after a second | 3 |
| Neither until the home has been avoided and unheard for a second; then a probe a second | 22 |

The table blames the probes alone, but at first both waited for that second, and a cut cost 1.6 s. On the fleet the slowest calls, after
a machine's loss and in one spell with no known fault, took 1.2 s: that second and one attempt. **So now replies retrace after 150 ms, and only
probes wait.** The story still passes, on 300 seeds.

## Commits

aba9fc3 brought the settings file and the clean stop, and 6626fcd the detours, which 2c4fceb made patient. The last
table's third row was not committed, and the other ways to decide on a stop were not built.
