# Checkpoints, the cache and snapshots

A dozen groups share one log, one cache and a gigabyte of heap. Each has to turn its part of the
log into a checkpoint now and then, and to be able to refill a peer, without the loop ever waiting.

## Decisions

**A snapshot is a copy of the last checkpoint.** Raft forgets an entry only once a durable
checkpoint holds it, so the store and the entries in memory can always bring a peer up to date. A
snapshot of the live nodes would be fresher, but needs a second way to freeze them.

**Old records are voided in the log.** A replica that is destroyed and created again must not see
its predecessor's records. The first idea was a random number for each life, in the checkpoint and in
every record. But a snapshot copies the checkpoint, sender's number and all. So a new replica logs
a reset, and creates its store only when that is durable. It costs one sync for each creation.

**Every record restates the term and the vote.** Then a group needs only its latest record and those
with entries beyond its checkpoint. A checkpoint cannot free an idle group's vote, or entries that
have no quorum, so those are written again at the end of the log.

**Records name the entry before theirs.** Without it, entries logged after a snapshot look like a
continuation of the stale ones under it, and replay would drop acknowledged entries with the stale.

**A follower is slowed by not reporting its syncs.** Dropping entries that it has no room for would
make the leader send them again every round trip. Silence fills the leader's window instead, and
heartbeats are still answered. Only committed entries count towards the bound: uncommitted ones might
need one more entry, a new leader's, before anything could free them.

**No livelock in a small cache.** A grace period fails when the disk is slower than the period, and
pins would have to pass through every walk of the tree. Instead a pager evicts nothing that was used
since its oldest running load was asked for. A hit writes one number, and the cache overshoots by at
most what one read's latency touches. The tests run with a cache of zero bytes.

**The digest sums changes, not current nodes.** Dropping a branch frees leaves without reading them,
so their checksums cannot be subtracted. A sum over everything written and freed shows any divergence
just as well; that the store still holds what was written is the store's own check.

## Memory

[memory.md](memory.md) adds it up. Groups within half an equal share are never braked, so dirty nodes and
entries can reach one and a half times their bounds.

## Measured

Three hosts of twelve groups on one thread, with real directories on one disk, packets handed over in
memory, and a state machine that only stores what it is given. The 32-core machine was shared and busy.
Two single runs; the first allowed the log 256 MiB, and the second the present 128.

| | Load average 20 | Load average 141 |
|---|---|---|
| `Pager::get`, a hit among 1,024 nodes | 6.5 ns | 5.4 ns |
| An idle turn, median: leader of all, follower | 4.9, 1.8 µs | 1.9, 0.8 µs |
| An 80-byte entry, 100 a turn, time on the loop: leader, follower | 0.76, 0.46 µs | 0.79, 0.55 µs |
| Loading 800 MB into four groups | 4.0 s | 4.9 s |
| Peak heap meanwhile, all three together | 1,121 MiB | 1,077 MiB |
| Longest turn meanwhile | 14 ms | 15 ms |
| The same load with one host dead: peak heap of the other two | 957 MiB | 930 MiB |
| Refilling a group of 200 MB that takes 10 MB/s of writes, 128 KiB chunks | 4.1 s | 19.7 s |
| Restart: replay, then opening the stores | | 0.6 s, 0.6 s |

A third run, at a load average of 173, had the same heap and turns of up to 386 ms.

**A wrong guess.** Chunks were first 128 KiB, to keep heartbeats prompt. But the receiver syncs each
one, so on a busy disk the copy barely outran the writes. Side by side on that disk, eight chunks of
128 KiB in flight took 14.2 s, and four of 512 KiB took 5.7 s.

## Out of the log's way

Checkpoints set the tail of latency. Timers in twelve servers on one disk, under `onsale` at 400,000 a second for 20 s, showed how. The loop's share is small: a median of 0.4 ms
to freeze and save, and 0.2 ms afterwards (a few in a hundred took 6 ms; why was not found). But LMDB syncs some 5 MB in one call, and the log's write queues behind it.

Smaller checkpoints [write more in all](one-machine.md), and several commits for one checkpoint would need another format. So the linker
sends LMDB's `fdatasync` to [`gentle_sync.cc`](../src/store/gentle_sync.cc), which first writes the file out 256 KiB at a time. Alternating runs (0b1e2e6), on a machine busy with builds, in ms:

| | The log's sync, p99 | A write, p99 | A checkpoint, median |
|---|---|---|---|
| In one call | 7.4, 3.3 | 19.5, 14.2 | 44, 59 |
| **In steps** | **1.4, 1.9** | **12.2, 13.1** | 74, 80 |

**[Cured later](late-seconds.md).** On a core that it shares with the loop, a checkpoint's thread now and then keeps the core until the scheduler's tick. A trace of 12 s of twelve servers had 150 such
waits of over 2 ms, the longest 7.3. A short slice gave 120, 176 and 86; `SCHED_IDLE` 78; and yielding every 0.2 ms 34 and 181. That is noise, so none was kept. A second core should avoid it.

## Tests

`faults_test.cc` draws the bounds, the network, and power cuts over old, empty and rotten disks, and
holds every apply against a model. 100 seeds run each time; 3,000 passed once. Four rules were removed
in turn and a test failed for each: the reset record, keeping entries for a snapshot's receiver,
sparing awaited nodes, and rewriting uncommitted entries. Removing a fifth, a wait for durability
before the log is released, failed none. The log already waits, so that rule left the code.

## What remains

A snapshot is wasted if more than 160 MiB of entries arrive while it runs; the next then starts over.
([No longer](long-copies.md).) Nothing slows the writers for it. A receiver takes snapshots of any number of groups at once.

## Commits

d6be64e built it. ab35ebd enlarged the chunks and recorded the first table, and 3a6cc24 removed the fifth rule. The
trials of scheduling were not committed, and the alternatives under *Decisions* were not measured.
