# The node format, and how nodes split

*Nodes are no longer immutable: a leaf that has one holder is [changed in place](cheap-writes.md). The format stands.*

Two billion small records (a 16-byte key, a 20-byte value) may take 42 bytes of disk each. A server
has about 16 µs of CPU for an operation, nearly all of it wanted for the network, and a write changes
its leaf on three replicas. Leaves that are appended to must end up 90% full.

The figures are from `tree_bench`: single runs on one core of a shared 2.3 GHz Xeon, GCC 12, `-O2`.

## Immutable bytes

A node is one allocation holding exactly what goes to the disk and the wire
([the format](../docs/formats/node.md)). So a checkpoint takes references and copies nothing, and an
edit that finds a node missing is simply thrown away. The price is a new node for each write:

| Changing one row of a full leaf | Time |
|---|---|
| Decode it all, and encode again | 5.7 µs |
| **Splice the bytes** | **0.40 µs**, or 0.11 µs without the checksum |

Splicing is why keys share one prefix for the whole node, rather than each with the key before: an
entry does not depend on its neighbours, and binary search needs no restart points. (Sharing with
the key before was not built for nodes. It is used for packed rows, which are read once, in order.)
The prefix comes from the rows and not from the fences, because the rightmost leaf's fences share
nothing: it would be measured uncompressed, and shrink after it split.

| On 2 million small records | |
|---|---|
| Disk pages, after a bulk load | 27.0 bytes a row, with leaves 96% full |
| Lookup, among 32,768 rows / among all | 0.39 µs / 1.0 µs |
| A put and an erase, each with descent and commit, among the same | 2.0 µs / 3.1 µs the pair |
| Packing 20 rows of a leaf for a scan | 0.43 µs, 495 bytes |
| Parsing a leaf, with every check | 3.1 µs |
| Bulk load, 10,000 rows an edit | 15 million rows a second |
| A cut and a join at a random key | 70 µs; after 50,000, leaves are 66% full |

An inner entry is an ordinary row whose expiry is the earliest in the child's subtree, so one piece
of code splits and merges every level. Summaries count nodes and pages, not rows or bytes, which
would rewrite the whole path at every write. So dropping a branch cannot say how many rows it held.

## Appends

The plan was to split at the insertion point. That works for one appender and fails for many: a
late key overflows a leaf that was left full, and that leaf splits in the middle. The table gives
the leaves' mean fill after 500,000 puts, each up to so many rows late, with values of 20 bytes, and
of 132 in brackets.

| Policy | In order | 30 late | 300 late | 1,000 late |
|---|---|---|---|---|
| Always split in the middle | 52% (52%) | 52% (52%) | 68% (69%) | 63% (69%) |
| Leave the last leaf full when the new key is its last | 95% (95%) | 62% (56%) | 67% (69%) | 63% (69%) |
| Leave the last leaf full wherever the key lands | 95% (95%) | 94% (61%) | 61% (69%) | 66% (69%) |
| The second, and pack leaves once they are 4 from the edge | 95% (95%) | 95% (95%) | 95% (63%) | 55% (67%) |
| **The same, 24 from the edge** | **95% (95%)** | **95% (95%)** | **95% (95%)** | **95% (77%)** |
| The middle, and pack at 24 | 95% (95%) | 95% (95%) | 95% (95%) | 95% (78%) |

So leaves near the edge split as they like, and each such split pours one settled leaf into its
neighbour. At 300 late, a put then takes 1.1 µs against 1.0. The last row fills as well, but rewrites
every leaf for keys that come in order: 1.4 µs a put against 0.7. Random puts leave 69%, or 70%
without packing.

Only a branch's right edge is treated so. Single puts that ascend in the middle of a branch split
leaves in half; a bulk load packs them anywhere.

## A faster checksum that made everything slower

The first version called `XXH3_64bits_dispatch`, which picks AVX-512 here. It saved 0.03 µs of a
splice. But scans, which compute no checksum, took 3.6 µs, and the profile blamed harmless SSE moves
all over the program. Debian 12's library has 426 instructions on 512-bit registers and two
`vzeroupper`s; it appears to return with the upper halves dirty, and all SSE code then pays for it.

| | Dispatching | Plain |
|---|---|---|
| Packing 20 rows | 3.6 µs | 0.43 µs |
| Bulk load | 4.3 million rows a second | 15 million |

Only `base/checksum.cc` may include `xxh_x86dispatch.h`, since it [clears them afterwards](cost-of-a-turn.md#checksums).

## What the tests found

The model test (random edits against `std::map`, each made again with nodes missing) found no bug in
600 seeds of each of its five shapes. To see that it could, five were planted: a node leaked by a
join, a right link left by a cut, a stale expiry, and two missing nodes ignored. Four failed it, and
one made it hang.

The node fuzzer ran 15 million inputs without once making a valid inner node. It now also uses its
input to damage sound ones. Neither it nor the fuzzer for rows has found anything, in runs of under
two minutes.

## Commits

2347984 built the tree, with the dispatching checksum, which 66c6c3f took out. The benchmark and the tests are 9727ccc,
and the figures were recorded in 834416c. The policies for appends that lost were tried on a working copy, and no commit
holds them.
