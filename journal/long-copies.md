# Copies that take as long as they need

**Decision.** A snapshot is still a copy of one checkpoint, but nothing that grows with its duration stays on the sender.
The store holds no reader open: a commit first saves the unsent nodes that it replaces, once each, in a temporary file.
The entries that are committed meanwhile travel in the same chunks, ahead of the nodes, and wait on the receiver's disk.
So a copy of any size ends whenever the link carries more than the group writes.
The store's bytes on the wire are unchanged, and each side works with the older program.

## The problem

A group that took over five minutes to copy was never repaired. LMDB reuses no page while an older reader lives, so a
reader's age was bounded. The bound was needed: with one reader open, 29 rewrites of 100 nodes grew a file of 0.4 MB to 12.7 MB.
A copy also ended whenever LMDB's map had to grow. And a copy that did arrive was useless if the sender's log had
moved on by 160 MiB meanwhile. The simulator reached neither: its store abandoned copies by chance and not by age, so the next try
succeeded, and its writes stop before it asks for health.

## Options

| Option | Falls short because |
|---|---|
| Higher limits | They move the size at which repair fails |
| **Passes**, each sending the nodes that changed during the last | A write of 100 bytes changes a node of 4 KiB. Passes shrink only if the link outruns the *changed nodes*, which for scattered writes is forty times the writes |
| Passes, and slowing the writers until they converge | It ends, but repairing one replica would cost the group most of its writes |
| Copy the file locally, then send that | Always doubles the disk, and holds a reader for as long as the local copy takes |
| Keep the log on the sender's disk | It grows without bound on a healthy server, and Raft would need a second way to read entries |
| The receiver applies entries at once, and fetches nodes on demand | Each early write waits for 4 KiB, so the log piles up all the same |
| **Save replaced nodes on the sender, and spool entries on the receiver** | Chosen |

These were judged by argument. Passes were the first plan, until the arithmetic above. The first story in
`snapshot_test.cc` has that ratio of forty.

## What it costs

With a store of *S* bytes, a link of *L* and writes of *W* bytes a second, a copy takes *S* / (*L* − *W*).

- **The sender** keeps a window of 2 MiB and the entries not yet delivered in memory, and at most *S* on its disk, with an index of some
  32 bytes for each saved node. A checkpoint reads each such node once before it replaces it.
- **The receiver** keeps the new store, and *W* times the duration in its spool. It then replays the spool through Raft's log, at the pace at
  which it applies and syncs. Once the spool is empty, it is within the sender's log.

Neither temporary file is synced, or may take more of the disk than it leaves free. Losing one only begins the copy again.

Replaying is safe for the same reason as installing. The entries are committed, and come with the sender's term, so every leader that the receiver
listens to afterwards has them too. The sender need not lead, so a copy outlasts an election.

## What else a long copy outlasted

| Bound | What went wrong | Now |
|---|---|---|
| Chunks were sent again after 100 ms | One takes 260 ms at 16 Mbit/s, so most of a slow link carried repeats | Probes are numbered. A chunk is lost only if a later probe has been answered |
| 2 s of silence ended a transfer | The longer the copy, the surer one such pause | It waits for 60 s, but after 2 s gives way to another sender or a rescue |
| The server's 48 MiB/s went to the lowest group first | The others stood still while their logs moved on | Senders book turns. Entries do not count, since replication never did |
| So did the memory for catching up | One group took it all | The group that keeps least is served first |
| Entries were kept for a member that had answered within 550 ms | On a full link, groups were sent a second snapshot just after their first | Any packet from that server within 2 s counts |
| Each chunk's [gentle sync](checkpoints.md#out-of-the-logs-way) stepped through the whole file | A copy slowed as it grew | A chunk is synced at once |
| Entries queued behind nodes that waited for their turn | At a low rate the sender's log moved on meanwhile, and the copy began again for ever | Nodes wait outside the window, and entries go without them |
| A copy that ended early kept the turn it had booked | Each new attempt waited longer than the last | The turn is given back |

The planner, steering and recovery put no time limit on a copy.

The fourth and fifth were not foreseen. The fourth hid behind a test that could not fail: a receiver that was replaced by a new offer was not counted as having
given up. The fifth showed only on real processes. The last two were found by seed 2001871, with 38 KB/s for nodes and 1.3 KB for catching up. Giving
the turn back was tried alone first, and that seed still failed. Sending every entry at once was tried next, and failed the directed test: the likely
reason is that each small chunk is replayed with a read of its own. So entries go alone only when they fill a chunk, or a quarter of the memory for catching up.

## Measured

Single runs on a 32-core machine at a load average of 40 to 60.

| | 72a7bf6 | Now |
|---|---|---|
| `test_slow_copy.py`: 40 MB in twelve groups, a link of 8 MB/s, writes of up to 6 MB/s | Not healthy after 120 s and 33 snapshots | Healthy with at most one a group; the whole test takes 15 s |
| No writes, 16 Mbit/s by `tc`: MiB stored in a minute, of a possible 114 | 43 | 104 |
| CPU time for a chunk, between 1.5 and 2 GiB into a copy | 13.2 ms | 2.2 ms |

In the second run, of 785 MiB, copies that took six minutes were installed. Five others began again after the whole machine had stood still for over 80 s, which is
beyond the 60 s above.

**A wrong guess.** The real-process test first wrote by `load`, at a rate below the link's, and never became healthy. Those loads set branches
moving, and moves are writes too: the groups logged 8 MB/s.

**A test that was rescaled.** The story of a link that is only slow first used 10 KB/s, of which Raft's own messages took two fifths. They grew to two thirds, and it
missed its deadline, though nothing was sent twice. At 100 KB/s its whole store fitted in one window, so a review added a second story of sixteen chunks, with the first one's slack.

**Entries behind nodes.** Three of 32,000 new seeds never finished a copy, on a fast link with a low bound on the rate. The window filled with chunks of nodes that waited
for their turn, and the entries behind them were compacted away. The nodes now wait outside the window (see the table above).

**A group that shrank.** Seed 4027531 looked like a stuck change of membership, but two copies that shared 43 KB/s were each still sending a checkpoint of 2.4 MB,
two minutes after the group had shrunk to 0.1 MiB. A copy now begins again when what it has left exceeds twice the latest checkpoint plus a window, which cannot recur for ever, since the work halves each time.

## What remains

- A copy begins again if either server restarts, or after 60 s of silence. Resuming would need the saved nodes and the spool to be durable.
- Copies to one server share its link, so they all end late, where one after another some would end early. A group that writes more than its share begins
  again until the others are done.
- Nothing slows the writers. While they outrun the link, the sender logs that, and begins again.
- Each chunk's commit still audits LMDB's branch pages, which grow with the store. That did not show up to 3 GiB.
- If either side runs the older program, entries do not travel with the copy, and the 160 MiB still apply.
