# What a read costs its home

A read is [answered on arrival](witnesses.md), with no queue, copy or allocation, and a packet's reads share one reading of the clock.
The leaves of sixteen operations are found together, each descent asking for its next cache line while the others take their steps.
That cuts a cold lookup in the tree from about 1.05 µs to 0.35, and gains a hot one little.
A key's branch is found through a flat index.
Replies are still encoded by Protocol Buffers, and a scan's rows are still copied several times, because neither is much of a server's time.

## The problem

On three saturated servers with ten million keys, descents were about a quarter of all time: `Node::rank` 11%, `memcmp` 5, `descend` 4, `Pager::get` 4. Of the rest of a read, only the packing and copying of rows reached 2%.
A descent misses the cache in the pager's table, in the header, and at most steps of the search, on each level, and each miss waits for the one before.

## What was tried

`tree_bench`, in ns for one lookup, on a machine whose other cores were busy. Each pair is the old code and then the new, from one sitting; sittings differ by up to a third.

| Change | 32,768 rows | 2,000,000 rows |
|---|---|---|
| A search without branches, on the masked first 15 bytes of each suffix | 301, 369 | 1,285, 1,177 |
| That, sixteen at a time | 301, 192 | 1,285, 369 |
| A search that compares two numbers only where the keys are of one length | 257, 261 | 1,031, 1,168 |
| **That, sixteen at a time** | 257, 210 | 1,031, 358 |

The two ways to compare could not be told apart when interleaved, and the second does not slow a hot search that runs alone.

Packing twenty rows read the leaf's header again for each, since a write through a `char*` may change it. Without that it took 137 ns against 190 in one sitting, and 203 against 178 in another, so by itself that is not shown to gain.

In `cost_bench`, whose 2,000 keys are all in the cache, a home spent 399 ns on a lookup and 887 on a scan before these changes, and 377 and 660 after. That includes decoding and encoding.
The three saturated servers went from 3.9 µs an operation to 3.1, but cheaper writes are part of that. The index of branches and the shared buffers were not measured alone; what they replace was about 3% of that profile.

## Wrong guesses

- **That mispredicted branches were the cost of a search.** Alone, a search without them is no quicker. Speculation had been fetching the next entry early.
- **That eight bytes of a suffix would decide.** A node above the leaves usually spans two events, so its suffixes begin with the same six zeros.
- **That encoding was next.** Building, sizing and clearing a reply is about 4% of a saturated server here, and under 1% of a fleet's, where packets and wake-ups take most. A second encoder would not pay for itself.
- **That a remembered leaf would help.** The hot rows of `onsale` are scattered over hundreds of leaves, so it was not built.

The largest part of what remains in `locate` is waiting for an entry's first byte. Fewer misses would take a format with the heads of the keys beside their offsets.
