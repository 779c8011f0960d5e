# Damaged replicas

**The decision.** A replica that is found damaged goes into a *quarantine*: its store is renamed, and the entries after its checkpoint are written beside it.
It is deleted only once that server has caught up. If no sound replica has the group's latest writes, the group stops and waits for `roamtree rescue`.
That repairs each copy in memory, applies its log, fills the best one's lost leaves with rows from the others, and installs the result in a new era.
It gives up, and names, only the keys that are in no copy. A group with no copy begins again empty.
Every server scrubs its stores at 2 MiB/s, past the page cache, so that damage is usually found while there are still two sound copies.

## The problem

A server deleted a damaged store at once, since Raft would refill it. With the other two members gone, one bad byte erased the group, and `rescue` then refused
*every* group because one had no copy. With one bad byte in each of three copies, in different places, all three were deleted within five seconds of a restart, though
every row was still on two disks. Nothing read a cold node between two starts, so such bytes had months in which to gather.

Reading for other places that delete found four more:

| What was deleted | Now |
|---|---|
| A file in which LMDB had crashed was truncated, to give its space back | It is truncated when it leaves the quarantine |
| After a hole in the shared log, every group's later entries, though the hole usually holds none of most groups' | Records that carry on from a replica's log or checkpoint are appended again. Raft's log matching makes that safe |
| Two damaged replicas were refilled from a third that was behind, and the group forgot committed writes in silence | The empty replica remembers where its predecessor's log ended, and waits |
| A replica that a rescue had overtaken, which has the only copy of the writes that the rescue lost | It goes to `orphans`. If its group has moved away meanwhile, the directory tells it the group's era |

The wait applies only if another voter has lost something too. A first version always waited, which is harmless among three voters, since the other two elect a leader of a later term.
Among [two](demotion.md) it would never end.

## How to put a group together again

| Option, by argument | Falls short because |
|---|---|
| Keep the damaged replica running, and fetch a bad node from a peer | The best cure for one fault, but a peer's node is of another index. Refilling the replica already cures one fault |
| Take missing nodes from the other copies, and check them by the checkpoint's digest | Exact, but only if the node did not change between two servers' checkpoints, which under load it has |
| Cut the lost ranges out of the group's branches, and let the rescue's settlement report them | Writes to them are skipped for nothing, but a seal that spans a cut does nothing. A slice that left and came back within the log would keep its old rows |
| Dump the rows, and load them after the rescue | Clients would see the keys missing, and race with the load. The log's conditional writes still need a state to run on |
| **Keep the branches whole, with no rows where leaves are lost; apply the log; then fill by key range** | Each copy reaches the end of its own log first, so their checkpoints need not agree |

The result is nothing that Raft ever committed, so no replica of the old era may see it. It is therefore written as a checkpoint that is *already* of the new era, with one voter, and no crash can leave it half way.
Group 0 is simply begun again, since a rescue writes its directory and all its routes anyway.

Applying the log to a repaired tree is not quite the same as to the original:

- An insert into a lost leaf would succeed where its caller had been told that it lost. Conditional writes to absent keys there are skipped. Plain puts are kept.
- Writes under the `fetch` policy are conditional on a leaf's version, and the repair uses up versions, so nearly all of them would fail. So the home
  now [judges the version itself](bugs/salvage-gives-wrong-rows.md), and logs none. Older programs name the entries that failed in the next write that they log.
- A seal is refused if its slice has too many pages, and new inner nodes could tip that either way. No test has met it.

## Reading a damaged file

The audit stops at the first flaw, and LMDB may not see such a file at all. So a third reader follows the tree as far as it leads, and then looks at every page that is neither reached nor free.
The free list matters: free pages hold old versions of nodes, with good checksums. With each page of a test store zeroed in turn, no node was lost but those that lay in that page,
except for two pages: the newer meta page, and the one with the checkpoint's record. Then the checkpoint before was used, until [that was mended](bugs/L18-rescue-needs-the-checkpoint-record.md).

## Scrubbing

| Option | Falls short because |
|---|---|
| Read nodes as a cache miss does | The page cache would answer for the disk, and cold nodes would push out warm ones |
| Run the whole audit now and then | No commit may run meanwhile, so a large group's checkpoints would wait for minutes |
| **A few hundred KiB at a time, between commits, with `O_DIRECT`, against the fingerprints in memory** | Each step reads LMDB's branches and free list again. Those bytes count towards the rate |

The log is not read. Under load no entry stays in it for much over 30 s. Without a leader it may stay for days, but all of it is also in memory, so a
replica whose oldest record has not moved for a whole pass writes its records again. That repairs whatever a read would have found, and needs no second reader.

## Figures

One run each, of three servers on a 32-core virtual machine that was busy with other work.

| | |
|---|---|
| The last copy of a group, with one bad byte, among 200,000 keys | 55 keys lost, in one named range. Before, no key of any group came back |
| A store of 38 MB with 100 bad bytes on each server, in different pages, among 3,000,000 keys | None lost. The trial run took 0.3 s, and the rescue 1.7 s |
| Scrubbing those 3,000,000 keys while idle | 1.0 MiB/s on the busy disk, and 2% of a core for the whole server. Its effect on the latency of traffic was not measured |

`RandomSalvage` moves and writes rows, then damages a node in every store of every server. 400 seeds passed, and 20 run with the tests. With the wait, the records beyond
a hole, the renewal of the log, the search for unreached leaves and the two rules for writes switched off together, the six stories about them failed.

## What went wrong on the way

- Once members had [generations](twins.md), half the salvages hung. The installed replica asks nobody, and so drew a generation below one that its peers had heard from the
  empty replica before it. It now starts from that replica's table.
- The folder for the operator was first called `lost+found`, which is taken: a data directory is usually a mount point.

A review found six more defects. Each is a story in `Salvage.*` that failed first.

- The first rule for `fetch` writes was a guess: an attempt had failed if a later one with its ID named a later version. But so does the retry of a write that
  *succeeded*. The salvage moved such a write to the place of its retry, where it undid an acknowledged write in a sound leaf. Logging the failures replaced the guess.
- The empty replica's table of generations was not enough, since it had never heard from the lost servers. When one returned, it told the only voter that it was
  superseded, and the group stopped. A salvaged replica's generation now comes from its era, as its terms and versions do.
- A lost server whose groups had all moved away deleted its replicas, even that of a group which had begun again with none of its keys. It also did so if the group
  itself had left the directory, which was [fixed later](bugs/salvage-gives-wrong-rows.md).
- Rows filled from a copy that was behind lost acknowledged writes, and the command named no range.
- After a power cut between the two steps of setting a replica aside, one slot held only entries. A rescue then made room by overwriting the other, which held the store.
- A rescue set the sound replicas aside one in each survey. In a small group the others refilled each before the next, for ever. It now sets all aside at once.

## A crash during the salvage of the log

Recovery used to cut off everything beyond a hole, and only then append again the records that it kept. A crash between the two lost them, though they might be a group's last copy.
Now nothing beyond a hole is cut. The log carries on after the last block on the disk, with one batch that holds the kept records and names the last block *before* the hole as its predecessor.
Replay follows the chain of checksums to the newest successor, so that single write both saves the records and drops the stale batches. If it is torn, the next start salvages again.

| Option, by argument | Falls short because |
|---|---|
| Copy the records to a file of their own, cut, append, and delete the file | It needs a new kind of file, and a crash before the deletion would offer the records twice |
| Write the whole log again further on, and release the old one | A release takes a second batch, so the same gap opens between the two |
| Leave the hole in the log, and salvage at every start until it is released | Each of those starts would report damage, and distrust every replica |
| **Skip the hole with one batch** | The skipped blocks keep their space until the next release, and a program of feature level 0 sees the hole again |

`Log.CrashesDuringASalvageLoseNoRecordAndRepeatNone` failed first. Only a torn tail is ever cut now, so the two passes that cut files became one.

An outside review of this found two more defects. Each has a test that failed first.

- **A crash could forget the damage.** A group with no salvaged record said that it was no longer established only in its replica's first record, one batch later. After a power cut between the two, the log looked sound
  and lacked acknowledged entries. Recovery survives that, as it does an old disk, but `--trust-disk` let the replica vote, so confirmed writes could be lost. The batch that skips the hole now says it for every group.
  (`HostTest.ADamagedLogIsNotTrustedWherever...`)
- **One flipped bit could bring the cut back.** A hole names the same predecessor as a torn block at the end would. If the damage turned its position into the end's, the file was cut at the hole.
  Nothing is now cut before an intact block that is still needed. (`Log.NoBitOfAHolesHeader...`)

It found nothing wrong with a hole in the oldest batch, with reused files, or with a release past a hole: `Log.HolesAmongReleasesAndCrashes...` mixes them, and passed at once. A roll-back was judged by reading the old program.
Until the hole is released, that program cuts the log there, and distrusts every replica, so a roll-back then counts as one more damaged disk. A segment with an unreadable sector is still cut before the first batch is written.

## What remains

A wiped replica cannot know that a damaged peer had got further. With one damaged, one wiped and the third behind, the group carries on from the third. The damaged copy is
then kept in `orphans` if the group has not reached its checkpoint, and is otherwise deleted. [The guarantees](../docs/failures.md#damaged-copies) list the other limits.
