# On a machine with 64 KiB pages, a rescue gave up a group whose leaves were all sound

**Decision.** The salvage takes the size of a file's pages from the file's own page numbers, and never from the machine.
Every LMDB page begins with its number, and that number fits the page's place for one size only. The first size with eight such pages wins.
This needs no meta page, so it also works for a file that has lost both.

## The problem

[The salvage](../../src/store/lmdb_salvage.cc) used `getpagesize()`, on the belief that LMDB takes its page size from the machine. LMDB does so only for a new file, and caps it at 32 KiB.
So on ARM64 and POWER kernels with 64 KiB pages, and for any disk that had moved between machines of different page sizes, every page was read at the wrong offset.
Three copies with one wrong byte each, in different leaves, were taken for empty: `rescue` printed LOST for the whole group, and 0 of 1,000 rows remained. They all remain now.

## Options

| Option | Verdict |
|---|---|
| The machine's size, capped at 32 KiB | Still wrong for a disk that has moved |
| The size in the first meta page | One wrong bit there, or a lost first sector, would lose the group. The second meta page cannot be found without the size |
| Count the pages whose numbers fit each size | Chosen. It takes about 32 reads of 16 bytes |

## The rest of the kind

The audit and LMDB itself read the size from the file. One other place assumed the machine's: `Transaction::page_of` rounded an address in the map down to the file's page size, though the map is aligned only to the machine's.
That could only miss the quick read from the page cache, since what is read there is checked against its fingerprint. It now looks for the leaf's header. The log's blocks are 4 KiB on every machine.

## Tests

`PageSizeTest` makes stores with pages of 4 to 32 KiB, and salvages each with and without its meta pages.
