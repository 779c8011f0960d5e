# A server that stores far more than its memory can be killed for lack of memory

**Status: open.** Nothing is lost. The operator's guide now gives the limit, but nothing enforces it. Two fixes were tried, and neither was kept.

## How it showed

Found by a review. It has not been run at full size.

## Cause

A store keeps a fingerprint of each node in memory, of about 48 bytes, to know that a page is the latest. These take their room from the node cache, up to three quarters of it, and then grow beyond [the budget](memory.md).
That begins at about 12 GiB of nodes for the default of 1,024 MiB. At about 40 GiB they have also taken the third more that an operator is asked to allow, and a start needs them all again.
A server of the reference cluster holds 50 million rows, which at 100 bytes each are 5 GB.

The other bounds that lie outside the budget need several groups to be without a quorum or a working disk at once, and end when that does.

## Attempts that failed

**Refusing growth.** A server whose fingerprints had taken their share of the cache told its groups that it was [short of room](H9-writes-fill-every-disk.md). With three equally small servers, the test below then passed: writes were refused at 258 nodes.
But a group refuses only when every majority includes such a server. With one small server among three, nothing was refused, and it reached 2,432 nodes with room for 256. A full disk stops by itself and is replaced, but memory gives no such stop before the kill.
To refuse for one server would let it stop the writes of all its groups. The change also stopped servers whose machines have memory to spare, and told the operator to make room on their disks.
Refusing only near the process's real limit would spare those, but was not built: it has the same gap, and a process's memory also peaks for reasons that pass.

**Smaller fingerprints.** The hash table was compared with a B-tree, in a program of its own, with 240,000 to a million fingerprints. The table took 29 to 58 bytes for each. The B-tree took 28 when new, and 39 once nodes had been freed and made at random.
That moves the limit by about a third, and does not remove it. Lookups, which the loop makes for each miss of the cache, took about twice as long in the two largest runs.
A shorter checksum would miss more stale pages, and could not keep up the checkpoint's digest, which is a sum of whole ones.

What would bound them is to keep the fingerprints on disk, under a tree of checksums whose top is in memory. That is a new structure on disk, and in the way of every read.

## Tests

`MemoryBudget.HoldsTheFingerprintsOfAllThatAServerStores` is expected to fail. It uses a cache of 16 KiB, and shows that nothing stops the growth.

## Known issue

A server needs about 1% of the size of its data in memory. Once its `nodes` folder is over twelve times `--memory-mib`, it exceeds that budget, and nothing warns of it. Under a tight limit on memory it is then killed, at every start.
No data is lost. Raise `--memory-mib` and the limit, or add servers.
