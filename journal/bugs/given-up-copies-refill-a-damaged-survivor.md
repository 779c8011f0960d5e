# After a rescue, one bad bit on the survivor let the lost servers take their group back

**Status: fixed.** The replacement of a damaged replica now begins in that replica's era, so it takes nothing from copies that a rescue gave up.

## How it showed

Found by a tester of the operator's tasks. Two of three servers were lost, the third was rescued, and 100 seats were sold. One byte of a leaf then went bad on the survivor, and the two came back with their disks.
They elected a leader, which refilled the survivor with the old data. The survivor's damaged copy went to `orphans`. The rescue that `status` asked for named no loss, and all 100 seats were sold again.

## Cause

A damaged replica is set aside, and an empty one takes its place. That one had no term, so it belonged to the first era that it heard of. To the two it was a member with a lost disk, which a group of three survives.

## Fix

The replacement begins in the latest era of the copies that its server has set aside, of the term in the last one's log, or of the rescue that gave that one up ([`host.cc`](../../src/replica/host.cc)). A higher term is always safe in Raft.
Its first message then makes the old copies give up, as a message from the sound replica would have. No copy is left to lead, so the group stops, and a rescue salvages it from all three.

- This does not depend on how far the damaged copy had got, so it also holds if its log has a hole or its node store has vanished.
- A replica that still has data from an earlier era than such a copy is set aside too.
- A copy from another cluster counts for nothing, nor does an era that [a fork](a-fast-clock-dates-a-rescue.md) has halted.

A survivor that has lost its whole disk has nothing that tells of the rescue. That is [L13](L13-lost-servers-serve-after-a-rescue.md). So is one that has lost a node store, set nothing aside, and crashes in the moment between voiding that group's log and the first record of its replacement.

## Cost

None in a cluster that was never rescued. No format changes.

## Tests

The four `DamagedSurvivor` stories fail without the fix.
On real processes the tester's case now sells none of the 100 seats again, in one run each with the survivor stopped, running, at feature level 2, with the bad byte in its log, and with its node store deleted.

## Attempt to break it

A tester ran ten variants on real processes. Eight lost none of 100 sales, and two with a later checkpoint lost five, in ranges that the rescue marked STALE.
Two testers found a gap in the first version. If the node store vanished after a checkpoint, the log had no entries to set aside, and the era was forgotten. The sales were then on no disk, but the rescue did not name the group.
The term in that log now counts too (`DamagedSurvivor.NorIfThatHappensAfterACheckpoint`), and in five more runs the group stopped and the rescue named it.
If the survivor loses its whole log before its first checkpoint after the rescue, that group has no trace of the era, as in L13. Its keys are then refused at feature level 3, but at level 2 a sold seat was not found.
