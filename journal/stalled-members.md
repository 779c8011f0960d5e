# Replacing a server that answers and stores nothing

**Decision.** A member is judged by its progress as its leader sees it, and not by whether its server speaks. Leaders report each member's place in the
log and in its snapshot. The planner replaces a replica that has neither been caught up nor got further for 30 s, and gives its server nothing for five
minutes. If that server got no further in any group, it loses all its replicas. Any progress counts, so neither overload nor a long copy starts
a repair. The rule is in [one class](../src/balance/stall_detector.h), which does no I/O.

## The problem

Only silence started a repair. A server with a hung disk goes on reporting. One with a full disk exits, is restarted, and reports each time. One that loses its large
packets sends small reports. Each left its groups on two replicas for good. All six `StalledMember` stories of those three faults, for a leader and for a follower, failed before the rule.

## Options

| | Why not |
|---|---|
| The server reports its own disk as hung | One detector for each fault. It cannot see lost packets, and a process that has just started knows nothing |
| Replace whoever is not in step for 30 s | A member that receives a long copy is not in step, nor is a slow one under load. Replacing those adds load, and then more are slow |
| The leader keeps the time | Each new leader starts again, and a sick member makes for new leaders. Indexes in the log mean the same under every leader, so the planner can compare them, and the leader needs no state |
| Any stall condemns the whole server | One cut link makes each of its ends stall in the other's groups |
| Only the stalled replica is replaced | A hung disk keeps its replicas in idle groups, which look whole and are not. And being the emptiest, its server is given the next replica |
| Idle groups log something now and then, as a probe | It wakes every disk for ever, and needs a new command |

The last three led to the rule for whole servers. Replacing a replica logs changes of membership, so an evacuation is its own probe: a server that stores one of
those entries has got further, and the evacuation stops.

## Details that mattered

- **A copy that begins again** must count as progress, or a long copy that is interrupted once is lost. But a disk that fills half way through every copy would then never be
  given up. So lost ground may be made up three times, and after that only a new furthest point counts.
- **A server that comes back** after a long absence has been stalled all that time. So a quarter of the wait must pass while the server is heard. That time adds up over restarts.
- **A group that commits nothing blames nobody,** since its members hold all that is committed. That is an [outage](outages.md), and the operator is told.

## A wrong guess

Probation was first absolute, and a dead server counted as heard for its first second. With `--repair-after 2` that second was enough: `test_a_lost_server_is_replaced`
killed a server, started it again as the only one left to repair onto, and waited in vain. That second is now discounted, and probation gives way when a lost replica has nowhere else to go.

## What a review found

- **A change of leader during a long copy** had the receiver replaced. The former leader goes on sending, and the new one, whose offers are refused, saw no progress.
  A refusal now says how much of the other transfer is stored.
- **A leader that could send no copy** was never suspected. Newcomers were put on probation in turn, and after 15 minutes seven groups were still on two replicas.
  Now another member is made leader half way through a newcomer's wait. If the newcomer was at fault after all, that costs one hand-over.
- **A group that lost its leader** kept its last verdict, which renewed a probation for as long as that lasted. Only groups that are led now accuse anybody.

## What is left

A leader that cannot read its store, but keeps its transfer alive, should still cost one newcomer its probation before the next leader can send. That has no test.
Lost large packets are tested only in the simulator, which blocks the link behind one as TCP would.
