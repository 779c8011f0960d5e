# Cold keys

**Decision.** A leaf that is not in the cache is read with one system call, straight into its node.
Its fingerprint comes from memory, within a quarter of the cache's bound.
The fingerprint and the node's own checksum are checked, but its rows are not validated again.
LMDB stays open between commits while its buffers fit in half the bound on dirty nodes.
No format changes.

## The problem

A tenth of `onsale` goes to keys that are in no cache. With 50 million keys on each server, release 0.8.0 bore about half of what it bore with 5 million.
A call of `uniform` cost three servers 27 to 31 µs, against 7.6 when its leaves were in memory. The limit for the difference is about 1.3 µs.

A miss read two pages, since it read [its block of fingerprints](fingerprints-outgrow-memory.md) again. It then copied the node a second time and validated every row.
Beyond 512 misses in a turn, reads went to threads, which cost more. After each large commit LMDB was opened afresh, so the next one faulted in every page that it touched.

## Why rows need not be validated again

A node enters a store in three ways. The group's own edits build it; or it comes in a snapshot, or from a salvage, and both of those parse it in full first.
So a stored node was valid, and a fingerprint that matches shows that these are its bytes. Its own checksum is still checked, which catches a bit that flipped in memory before it was stored.
Nodes from peers are parsed in full as before, and so are those that a thread reads, where the disk costs far more.
The scrub reads blocks of fingerprints from the disk even if they are kept in memory.

## What each change gains

In a trial of these changes, three servers with one core and 50 million keys each, under `uniform` near saturation, in single runs:

| Step, each with those above | Calls a second | µs a call |
|---|---|---|
| 0.8.0 | 105,000 | 27.0 |
| Fingerprints kept, one read into the node, 2,048 reads a turn | 135,000 | 21.5 |
| Nodes' blocks reused, and LMDB kept open | 149,000 | 19.9 |
