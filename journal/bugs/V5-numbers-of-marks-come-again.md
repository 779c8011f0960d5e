# V5: after a start from old disks, the numbers of marks came again

**Decided.** A mark is complete only by requests that were made after it was taken, and group 0 must then confirm it. Tokens no longer say which marks were complete.
An attempt at an instant is given up if every group has been read to its end after the timeout, and still lacks the mark.
A watcher's token carries a checksum of the changes that it was given beyond its cursors. A resume skips labels only until that is met, and falls behind if it never is.
Watches and backups share these steps in `client/instant_attempt.h`. An instant costs about three more round trips.

## How it showed

Testers of backups, of the libraries and of recovery each started all servers from copies of their disks. A third of the next instants held a part of an `atomic`. A watch skipped new writes in silence. A follower waited for ever.

## The cause

Marks are not in the stream, so the cursor of a quiet group outlives a rollback. With it lived the leg's `complete_mark` and the token's `given_mark`, which then named marks that were yet to come.

## The fix

See above. A request for a mark also lowers the number that it waits for when the cluster's has fallen. Before, it drove the marks past the lost ones, which hid the rollback.
A second cursor for each leg was the first design for `given_mark`. It would have doubled a token, and needed its own way through moves. The checksum takes eight bytes and no feature level.
A token of 0.7.0 has no checksum. Its labels are skipped until a new mark is complete, and it falls behind if that mark's number has not risen.

## Tests

`MarkHistory`: `AnInstantIsReadThoughALostMarkHadItsNumber`, `ABackupGivesUpAMarkThatWasLost`, `AnotherMarkOfItsNumberDoesNotCompleteALostOne`, `AWatchShowsNewWritesThatHaveOldLabels` and `AWatchFallsBehindIfWhatItGaveBeyondItsCursorsIsLost`.
