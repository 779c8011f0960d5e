# A server that stores far more than its memory can be killed for lack of memory

**Status: open.** Nothing is lost. The operator's guide now gives the limit, but nothing enforces it, and no fix was attempted.

## How it showed

Found by a review. It has not been run at full size.

## Cause

A store keeps a fingerprint of each node in memory, of about 48 bytes, to know that a page is the latest. These take their room from the node cache, up to three quarters of it, and then grow beyond [the budget](memory.md).
That begins at about 12 GiB of nodes for the default of 1,024 MiB. At about 40 GiB they have also taken the third more that an operator is asked to allow, and a start needs them all again.
A server of the reference cluster holds 50 million rows, which at 100 bytes each are 5 GB.

The other bounds that lie outside the budget need several groups to be without a quorum or a working disk at once, and end when that does.

A fix would count a server whose fingerprints have taken their share as short of room, and [refuse growth](H9-writes-fill-every-disk.md). That would also stop clusters that work today because their machines have memory to spare.

## Tests

`MemoryBudget.HoldsTheFingerprintsOfAllThatAServerStores` is expected to fail. It uses a cache of 16 KiB, and shows that nothing stops the growth.

## Known issue

A server needs about 1% of the size of its data in memory. Once its `nodes` folder is over twelve times `--memory-mib`, it exceeds that budget, and nothing warns of it. Under a tight limit on memory it is then killed, at every start.
No data is lost. Raise `--memory-mib` and the limit, or add servers.
