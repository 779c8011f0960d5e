# A full leader shares its groups

**Decision.** A gathered leader that has been 88% busy for a second or two, and is 5 points fuller than the median relay, [gives half of its groups](../src/balance/shared_leads.h) to a member that is no relay and is under 50% busy.
They are gathered again once each of two leaders is under half as busy as that. The planner decides, and the hand-over waits for nothing. No fleet has run this.

## The problem

On the fleet at 9M the median leader was 88% busy, while 55 followers were at 24%. A slow leader was 98% busy with 84,000 calls a second.
Under `uniform` at 2.5M, one was full with its cold keys alone, and 73,000 calls failed. Moves cannot help there, since a slice holds next to none of the cold traffic.

## The options

| Option | |
|---|---|
| Spread all leaders | On the fleet it cured `uniform`: 2 calls failed. At 9M it doubled the links, filled the relays to 90%, and was worse |
| A leader hands groups over by itself | It would be a second sooner. But it does not know how full the relays are, and the groups would be handed back to the directory's choice. Not built |
| One group at a time | A helper costs the same links for one group as for six. Not built |
| **The planner gives half, while the relays have more room than the leader** | Relays fill as leaders are added, which ends the sharing by itself |

## Measured

In [the simulator](openings.md#a-fleet-in-the-simulator), 60 servers with 20 gathered leaders served `uniform` at 2.1M, with 8 µs for a read and 10 for a write. That filled all the leaders.
They became 22 after 3 s and 49 after 7 s. The p99 went from 1,012 ms to 41, and no call failed. That is one run, and none was made without sharing.
No simulated server counts as saturated, so each hand-over there waited 2 s or more. At 1.35M, with the busiest leader at about 0.85, nothing was shared.

## What the stories found

`FullLeader.*` offers one gathered leader 1.1 times what it can serve. It is helped after 1.6 s, and its backlog is gone 0.4 s later. As first built, it failed in two ways.

- **A saturated leader never handed over.** Its followers hear only from it, so they took its queue for a slow network of their own, and declared themselves too slow to lead. A round trip to a saturated peer no longer counts.
- **The groups were gathered and shared again every 7 s,** with a call of 1 s each time. Gathering added up estimated costs of calls, which leave out whatever is not timed. It now uses only the measured share of busy time.
  That counts the cost of leading twice, so a set stays shared for longer than it needs to.

## What is left

- A leader that is still clearing its backlog 3 s after it was helped gets a second helper, which it may not need.
- The planner does not know which groups are hot. A leader that is full with one tail or one row may hand that over for nothing, up to twice.
- A follower's cache has only what was written, so the helper begins with cold reads.
- A set that has lost a member is not shared.

## Why 7.5M still moved keys 29 times a second

These are from eight seconds of that fleet's metrics, around an opening. The reasons are inferred, since moves are not logged.

| When | Moves | |
|---|---|---|
| The five seconds before | 76 for load | In batches of up to 15, mostly from leaders that had been 90 to 100% busy. Many leaders were near 90%, so a stall left a standing queue, and its slices went to others that were nearly as full |
| The same | 36 joins | Mostly by the leaders that had just given slices away |
| The opening | 120 | Three homes dealt at once |
| The two seconds after | 98 for load, and 31 joins | From twelve or more targets that had no room for their backlogs |

The guard against moves among full servers needs every other leader to be over 0.7, which among forty is probably never so. Judging by their median would stop the first row, and delay real relief to 500 ms. That was not tried: more leaders remove the cause.
Scans that crossed a cut were 90,000 a second before the opening and 200,000 after it, where the fleet before had 426,000 at 6M.
