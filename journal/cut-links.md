# No exchange between servers depends on one link

**Decision.** A question that goes unanswered is repeated through another member of the group that it is for, and the answer returns the way that
the question came. This holds for the three questions of a move, and for reports to the planner. For moves nothing on the wire
changed: the answer is sent to whoever handed over the question, which passes it on as it would any message for a group that it does not lead.
There is no general routing, and two or more cuts may still stop a move.

## The problem

With the link between two homes cut just after a seal, the offer went round through a follower, and the answer went straight into the cut. The keys stayed sealed for as long as it lasted.

## The siblings

| Exchange | With its link cut | Now |
|---|---|---|
| Asking, offering | The answer was lost. And a source that is itself a member of the target always asked the leader that its own replica named | Each member in turn, and back the same way |
| Recording the route | The same, so callers kept the old route | The same |
| Reports and guidance | A member of group 0 only said who the planner was. So that server's groups were never repaired, and no one was told | After two unanswered reports, a copy goes through another member |
| A leader and one follower | The group stayed on two replicas | The replica [is replaced](stalled-members.md) |
| A continuation that one server passes to another | It is lost. Its caller asks for the route again, and goes there itself | Unchanged. It costs a time-out |
| A restarted replica's questions | It waits for the member that it cannot reach | Unchanged: that wait is what makes an old disk safe |

`CutLink` runs the first three with 3, 6 and 9 servers (repairs with 6 and 9), cut each way and both. With answers sent straight back and no copy of reports, 18 of its 24 cases failed.

## Options

- **Forwarding in the transport,** for any packet to a silent peer, would cover every exchange at once. But Raft's heartbeats would go round too, at twice the cost, and silence would no longer
  mean what leases, clocks and elections take it to mean.
- **Giving up the move** is not safe: only the target's logged refusal may unseal a slice.
- **The directory's order of members** was the old way to pick the next to ask. Every message from the leader puts it first again, so the choice now follows the count of repeats.
