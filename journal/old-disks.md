# Old disks

## The problem

Raft assumes that a disk remembers. A restored backup, a cloned machine or a replaced drive does not, and a replica
cannot tell: last week's disk is perfectly consistent. If a write is on A and B only, and B returns without it, B and
C make a majority that has never heard of it.

What we promise: committed entries survive any crashes, of all members at once too, and **one** disk that goes back or
is wiped. The next may go once that replica has recovered.

## Options

None of these was measured; they differ in what they get wrong.

- **Detect it**, with a counter kept elsewhere. There is no elsewhere that cannot be restored too.
- **Recover from the leader**, as Viewstamped Replication does. After a power cut everybody is recovering, so there is
  no leader and never will be.
- **Ask only when the disk looks wrong.** An old disk does not look wrong.
- **Always ask, and copy from anybody.** Chosen. The price is that with one member dead, another's restart waits for
  it, or for `--trust-disk`. `Raft::waiting_for` names it. [Demotion](demotion.md) later cut that to the first seconds after the death.

## The rule

Every start begins in the recovering role (`recovery.h`, `survey.h`). The replica takes appends and answers questions,
but does not vote, stand, or count towards a commit or a lease. It surveys all other voters, twice, each time with a
fresh nonce. It takes the highest term as one in which it has voted, and is done when that, and a log as good as the
best in the second survey or any later one, are on its disk, with a note that it has got so far.

## Why that is enough

Call the replica R, and what it was before the start R′.

**Entries.** A leader that gets R's question forgets what R′ acknowledged, and ignores replies to any append sent
before then. So after the first survey nothing more is committed on the word of R′. Whatever was committed on it is
also on another voter's disk, which is intact, and that voter answers the second survey. The best log is at least as
good as that voter's, so by Raft's own argument it holds the entry.

One survey would not do. C answers; then C gets an entry, and A commits it with C and R′; A crashes before its own
write is synced; A answers. Both told the truth, and neither mentioned the entry.

**Votes.** A candidate syncs its term before it asks for votes, so any term in which R′ voted is known to that
candidate, if to nobody else. That is why R needs *all* voters, also where fewer would cover the entries. If R′ was
the candidate, R may stand in that term again with another log; each campaign has a nonce, so the old votes are void.

**Copying without a leader.** R takes entries only from a log better than its own. Where the two conflict, the better
one descends from a later leader that lacked R's entries, so those were never committed. A leader that is merely
silent may have been told of them, so after a copy R counts as a new incarnation.

**A best log that vanishes.** Answers give the log in memory, which a crash can shorten. So surveys go on, and R aims
for the lowest of their results, each of which is sufficient. That also lets it finish in a busy group.

**Changes of membership.** R asks the members that the best log names, and goes on to any newer ones that it finds.
With plain single-server changes that has two holes. An uncommitted removal of C, found at a deposed leader, would
excuse C, who may hold the only other copy of an entry. And a learner whose promotion only it still remembers can be a
candidate whom nobody would ask. So a change of voters takes two entries: first the server is *in transit*, not voting
but to be asked, and only when that is committed is it a voter, or gone. Every membership thus names the voters of the
one before and the one after. A leader that is removing itself must be able to stand, since it may have the only log
that can win; but nobody who has seen the removal votes for it, so it cannot win once that is committed.

**Learners.** If the best log has R neither as a voter nor in transit, a majority of the voters will do: had R′ ever
got further, a majority would hold the entry that put it in transit. So a learner can replace a dead voter. It must
still catch up before it votes, because R′ may have been a voter once and have helped to remove somebody.

**Founding.** If all the hinted members are empty and name the same list, and the caller allows it, any of them writes
that list as entry 1 of term 1, a term with no leader. It is the same entry whoever writes it, and the rest is
ordinary recovery.

All of this assumes that R′ has stopped. [Generations](twins.md) make sure of it, as far as the group can tell.

## The bug that the random test found

Seeds 37047 and 38472, of the first 40,000, elected a leader that lacked committed entries. A server had been a
voter, was removed, deleted its replica, and was later added again. It was copying the log from the beginning when it
restarted, with a prefix in which it was still a voter. The other voter of that long-dead membership came back with an
old disk. Each asked the other, heard nothing newer, and together they revived it.

**Deleting a replica is a loss of memory too, and one that the promise does not count.** The first design knew that of
empty replicas: they answer with *referrals*, the members that the directory names, and those must answer as well unless
a leader with a live lease does. But it forgot at a restart that the replica had been empty. That fact is now on the disk
(`HardState::established`), and such a replica cannot be trusted by the operator either. The two seeds take another
course since the fix, so `AHalfFilledReplicaDoesNotPassForTheMemberThatOnceStoodThere` is what holds it.

## The same hole, once more

Seed 50040931, one of 100,000, **lost committed entries**, and with them a slice's keys. A group went from {A, B, C} to {A, B, D} while B was cut off, and C deleted its
replica. D was then drained, so the directory named C again, with D as leaving. A came back with an old disk and D was down. A and B knew only the first membership, C was
empty, and the three revived it.

C's referrals should have stopped that, but they were the *wanted* members alone. A member that is leaving may hold the only good log, so they now include it
(`AnEmptyReplicaRefersOthersToAMemberThatIsLeavingToo`). `Leaver.AnOldDiskALaggard...` tells the whole story: with the fix taken out, a read
returns the value from before an acknowledged write, and goes on doing so once D is back.

**The price** is that, with no leader, an empty replica also waits for a leaver that is dead, and so does a restarted member that it refers there.
Only a leader's report takes the leaver off the list, so that does not end by itself (`Leaver.OneThatIsDead...`). It takes a death and a lost disk
together, and a restart besides. Writing the story showed that `status` misled twice: it said to check the network, and to vouch for the empty disk.
Now it names the leaver, and the servers on which `--trust-disk` counts.

The wait stays. In that story the logs show that the leaver was removed, so it is tempting to skip it. But those logs may be old, and the server may have been
added again since, and be leaving a second time with the only good log. That is the first story, and from inside the two look the same.

## Limits

- A lone voter has nobody to ask.
- The argument was on paper and in tests; [a model](model-check.md) later found two holes in its part on leavers. Referrals are its softest part, as they rely on
  the directory that created a replica being no older than that server's last removal. So a server deletes a replica
  only by a directory that is on its disk, and a half-filled replica with no referrals to give does not answer. A wiped
  server can still be handed an old directory by a stale peer; to do harm that takes a second old disk.
- A voter that has lost its disk while another is dead for good cannot recover: there is no disk to trust.
  Letting the operator vouch for the last copy was considered and refused. That copy being the one its server last
  ran with, which is all that an operator can know, says nothing of what the other two committed without it. Other
  groups have acted on those entries: a lost seal or adoption leaves keys with two owners or none, and versions would
  repeat under clients' copies. Salvage has to mend all of that, and came later as [`roamtree rescue`](lost-majority.md).
- While a group has no leader and one replica is new, recovery also waits for every server that the directory names.

## Commits

5e4ed2f built the rule, and 6edfa04 mended the bug above. b114fe7 and 575beae closed [two more
ways](bugs/bugs-found.md#by-reading-copies-relays-lanes-and-recovery-against-the-promises) to the same end.
