# H24: one cut link between servers leaves a client with the `ship` policy unserved

**Status: open.** No fix has been tried yet.

## How it showed

In simulated runs with one link cut for good, about one seed in twelve ended with keys that a client could not read a minute later, though their home was up and the client reached every server.
That client always had the `ship` policy. With `route` in its place, 100 seeds of each kind of cut passed.

## Cause

By reading: such a client keeps no routes, so every call goes to the leader of group 0, which passes it to the home. If the cut is between those two, that server refuses or the call is lost.
The client turns to another member of group 0, which passes the call to the same leader.

## Tests

`CutBehindTheTop.LeavesNoPolicyUnserved` is expected to fail for `ship`, and passes for every other policy. Until it is fixed, the simulator's two kinds of run with a lasting cut give such clients `route`.

## Known issue

A client with the `ship` policy is refused the keys of any home whose link to the leader of group 0 is cut, for as long as the cut lasts. No data is lost, and the default policy is not affected. Mend the link, or use another policy.
