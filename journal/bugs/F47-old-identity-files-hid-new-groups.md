# F47: old identity files hid newer groups from a rescue

**Status: fixed,** unless the log has neither a copy of the identity nor any record that the server was a member of the group. The first fix for a log with no copy gave wrong rows, and was undone.

**Found by** a tester of files, who gave the last server both of its identity files from before the cluster grew. A rescue revived 13 of 17 groups, and at feature level 6 lost keys that sound replicas held.

**Cause.** The fix for F30 read the log's copy only if the files did not parse. Files that did were even logged over the newer copy.

**Fix.** At a start, a copy in the log with a later directory of the same cluster is adopted, with its lineage, and saved in both files.

**With no copy in the log,** as at the first start after an older release, the old files are believed. In a first attempt (360985aa), the rescue looked at the replicas that the servers report.
One with a higher number than the directory has ever used, which is neither empty, closed nor halted, belongs to a *hidden group* (`src/admin/hidden_groups.h`).
The directory that group 0 is revived with lists it, with its holders for members, and other servers to make up three. Once those have opened it, it is revived like any other, and no key gets an owner before that. A trial names such groups.

On real disks of release 0.8.0 at level 6, the last of four servers got back all 17 groups in 3 runs of 3, four of them hidden. With that release's `rescue` it got 13.
In one more run, group 0's own replica had supplied a newer directory, and nothing was hidden.

To plan them at the start, from a status that pretends to list them, was dropped on paper: a member that is up and has no replica counts as still opening it, and the rescue refuses.

**Why it was undone.** A tester of it copied the stores of a discarded history into the last server's directory. The rescue revived them as hidden groups, and a quarter of the confirmed rows went back to discarded values, with no mark. To lose keys and name them is better than that. It also did nothing if group 0 had no sound copy.

**The second attempt** is the first with one more rule: a store proves nothing, and a group is hidden only if a server's own log shows it as an established member.
All of a server's groups share that log, so such a group is of the same history as the others, and a current identity would have listed it.
The server notes this as it replays its log, until a record voids the group's, and says so in its status. For an older server the command goes by whether the replica is established now.
A hidden group whose store is damaged is salvaged like any other. If group 0 has no sound copy, the request that begins it again carries the hidden groups.

Wrong guesses:

- To ask whether the log's copy confirms the identity. The first start logs the old identity, so the second would confirm it. Dropped on paper.
- To go only by whether the replica is established now, which needs no new message. A restart token that shows the disk to be old takes that from every replica, and three tests lost their keys.

On real disks of 0.8.0 at level 6, 11 rescues of 11 got back all 17 groups and at least the rows that the server held: 5 were killed and repeated, and 3 had no store of group 0. Four of the 11 ran before the server's note was added. The program without the fix got 7,278 of 9,380 rows.
The case that undid the first attempt keeps all 4,000 confirmed rows, with the stray stores in place.

**Cost.** One field in a server's status, and one in the request to install. An older server ignores the latter; over TLS it closes the link, and the rescue does not finish until that server is upgraded. The field is sent only if there are hidden groups and group 0 has no sound copy.

**What is left.** The log may not show the membership either: it is lost, or an earlier start has set the replica aside and voided its records. Nothing then tells the store from a stray, and it goes to `orphans`.
From level 7 the rescue takes from there the keys that no group holds, as `STALE`. At level 6 it names them as `LOST`, and `backup-orphans` gives them.
To refuse there was considered and not built. The operator could go on only by moving the store away by hand, without its log entries, which keeps less than `orphans` does.
A store that is still being opened as the rescue makes its plan is missed in the same way. Stores and a log that both come from a discarded history still pass for the server's own.

To treat files that do not list every store as damaged was not built. An older release that was killed as it made a group may leave the same, and a stray file does, and that server would then wait for peers.

**Tests.** `test_old_identity_files_give_way_to_the_copy_in_the_log`. `YoungGroup.IsRescued*`. `YoungGroup.IsNotRescuedFromAStoreOfADiscardedHistory` fails without the rule about the log. `YoungGroup.KnownIssueIsRescuedThoughTheIdentityIsOldAndTheLogHasForgottenIt` is expected to fail.

## A group that the survivor had left

A tester of this fix gave one survivor its identity files from before the cluster grew, and had every row written again after the growth. The rescue served 4,388 old rows with no `LOST` or `STALE`, against 6,586 before the fix, and none with the current identity. The likely cause, not traced, is that the old directory lists the survivor in groups that it has left, so what its log still has of them is salvaged. A story confirmed that.

**Fix.** A log with no store is all that such a server keeps, and it cannot be told from one whose store has vanished. So if no copy of a group has a checkpoint, its keys are marked `STALE`. `LeftGroup.HasItsKeysNamedByARescueThoughTheIdentityIsOld` was expected to fail. Its control, `LeftGroup.HasItsKeysNamedByARescue`, keeps the current identity, and the keys are named as `LOST`.
