# F59: sales went on beside a log that had been moved or unmounted

**Status: the loss is fixed, and one outage is open (see the end).** A `log` or `nodes` that is a link or a mount point takes no more writes. A plain `log` does, and a start on the moved one is recognised as old.

**Found by** a tester of files. On every running server, the log's disk was lazily unmounted, or the files of a linked log were moved. The servers put the log back, into the bare mount point if need be, and sold on. The next start was on the other log, and those sales were gone. A restart token reveals the old log, so the loss is silent only without one, as after a reboot.

**Cause.** The fix for [F45](F45-a-moved-directory-was-made-again.md) held that one part is nothing to start on. But a link or a mount can give the same directory another log.

**Fix.** Such a folder is treated as the whole directory is (`DataFolder::ensure_if_apart`). The server holds it open from the start. If its real path no longer names it, and it was not deleted, the server waits, and carries on when it is back. After any other loss in it, the server puts its files back and confirms no more. To compare devices, as the tester suggested, would miss a bind mount.

**Cost.** A job that deletes files of such a folder by name, or removes the link, now makes a restart necessary. Jobs that go by age do not ([F61](F61-a-cleaner-of-old-files-stopped-all-writes.md)). Before Linux 5.8, a bind mount from the directory's own file system is taken for a plain folder.

**Tests.** `test_a_log_whose_disk_is_unmounted_is_awaited` and `test_no_sale_is_lost_with_the_files_of_a_linked_log_that_are_moved`. Their first form killed the servers and kept the tokens, and made only one sale, which still reached the open file. So it showed no loss.

## A plain `log`

`mv DIR/log ELSEWHERE` under a running server, whose put-back log the operator then replaces with a link to the moved one. The server sees exactly what it sees at `rm -rf DIR/log`.

**Attempt.** The same rule was built for every `log`. It kept the sale, but `test_no_write_is_lost_with_a_log_that_is[removed]` failed: any job that deletes logs then stops the cluster. It was taken out.

**Fix.** The file `log.end`, beside the folder, names a position that only the put-back log has reached (`store/log_end_note.h`). It is durable before any write is confirmed that the moved log lacks. Recovery takes a shorter log for one with a hole, and carries on from that position. So one batch records that no replica is established, and the note never has to be removed. One such server catches up from its peers. If all are so, their groups wait until the put-back logs return, or for a rescue. A running server renews the note's time, and writes it again if it is deleted.

**Designs that were dropped.** A matching mark in both places would make a log look old whenever a job had tidied its folder. To raise the note at every start would make the true log look old after one mistaken start on the moved one.

**What no server can do.** If the operator deletes the put-back log of every server, the later writes are on no disk. The cluster then refuses, where it used to sell the seats again. A start by an earlier release ignores the note, and so does one after the note was deleted or damaged while the server was stopped.

**Cost.** Two more synced writes after each loss, for which a full disk needs one block. From then on, one more `stat` for each write to the log. One new file, which earlier releases ignore.

**Tests.** `test_no_seat_is_sold_again_on_a_plain_log_that_was_moved` and `test_one_server_on_an_older_log_than_it_put_back_catches_up`. The first replaces `test_no_sale_is_lost_with_a_plain_log_that_is_moved_and_then_linked`, which deleted every copy of the sale and then asked for it. Only the attempt above could pass that.

## Three holes in the note

**Found by** a tester of disks, on the first form of `log.end`.

- A job emptied the log's files on a full disk, and the servers waited for a block for the note, though no second log existed.
- Servers were killed after they had put the log back, and before they had written the note. The next process never made one, and a later start on the moved logs sold a seat twice.
- After one sale and a kill, a mistaken start on the moved log raised the note with its own batch. The true log then looked old too.

**Cause.** The note was tied to "some file was mended", and was made afterwards. Any batch could raise it.

**Fix.** The note is stored at the one place where a second log comes to be: just before a copy takes a segment's name. A cut never gets there. The copy does not wait for the note, since it may be the last one. On a full disk the note is left empty, which takes no block, and which the next start treats as a loss just met. No write is confirmed until it is whole. The note also holds the checksum of the block before its position. A process whose first batch begins there, but follows another block, is on an older log and does not raise it.

**Cost.** Eight more bytes in the note, and one synced write for each file that is put back. A copy of the log that was taken before a cut is now an old copy like any other, which the note does not reveal. If not even an empty note can be made, the window for a kill remains.

**Still open.** If the servers were killed just one batch after the move, a *second* start on the moved log raises the note, since that log has by then passed its position. The true log then looks old, and the groups wait for a rescue. An attempt set the count to zero at the first mistaken start, and passed the test. It was taken out: a third log, as long as the true one, would then never be told from it, which trades an outage for a loss.

**Tests.** `MovedLog.*` in `log_end_note_test.cc`. `TwoMistakenStartsDoNotMakeTheTrueLogLookOld` is expected to fail.
