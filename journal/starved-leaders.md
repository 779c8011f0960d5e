# Leaders leave a starved machine

**Decision.** A machine whose host takes 30% of the time that it wants is *starved*. Its groups go to another member within about a second of that being measured.
Theft counts as the slowing that it causes, which grows steeply, and a relay on the same machine counts as any other busy neighbour.
A starved server hands over at once, even if it is saturated. Spread leaders leave such a machine too.
The server's [detector](../src/control/slow_server_detector.h) measures it, the planner [chooses](../src/balance/leaders.h) the successor, and the reconciler acts.
A story shows it. No fleet has yet.

## The problem

On [a fleet](measurements/fleet-with-flat-calls.md) at 4.5M calls a second, the fullest leaders served only their share of the cold keys. One such leader has 2.5% of the cold calls, which is enough to fail a run.
These are sets of three members from one sample. Each cell has the share of its machine's time that was stolen, and the share that its loop was busy.

| Rate | The leader | A follower | The other |
|---|---|---|---|
| 4.5M | 0.54, 0.95, for 11,000 calls a second | 0.01, 0.09, beside a leader | 0.01, 0.09, beside a relay |
| 4.5M | 0.56, 0.78, for 11,000 | 0.02, 0.18, beside a relay | A relay |
| 6M | 0.52, 0.92, for 101,000 | 0.02, 0.15, beside a relay | A relay |
| 4.5M, for comparison | 0.01, 0.65, for 156,000, **beside a relay** | | |

Three things kept them there.

- **The weights.** A relay next door counted as 60 points of theft, and staying as 15 more, so no theft that occurs could send a leader there. But a leader beside a relay waited for a core for 17 to 24% of the time, which is as long as beside another leader.
- **The wait.** A hand-over waited 2 s, and 32 s if the leader was saturated, to spare a surge.
- **The measure** was a mean over more than two seconds. It is now over 0.7 s.

## The options

| Option | |
|---|---|
| Count a busy loop's lost time as a wait, in the detector | Not built. The leader would act alone and half a second sooner, but it knows neither its followers' machines nor their neighbours. Its 508 hand-overs in ten minutes of overload left leaders scattered over 60 servers |
| Let a relay lead rather than a starved server | Not built. It would delay a twentieth of all calls, to help a fortieth of the cold ones |
| **Mend the planner's weights, and the wait** | A leader now leaves for a shared but sound machine at 30% of theft, and for an empty one at 13% |

Relays also come last among a group's members, since the detector hands a group to the first member that is quick.

## What is left

There are still three judges: the detector by waits, the planner by theft, and [followers](takeovers.md) by silence. The first two now share one measurer and one actor.
