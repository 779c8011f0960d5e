# The shared log

**The problem.** A server is in about a dozen groups and commits about 1,000 times a second. A log
for each group would be a dozen syncs a turn, so they share one. It must be cheap in CPU, small when
idle, and honest about what a crash or a bad disk has taken. The format is in
[docs/formats/log.md](../docs/formats/log.md).

All figures are from one 32-core virtual machine (ext4 on a virtio disk with a write cache) that was
busy with other work. Its syncs are very fast: trust the ratios, not the digits.

## How to write

1,500 commits of 4 KiB, back to back on one thread; the range of three runs.

| Way | CPU a commit | Median wait |
|---|---|---|
| Buffered and `fdatasync`, into zeros written beforehand | 35 to 45 µs | 94 to 138 µs |
| `O_DIRECT` and `fdatasync`, into zeros | 29 to 33 µs | 85 to 122 µs |
| **`O_DIRECT` with `O_DSYNC`, into zeros** | 27 to 37 µs | 81 to 106 µs |
| The same, into `fallocate`d space | 50 to 56 µs | 132 to 139 µs |
| The same, into a growing file | 68 to 73 µs | 184 to 231 µs |

An earlier measurement on another disk agrees: 0.3 to 0.5 ms into a file written beforehand, and 1.0
to 1.6 ms into a growing one. So segments are filled with zeros and recycled. The two direct ways
are level; `O_DSYNC` was chosen as one system call. Going past the page cache also leaves memory to
the nodes, and leaves no page that looks clean after a failed sync.

Through `Log`, at about 900 commits a second, a commit took 220 to 230 µs (p99 about 450 µs) and cost
the whole process 136 to 146 µs of CPU. That is four times the write alone. It includes the test's own
sleep and the waking of two idle threads, and was not broken down further. **The cost is in each
commit, not in its bytes,** so the thing to economise is their number. Submitting from the loop with
io_uring would save a thread's wake-up; it has not been tried.

## A header in every block

- *A checksum on each record* cannot say whether bytes beyond a bad record are new or stale.
- *A header on each batch* can, but then recovery must search for headers among payloads, where a
  user's value could pose as one.
- *A header on each block* costs 56 bytes in 4,096. Every surviving block says where it belongs, so
  recycling a file needs no rename, no clearing and no sync of the directory.

A batch is padded to whole blocks and its last block is never rewritten, so a torn write cannot harm
an acknowledged one. The price: at 1,000 commits a second the log grows by at least 4 MiB a second,
however small the records.

A segment is reused only after a *durable* batch has recorded its release. Otherwise a torn first
write into it would make the log's head look lost.

## What tests found

- 500 seeds of 20 crashes each, with torn writes and failed syncs, lose nothing durable and never
  report damage. With the sync skipped, the first seed fails.
- The fuzzer found that a block cut short by one byte of padding came back to life when its file was
  later extended with zeros, and hid newer records. Recovery now cuts files to whole blocks.

## Commits

f1d1bc6 built the log and e0d6476 its direct writes; 5a3b476 is the fuzzer's fix, and dd046a3 that of [a torn
batch](bugs/bugs-found.md#a-torn-batch-made-the-log-forget-synced-records). The figures were recorded in 05b5156. No commit
holds the other ways to write, nor the program that timed them, and the other headers were not built.
