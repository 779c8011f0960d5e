# H24: one cut link between servers leaves a client with the `ship` policy unserved

**Status: fixed.** When the leader of group 0 cannot hear a group's leader, it passes such a call to another member of that group. And a client whose calls still fail goes around group 0.

## How it showed

In simulated runs with one link cut for good, about one seed in twelve ended with keys that a client could not read a minute later, though their home was up and the client reached every server.
That client always had the `ship` policy. With `route` in its place, 100 seeds of each kind of cut passed.

## Cause

Such a client keeps no routes, so every call goes to the leader of group 0, which passes it to the home. If the cut is between those two, that server refuses or the call is lost.
The client turns to another member of group 0, which passes the call to the same leader.

## Fix

If that server is a member of the key's group, it used to keep the call until it had a leader. It now passes it to another member that it has heard from within a second (`Homes::take`), and keeps it only if there is none.
If it is not a member, [it probes the silent leader and turns to the others](slow-fail-over-of-an-unknown-home.md).

If only the way to the home is cut, that server still hears the home, and notices nothing. Only the client sees its calls fail. So after two silences or five refusals from the top branch, or at a call's deadline, it
[asks the servers for the route](H23-new-clients-need-group-0.md), and for the next five seconds sends its calls straight to the homes that it knows. That serves whatever is wrong with group 0's leader.

## Cost

One more hop for such calls while the cut lasts, or during an election. During a cut of one way, calls take about half a second every five seconds, and shorter ones fail then.

## Tests

`CutBehindTheTop.LeavesNoPolicyUnserved` and `CutBehindTheTop.NorDoesACutOfOneWay` were each expected to fail for `ship`, and pass. The simulator's two kinds of run with a lasting cut have that policy again; 60 seeds of each passed.

## Attempt to break it

The servers' part was read, for a call that is passed in a circle or kept from a new leader. Only the leader of group 0 passes a call on in this way, and the bound on hops ends any circle. That review found the cut of one way.

A tester made four one-way cuts at group 0's leader. No call failed, also under `ship`.
