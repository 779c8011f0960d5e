# Z4: a holder of prefixes saw boundaries that are others' keys

**Decided.** A holder is shown an index in which all the boundaries between two of its ranges lie at an end of one of those.
Its first server rewrites each packet to it: routes, nodes of the top branch, and the ranges of outages, restores and standbys. Offers of mirrors are dropped.
That server also moves any question about a place between those ranges to one fixed place, so that nobody can search for a boundary.
No client changes, and no feature level is needed. Each packet to a holder is parsed and encoded once more; others pay one test.

## How it showed

It was a known issue, found by reading when [prefixes were added](../roles-for-a-prefix.md). `explain get` of one's own key printed its branch's bounds, which could be whole keys of another team.

## The cause

Branches are divided at keys, and every client is given routes.

## The fix

[`server/prefix_view.h`](../../src/server/prefix_view.h) has it. Refusing holders the top branch was not chosen, since those of release 0.7.0 fetch it.
The first attempt asked the network who was at the other end of each link, and crashed on links that were still in their handshake.

## Test

`tests/test_prefix_boundaries.py`.

## What is left

A new field that names keys must be added to that file by hand.
