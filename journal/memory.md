# One figure for memory

**The problem.** `--cache-mib` bounded clean nodes alone, and a load under a limit of 256 MiB got servers killed.

`--memory-mib` now scales every bound ([`server/memory.cc`](../src/server/memory.cc)). At the default of 1,024:

| | MiB |
|---|---|
| Clean nodes, and the stores' fingerprints (about 1% of the data) | 192 |
| Dirty nodes; LMDB's copy of those being written; and the buffers that it [keeps](cold-keys.md) | 128 to 192; up to 128; up to 64 |
| Committed entries beyond the checkpoints | 128 to 192 |
| Tails of twelve groups, and entries for members that are catching up | 48 + 160 |
| Waiting operations, the lobby's too; copies of the top branch | 32; 32 |
| Code, stacks and the allocator | 64 |

They do not all peak together. Shares that follow the heap's real size would use the memory better, but the simulator could not run them.

Scaling was not enough. Four servers loaded 30 million keys and then ran `uniform`; the most anonymous memory that any had, sampled ten times a second.
A busy 32-core virtual machine, single runs, on the way to 9864d36:

| `--memory-mib` | | Idle | Loading | Afterwards, under `uniform` |
|---|---|---|---|---|
| 192 | Bounds scaled | 63 | **208** | **212** |
| 192 | And no huge pages | 4 | 137 | 136 |
| 192 | As committed, on a later tree | 9 | 162 | 156 |
| 512 | As committed, with huge pages | 63 | 358 | 362 |
| 1,024 | Bounds as they were | 61 | 612 | 620 |
| 128 | Too little, so the least is 192 | 9 | **133** | 124 |

Huge pages cost 70 MiB, so they are off below 512. From 1,024 up, [freed pages are kept](stalls.md#pages), which costs about as much again. LMDB's source also shows that each store keeps the buffers of its largest commit until it is closed, which
no bound covered, so a store is now opened afresh after a large one. These runs do not show a gain from that.

## Outside the figure

It is a budget, and nothing enforces it. These have bounds of their own, which shrink with it but add up:
uncommitted entries (16 MiB for each group without a quorum), entries that a stalled disk has not synced (64 MiB a group), and replies to a client that does not read them (16 MiB a link).
These do not shrink: a link's other buffers, and clients' sessions. Fingerprints outgrow their share once a server stores about 12 times its figure.

## Commits

9864d36 divided the figure, and 8897013 let LMDB's buffers go. [The runs under the kernel's
limit](measurements/one-machine-earlier.md#four-times-as-much-data-as-memory) show the problem, and then the result. Shares that
follow the heap were not built.
