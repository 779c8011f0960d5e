# A server stopped, reads included, when another program filled its disk

**Status: partly fixed.** Work that finds no room now waits for it, and the log goes on in room that the server holds. Reads carry on, and so do deletes for some thousands of commits. Writes resume by themselves.

## How it showed

Found by a review. With no room left on any of three disks, the next write stopped the servers, and no key could be read until room was made.

## Cause

A server stopped at the first write that failed. [The reserve](H9-writes-fill-every-disk.md) keeps roamtree's own data from filling a disk, but it is only free space, which any program may take.

## Fix

No failed sync is ever repeated. A lack of room is met before the sync, and only then does the work wait:

| Work | How it learns that there is no room | Meanwhile |
|---|---|---|
| A batch that extends a segment, or a new segment | `fallocate` fails, before anything is written | The log takes one of two files that hold 16 MiB each, by renaming it. No room is ever given back, so no other program can take it. With none left the batch waits, as on a disk that hangs |
| A checkpoint | LMDB fails before it has begun its sync. It has then written only to free pages | The store serves on, and the same checkpoint is tried every second. Its entries are written again at the log's end, so that segments can be reused |
| The identity | Its draft cannot be written | Each of its two copies is overwritten in turn, while the other is sound, in room that it holds. Failing that, it is tried again |
| A new empty store | Its draft cannot be written | It is tried again |
| LMDB's lock file, at a start | It cannot be written | It is made in `/dev/shm`, beside a link to the store |

When less than 8 MiB is left for its log, or its checkpoints have left too many dirty nodes, a server tells the other voters that it is *full*. A leader that cannot commit without such a server refuses every write.
The rest is kept for elections and the erasure of ended holds, on which reads depend. See [disk_room.h](../../src/replica/disk_room.h).

Three later changes keep more of the promise:

| What showed | Now | Test |
|---|---|---|
| A pinned key could not be read, since a full group refused its resolution like any write | Resolutions and cancellations use the room that is kept for reads | `AtomicStory.APinnedKeyIsReadOnFullDisks` |
| Holds that nobody read used that room up, at an entry each | Sweeps grow ever rarer while the disks are full, so a watcher hears of such an end late | `HoldsOnFullDisks.DoNotUseUpTheRoomByEnding` |
| A server exited if it had to set a damaged replica aside | The quarantine waits for room | `test_a_damaged_store_is_rebuilt_in_the_room_that_it_had` |

The second story at first still failed, before any hold had ended. The simulated disk counted a remainder of held room that it would not hand out, which the real one never has. It now hands it out.

## What remains

- Those 8 MiB are 2,000 commits. A read of an ended hold needs its erasure to be logged, so that no later leader can bring it back. So reads of holds as they end can use the room up, if the log has grown too large to be written again. The disks then count as hung. No finite room can prevent that.
- So can the small writes of other groups on the same server, which do not depend on it. Their large ones are [dropped](E2-a-full-server-stayed-full.md). To drop all would stop such a group's reads if another of its members died; that was not tried.
- A server still stops if the write or the sync itself reports the lack of room, as on a file system that copies on write. It does so too if it must move a file into `orphans` on a full disk.
- An identity that an older program saved has no spare. If the disk is already full when its server is upgraded, it may therefore be [unable to save the higher feature level](a-full-disk-holds-an-upgrade-back.md). The groups that it leads stay at the old level, and change no members, until there is room.
- Under a quota that `statvfs` does not show, no write is refused beforehand.

## Cost

Each server holds 32 MiB more of its disk, in `log/0.room` and `log/1.room`, which older programs ignore. Each checkpoint's list of changes is copied once. A replica's message has a new field.
A server with a full disk no longer exits, so it is not demoted as a dead one would be. Once its log has no room it is replaced after 30 s, like one whose disk hangs.
Until then it stores all that it is sent, and only its own log tells of the full disk.

## Tests

`FullDisks.ThatAnotherProgramHasFilled*`, `FullDisks.KeepTheLastOfTheLogForReads`, `FullDisks.OneThatHoldsNoRoomWaitsWhileTheOthersServe`, `Log.ABatchWaitsForRoomAndIsThenDurable` and `Log.NorDoCrashesOnADiskThatIsFullFromTimeToTime`.
`test_disks_that_another_program_fills_serve_reads_and_deletes` fills three small file systems under load, and restarts every server on them. `test_failing_disks` still shows that a write which fails for lack of room stops the server.

## Attempt to break it

A tester filled ext4 and tmpfs disks under recorded load, with kills, power cuts, room that came and went, no held room, and roll-backs to 0.2.0. Eight runs and about six million calls gave no wrong answer and no damage.

While servers with full disks were restarted every few seconds, `status` at times said healthy though writes were refused. Only a leader counted the 2 s of that outage, so each new one began again.
Followers now count them too, and full disks are reported at once (`FullDisks.AreStillAnOutageAfterRestarts`).

The tester also found that a full server changed no group's members, and deleted no replica, for as long as it could not save its identity. A dead server was then never replaced, and a drain never ended.
A save that waits for room no longer holds those up, and the identity is now written in place. `FullDisks.OneThatLeadsCanBeDrained` fails without the former.

A tester attacked the latest change. A full server was drained, let another be drained, let a dead one be replaced, and was rescued from, with no loss. By reading, a lineage counted as saved while the identity waited for room (since mended).
`HoldsOnFullDisks.KnownIssueCanEachBeReadAsItEnds` is expected to fail: a read of an ended hold waits for its erasure, which needs room.

With two full disks and 28 single restarts, `status` never said healthy. After joint restarts it did for one look in 4 runs of 5, and with one full disk it twice named a brief outage with no server in its text. All ten runs healed with no restart, and no sale was lost. Both were [mended](status-catches-a-hand-over.md).

## Replaced tests

`test_a_full_disk` expected the server to exit, and to exit again at a start. That was this bug. It now expects the server to stay up and to warn, both times, and to recover with no restart. The fault and the checks of the history and for damage are the same.
A load of 60 MB was added, to use up the held room. The tester read this test and `FullDisks.ThatAnotherProgramHasFilledStillServeReads`, and found both as strict.
A later review found that it had dropped two checks, and both are back: the warning names the data directory, and a start with room finds no damage in the files that a full disk has left.

## Known issue

If another program keeps two of a group's disks full until the servers have used up the room that they hold, reads can stop too. On a file system that copies on write, a server may still exit with code 5.
No data is lost; make room. Give each data directory a file system of its own.
