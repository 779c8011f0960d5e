# A group waited for a dead member that it was replacing

**Decision.** A recovering replica does without any *one* of the servers that it is referred to, if one of two voters has recovered, and so has the joiner if there is one.
It used to do without that server only while the log still called it demoted, and nobody was joining.
So a member may now restart with an old or empty disk at any moment of a dead one's replacement.

## How it showed

The check of the promises broke G17 once in 25 runs: a member had been dead for over 5 s, another restarted on an old disk, and the group waited 34 s, until the dead one came back.

## Cause

A replica that is empty or known to be old asks every server that the directory names, since its group may have moved on to those. The dead member is named until its successor is a voter.
The other voter could excuse it, but only as *the demoted member of a settled membership*. A replacement passes through two others: the demoted member is dropped if its successor is in the same zone, and the successor joins.
A leader appends either entry for half a second after the second voter has gone down, can never commit it, and stays in it. So the window is far wider than one commit.

## Options

| Option | Verdict |
|---|---|
| Keep the dead member demoted until its successor votes | It could come back and be promoted beside its neighbour, which the model forbids. And it leaves the join |
| Drop a dead leaver from the directory sooner | It narrows the window, and needs group 0 at just that time |
| Excuse all referrals | The model loses a write: the voter may be a superseded process |
| Excuse any one | Chosen. The argument for the demoted member never used which server that is |

With a joiner, the next membership could commit on the joiner and the lost disk alone. So the joiner must have recovered too, and the model loses a write without that.

## What is left

With no recovered voter, as when the third server also reboots, the wait [is needed](waits-that-safety-needs.md).

## Tests

`DemotedAndReplaced.IsNotWaitedForByAnEmptyReplica` has both memberships. In the model, `Recovery.WhileADemotedMemberIsBeingReplaced` is safe, and `ExcuseBesideAnyJoiner` and `ExcuseAllReferrals` show that both limits are needed.
The first two begin from an opening: with a write, an election and every change left free, neither search ended in eight minutes.
