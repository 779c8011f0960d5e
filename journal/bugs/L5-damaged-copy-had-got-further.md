# L5: a replaced disk and one flipped bit set a group back, and its only good copy is deleted

**Status: fixed.** Every member now hears how far a damaged copy had got, and the group stops until a rescue has salvaged it. `verify` notices groups that disagree about who holds a range, and `rescue` mends them.

## How it showed

C was away while A and B took writes. B's disk was replaced, and A had one bad leaf. The group went back to C's state, and A deleted the copy that held the writes. The group also claimed ranges that it had given away,
so `dump` printed a tenth of the rows, `verify` said sound, and `rescue` found nothing to do.

## Cause

Only A knew how far its lost log reached. B caught up with C and stopped saying that it had lost anything, and A then stopped waiting. The copy was compared only with its own checkpoint. Nothing but a rescue ever compared the groups' ranges.

## Fix

- An answer carries `lost_end`, if the damaged replica was established and its log's end is known. Two voters that have lost entries [stop the group](L2-two-empty-disks-set-a-group-back.md), unless the best log reaches as far as one of them had got.
- A quarantined copy is deleted only if the new log reaches its end. Otherwise it goes to `orphans`.
- `OwnershipCheck` asks every home which keys it holds. Keys with two owners or none in five rounds in a row fail `verify`. A `rescue` that has no group to revive runs the same check, lists the ranges, and with `--accept-data-loss` freezes and settles.

`status` does not run that check. Groups can now come to disagree only if two of one group's disks were restored from copies that cannot be recognised as old.

## Cost

`verify` asks one more question of each group, from feature level 3. A damaged copy that ended in entries which were never committed may be left in `orphans`, where it used to be deleted.

## Tests

`GoingBack.ADamagedCopyThatHadGotFurtherIsWaitedForAndRescued` and both cases of `OneGroupRestored.IsNoticedByVerifyAndMendedByARescue` fail on 2d7bd97. On real processes, both cases now stop, and a rescue gets the writes and the rows back.

## Replaced tests

`DamagedCopies.OneIsNotDeletedForAReplacementThatIsBehindIt` required the group to become healthy without the writes, and the copy to be in `orphans`. It now requires a refusal, the copy in quarantine, and every row after a rescue.

## Attempt to break it

- The [model](../model-check.md) includes damaged replicas that know how far they had got, beside an empty or a damaged one, and found nothing.
- So does `two-bad-disks` in the simulator, which ends with a rescue, a write of every key and `verify`. [L2](L2-two-empty-disks-set-a-group-back.md#attempt-to-break-it) has its results.
- By reading, the bound can be too low if a replacement that had caught up is itself damaged, with its end unknown, before the first copy has been released. That was not reproduced.

The replaced test was reviewed. The old one required this bug, and the new one is stricter. It no longer reaches the path by which a copy goes to `orphans` because the new log is behind it, so `GoingBack.ADamagedCopyThatIsLongerThanItsReplacementIsLeftToTheOperator` was added.

In a second review, the check of ownership was read for false alarms during a move, for stale answers, and for a rescue that settles sound groups. None was found. It raised no alarm after 15 simulated rescues in the middle of a replica's move.
It did find that `verify` left the check out in silence below feature level 3, and that a `rescue` whose check ran out of time said that there was nothing to rescue. Both now say what happened.
`test_verify_says_what_it_cannot_ask_of_older_servers` and `GoingBack.ACheckOfOwnershipThatGetsNoAnswerIsNotTakenForAllWell` failed before.

A tester read the later change, by which `verify` and `rescue` say when they could not check ownership, and found nothing.
