# H18: with long keys, the top branch and the number of empty branches grew without bound

**Status: fixed.** From feature level 3, recording a route drops the top leaves whose only row repeats the route before it. And a
server asks for the routes beside its loose branches by leaf, so that it learns of neighbours as fast as branches empty.

## How it showed

Under a queue of 6,000 live keys of 1,024 bytes, the top branch reached 139 MB in five minutes, and the branches rose from 235
to 1,219 in 200 s.

## Cause

A top leaf must keep a row at its low fence, and relied on being merged when underfull. One long key keeps it from being so.

The requests for routes shared a fetch by the range that a stale or missing parent gave. So one top leaf, which with long keys
is one route, was fetched in 500 ms.

## Fix

`drop_repeating_leaves` in `group/top.cc` empties such a leaf, which merges it into its left sibling. A first child gets its row
back. A route that meets a missing leaf now asks for all the leaves of its range. Boundaries from before the upgrade go when a route next covers them.

`Walker::refresh_top_leaf_at` shares a fetch only where a copy shows one leaf. A server asks about 32 branches in a round, in turn.

## Cost

Up to 64 fetches from group 0 in 500 ms by a server with many loose branches, and one for each top leaf that they touch otherwise.
A route still rewrites all the top leaves that it covers, in one entry.

## Tests

`Top.ForgetsBoundariesBetweenLongKeys` had 121 rows and 227 nodes without the fix, and has under 20 and 40.
`WalkerTest.PlacesThatMayBeInDifferentTopLeavesAreRefreshedAtOnce` tests the new method, so it cannot run without the fix. The
original queue on real servers now passes. The original unit test stays at feature level 0, where it still fails; raised to level 3 it passes.

## Attempt to break it

Nothing was found by 40,000 random routes, late ones among them, with keys of 4 to 1,024 bytes and nodes of 128 to 8,192 bytes. After each, every key had its right owner, every leaf had a row at its low fence, and a replica that kept losing nodes had the same bytes.
By reading, nothing is dropped below level 3, and a dropped row holds no owner or epoch that the row before it lacks.
