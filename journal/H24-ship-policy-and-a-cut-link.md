# H24: one cut link between servers leaves a client with the `ship` policy unserved

**Status: partly fixed.** When the leader of group 0 cannot hear a group's leader, it passes such a call to another member of that group. A cut of one way is not mended.

## How it showed

In simulated runs with one link cut for good, about one seed in twelve ended with keys that a client could not read a minute later, though their home was up and the client reached every server.
That client always had the `ship` policy. With `route` in its place, 100 seeds of each kind of cut passed.

## Cause

By reading: such a client keeps no routes, so every call goes to the leader of group 0, which passes it to the home. If the cut is between those two, that server refuses or the call is lost.
The client turns to another member of group 0, which passes the call to the same leader.

## Fix

If that server is a member of the key's group, it used to keep the call until it had a leader. It now passes it to another member that it has heard from within a second (`Homes::take`), and keeps it only if there is none.
If it is not a member, [it probes the silent leader and turns to the others](slow-fail-over-of-an-unknown-home.md).

## Cost

One more hop for such calls while the cut lasts, or during an election. No format changed.

## Tests

`CutBehindTheTop.LeavesNoPolicyUnserved` was expected to fail for `ship`, and now passes for every policy. The simulator's two kinds of run with a lasting cut have that policy again; 60 seeds of each passed.

## What is left

If only the way from the leader of group 0 to the home is cut, that server still hears the home, and takes any packet as a sign that the home hears it. It would have to wait for the answer to its own probe instead.
That has not been tried. `CutBehindTheTop.NorDoesACutOfOneWay` is expected to fail for `ship`.

## Attempt to break it

Read only, for a call that is passed in a circle or kept from a new leader. Only the leader of group 0 passes a call on in this way, and the bound on hops ends any circle. Nothing was found besides the cut of one way.

## Known issue

A client with the `ship` policy can go unserved on the keys of a home that the leader of group 0 hears but cannot reach, for as long as that one-way cut lasts. It is rare, no data is lost, and the default policy is not affected. Mend the link, or use another policy.
