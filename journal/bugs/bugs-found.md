# Bugs found

Each bug that lost data, gave a wrong answer or wedged. A seed is that of `roamtree-sim` at the time:
its run changes with the code.

## A server stopped reporting to the planner for good

- **Symptom:** after the faults, a new group was never marked as founded (seed 274), and a lost
  server's groups were never repaired (seed 3632).
- **Cause:** a server that leaves a fetch unanswered is passed over until it is heard from. If that
  was the planner's server and the two shared no group, it never was. Reports went to the other
  members of group 0, which only pointed back at it.
- **Fix (6aed97b):** being named as a leader ends the suspicion. Tested in `routing/directory_test.cc`.

## A client that met no trouble lost the cluster

- **Symptom:** in the story `EveryServerCanBeReplacedInTurn`, a client was refused for good.
- **Cause:** it asked for the directory only after a failure. Its home was the last of the old
  servers to be drained, and by then it knew nobody else.
- **Fix (0055c2b):** a client in use asks about once a second. One that is idle while every server it has ever
  known is replaced is still lost.

## A healthy cluster answered a new write with "unknown"

- **Symptom:** "the request ID is too old", at once, after the clocks had stepped (seed 17).
- **Cause:** the library dates its IDs by the cluster's time as it last heard it.
- **Fix (0055c2b, 355cb98):** it asks for the time, and gives the ID a new date once every attempt has been turned away.
  The first fix gave up if a second attempt was still out (seeds 1655, 3620).
  (`EngineTest.AnIdFromAWrongClock...`, `EngineTest.AnIdIsDatedAfreshIfItsEarlierAttempt...`)

## A crowd of writes to one leaf collapsed under the `fetch` policy

- **Symptom:** of hundreds of puts started together, many missed a 10 s deadline (seeds 1238, 1366,
  1622, 2545). In one run 5 of 470 were done. No answer was wrong.
- **Cause:** each commit had one winner, and every loser got the whole leaf back and tried again.
- **Not chosen:** a random pause cured one seed of two. One write in flight for each leaf would still
  be one winner a commit. Dropping the version after a few conflicts would no longer be `fetch`.
- **Fix (e6ea046):** a caller's writes on one version of a leaf count as one change to its copy, and it is sent
  each new version once. (`home/writer.h`, `Excess.ACrowdOfVersionedWrites...`)

## An operation that needed more nodes than the cache held could starve

- **Symptom:** `verify` was refused for good at one key (seed 91, a cache of 21 KB).
- **Cause:** the home turned the operation away when its wait was over, and what had been loaded for
  it was evicted before the retry. Measuring a slice had the same hazard.
- **Fix (e6ea046):** when anything gives up while a load is running, the cache may hold 16 MiB for five seconds,
  whatever its bound. (`PagerTest.SoDoesOneThatGivesUp...`, `StarvedCache.*`)

## Repeated questions kept the top branch from recording any move

- **Symptom:** on a healthy cluster, lookups of keys that had moved were refused for ten seconds and
  more (seed 3230). Dozens of moves stood at their fourth step.
- **Cause:** a source repeats its route until group 0 has recorded it, and group 0 logged every
  repeat. Once it fell behind, the repeats came faster than it applied them: about 800 were waiting.
- **Fix (b2ea162):** a route that is already in the log is not proposed again. (`Story.ARouteIsLoggedOnce...`)

## A wrong route was corrected only by the home that it did not lead to

- **Found** by reading, while looking for the above. A client whose route named a group that was down
  was refused, though the key had long since left it. So was one whose attempts ran out of hops.
- **Fix (b2ea162):** every sixth failure of a call fetches its route again. (`Story.AKeyIsFoundThough...`)

## A restart just after a promotion stopped a group for good

- **Symptom:** a group had no leader, and `--trust-disk` did not help (seeds 453, 1231).
- **Cause:** a new replica told its leader that it had caught up before its own disk said so. It was
  made the fourth voter, beside a dead one, and crashed. It came back half rebuilt, which the operator
  cannot vouch for, and the other two were no majority of four.
- **Fix (3b5e3f1):** recovery ends when that fact is durable. (`OldDisk.TheOperatorCanConfirmAVoter...`)

## A write ended in "unknown" on a healthy cluster after the clocks had skipped ahead

- **Symptom:** one put ran to its 10 s deadline (seed 728; with wilder clocks, 11, 62 and 506).
- **Cause:** the client dated it by a time that it had heard before the skip, or from a server whose
  readings of its peers were from before it. The first attempt went down a link that had died with a
  power cut. An ID that may have run cannot be given a new date, and this one was too old to run.
- **First fix (e2bc85c):** ask again when the client's own wall clock steps. It missed answers that were wrong
  when they were given.
- **Fix (6479679):** a time that the client's own clock disputes dates nothing once it is 250 ms old.
  (`Story.AWriteThatIsLostJustAfter...`, `EngineTest.AWriteWaitsForFreshWord...`)

## Again, with a time that was fresh and wrong

- **Symptom:** the same (seeds 40381, 41497, 82418).
- **Cause:** a disputed time still dated IDs for 250 ms. It had been heard just before the clocks
  stepped, or came from a server that had not heard most of its peers since. One attempt with such a
  date went unanswered.
- **Not chosen:** shorter lives for answers and readings would only narrow the window.
- **Fix (c9fa9a2):** while the time is disputed, a write first goes undated. That can never run, so losing it
  leaves no doubt. The home's refusal tells the group's time, which dates the write. A client whose
  own clock is the wrong one pays for this once. (`Story.SoDoesOneWhoseClientWasTold...`,
  `EngineTest.ADisputedTimeDatesNothing...`)
- **Left:** IDs from `make_request_id` are dated as before, since the caller is shown them.

## A dead server's wrong clock seconded a living one's

- **Symptom:** every write was refused for good (seed 2630).
- **Cause:** a member's last reading counted for ten seconds. One died with its clock months ahead,
  another's went wrong two seconds later, and the groups' time followed the two.
- **Fix (875c1b9):** only members heard in the last second count. (`Story.AServerThatDiedWithAFastClock...`)

## A removed replica of group 0 kept its server from the planner

- **Symptom:** a drain never ended (seeds 4067, 4012). The planner heard nothing of a group that the
  server led.
- **Cause:** the server had been removed from group 0, and still asked its own replica who led that
  group: nobody, it said. So a move could never record its route. Each repeat of the question passed
  over the directory's guess at the leader, which sent every report to a follower. And the replica is
  deleted only on the planner's word.
- **Wrong guess:** that reports followed the replica's last leader. A change for that (1329981) cured seed 4067
  by altering its run, but the story written for it passed without it.
- **Fix (631e1be):** a replica that the directory no longer lists is not asked. (`Story.AMoveIsRecordedThough...`)

## `drain` called a server safe to stop that had just been given replicas

- **Symptom:** the operator stopped it, another server was lost, and two groups were gone (seed 12933).
- **Cause:** a drained server was forgotten after `--repair-after`, here about a second. It restarted,
  was admitted as new, and had replicas again before `drain` had acted on its last survey.
- **Fix (9d125f2):** it is remembered for 30 s, whatever that flag says. (`PlannerTest.RemembersADrain...`)

## The tail of a burst was refused as overload

- **Symptom:** 64 of 483 puts, started together on a healthy cluster, were refused after 1.5 s of
  their 10 (seed 11335), with the queue nearly empty.
- **Fix (e76982d):** a lane is overloaded only while new calls keep joining it. (`WindowsTest.ABurstIsServedHoweverLong...`)

## `init` succeeded while a group could not yet lose a server

- **Symptom:** one server was lost just after `init`, and group 0 never had a leader again (seed 16400).
- **Cause:** another founder had been paused before its replica first caught up. Such a replica needs
  both others, and the operator cannot vouch for it.
- **Fix (1c7c961):** `init` waits for three healthy replicas in every group. (`Founders.InitWaits...`)
- **Again,** for groups added later (seed 32506): one counted as founded as soon as it had a leader.
  Since 72cdebc it does when all three have caught up, and until then can be dropped. (`Founders.ANewGroup...`)

## A follower never caught up, though it rejected every append at once

- **Symptom:** a group stayed at two healthy replicas on a calm network (seed 14538).
- **Cause:** the follower ended in two entries of a deposed leader, so finding the match took a second
  step back. After each rewind the leader sent several appends, which arrived in one turn and got one
  reply: that to the last, which named the end of the log again.
- **Fix (e1f01fb):** the reply names the earliest place that any of them found. (`Rejections.OfOneTurn...`)

## A new server was never admitted

- **Symptom:** a lost server was never replaced, although a spare was running (seed 34685).
- **Cause:** the spare had learnt the directory, but was not yet in it, so nobody greeted it. Both its
  neighbours had gone. The one server left that it knew referred it to a planner whose address it lacked.
- **Fix (fd492ce):** a server without guidance also greets, in turn, its `--join` addresses and the servers that
  follow it, up to 16 of each. If all those have gone too, it needs a new `--join`.
  (`StewardTest.ANewcomerIsAdmitted...`)

## Gaps that were known, and have been closed

In 1fd45de, 389348e, e2bc85c and 6479679.

- **Groups that kept IDs for different times could run one twice:** the target honoured an ID whose
  record the source had purged. A slice now carries its retention, and the target takes the shorter.
  (`RetryTest.AGroupThatKeepsIdsLonger...`)
- **Every slice carried every session's mark,** so about 100,000 clients in ten minutes stopped all
  moves. A session now remembers the span of the keys it wrote, and travels only with those. A slice
  that so many have themselves written still waits for them to expire. (`ASliceCarriesOnlyThe...`)
- **A packet of empty messages parsed into gigabytes.** One over 1 MiB is first parsed on trial, and
  refused if it comes to 128 MiB. (`ParsePacket.*`)
- **An idle client forgot servers that had left,** though one might be all that it could still find.
  It now tries them, beside its directory and its given addresses. (`Story.AnIdleClientFinds...`)
- **A dead cluster was called overloaded** when the client's own queues were full.
  (`EngineTest.AClusterThatHasFallenSilent...`)

## Open: a lookup or two outlasted a fail-over, on real processes

In 2 of 8 early runs of `scripts/demo`, one or two lookups waited their full 10 s while all else was
served. It did not recur in 22 runs of about that code with every slow call traced, so its cause is not
known. The two faults above that strand a moved key would look like it. The demo now fails on any error.

## By reading the walk, the home and the client against the promises

These were found by looking for bad schedules, not by a failing run. Each test named here was then
seen to fail with the fix taken out. The fixes are 956b256, a14f9a8, 76e797a, c964c90 and dfb8095.

**"Refused", for a write that ran.** A client dials a server by another name than it advertises, and
so has two links to it. A write is noted as going on the link that is still connecting, but leaves on
the other; the first then fails, and the engine concludes that nothing was sent. The mailroom chose
the link a second time when it flushed. Now a client keeps to the link that `connect` named, and
waiting mail dies with that link. (`AClientsMailTakesTheLinkThatConnectNamedOrNone`)

**Thousands of large values in flight closed the link.** A turn's mail for one peer was one packet of
any size, and about a thousand values of 16 KiB pass the 16 MiB limit. Nothing bounded the bytes that
a turn's reads return, either. Now the mailroom divides such a packet; a server says "overloaded"
after 8 MiB of reads in a turn, and to a caller that is 16 MiB behind; and a client holds large writes
back from a full link. (`Excess.Reads...`, `Excess.Writes...`)

**A branch could be sealed that no target could take.** The seal bounded the rows, but not the retry
records that travel with them, and a losing insert records the holder's whole value. A slice too large
for a packet is neither adopted nor refused, so its keys are unavailable until the records expire.
A range whose end is longer than a key was ignored by the target for good. The seal now checks all of
this when it is applied. (`NothingIsSealed...`)

**One request could stop a group's replication.** A load, or any write padded with unknown fields,
could be nearly as large as a packet, and its log entry would then fit in none. A continuation is now
at most 1 MiB. (`NothingGetsInThatCouldNotBeReplicated`)

**One caller's patience could strand everybody's fetches.** A shared fetch took its deadline from the
first to ask, who may name 49 days. If it was lost, all who needed that node joined it. It is now given
up within two seconds. (`ALostFetchIsGivenUpSoon...`)

**A scan over copies outlived its call.** It went on from leaf to leaf without asking the engine, so
each abandoned attempt read to the end of its range, and its chunks took all the room for those that
come early. It now stops after each leaf, and the oldest early chunk makes way.
(`AScanOverCopies...`, `ChunksThatWereOvertaken...`)

**"Unknown", for a write that never left.** When a link failed to connect, only the latest attempt
on it was ruled out. (`ALateRefusalOrALinkThatNeverConnected...`)

**Anybody's clock counted towards the time that clients are told.** Now only servers' do.
(`OnlyServersClocksCount`)

**A scan's calls could nest thousands deep,** across empty branches whose homes share a server. Entering
a branch now costs 4 KiB of the scan's window, which allows 64. (`AScanEntersOnlySoManyEmptyBranchesAtOnce`)

## A machine with a wrong clock could not write with the command

- **Symptom:** `roamtree put` on a healthy cluster was "unknown" from a machine whose clock was a year
  slow, and failed from one that was a year fast. Found by `test_a_wrong_wall_clock`.
- **Cause:** the command gives every write a request ID, and dated it by its own clock. The simulator
  runs the library and not the command, so it could not see this.
- **Fix (88b14b5):** `WriteOptions::make_request_id`. The library dates that ID by the cluster, as it does its
  own, and makes another while no attempt is in doubt.

## The library wrote warnings into its program's output

- **Symptom:** after a server was killed, the output of `roamtree-bench run --json` began with a log
  line and did not parse. Found by three fault tests at once.
- **Cause:** the sockets warn through spdlog's default logger, which writes to standard output unless
  the program has replaced it. Only the `roamtree` command had.
- **Fix (d5eb80d):** they have a logger of their own, on standard error.

## By reading copies, relays, lanes and recovery against the promises

Each test named here was written first, and failed. The fixes are b114fe7, 575beae, 00ee8d5, 4f1a65d and 69a2722.

**A half-filled replica with no hint revived a dead membership.** A replica that has not recovered
since it was empty refers others to the members that the directory names. But a server can restart
with such a replica and a directory that does not name it: the newer one had not reached the disk, or
the identity was damaged. With nobody to refer to, it answered like a sound member, and with one old
disk and one removed server that made a second leader in a term. Such a replica now answers nobody,
and recovers only through a leader. (`OldDisk.NorDoesOneThatHasNotBeenTold...`)

**A replica could be deleted before the directory that dropped it was on the disk.** After a power
cut it was made again, empty, with the members of long ago as its referrals, which is just what the
argument in [old-disks.md](../old-disks.md) assumes cannot happen. Deleting and steering now wait for the
save. (`NoReplicaIsDeletedWhile...`, which shows the order of the writes, not a lost entry)

**A damaged replica could stop its group.** It was rebuilt with the voters in its own log as its
hint, and a log that is catching up names members that are gone. If the group then lost its leader,
everybody waited for those, until the directory next changed. It now keeps the directory's hint.
(`AReplicaFoundDamagedWhileItIsBehind...`)

**A reader under a lease froze its whole client.** A leased read ends at once, and a turn ran every
call that callbacks started. So a caller that read again from each callback kept the turn going until
the lease ran out: nothing was sent, and no recall was heard. A turn now follows 64 rounds of them.
(`EngineTest.ACallerWhoseCallbacksEachBegin...`, since leases went)

**"Unknown", for a write that the library had misdated.** An ID made by `make_request_id`, as the
command's are, was given a new date after any refusal except "too old". One server with a slow clock
could tell a client the wrong time. (`EngineTest.AnIdThatTheLibraryMakes...`)

**Calls waited for an election that was not coming.** A server kept continuations in its lobby
whenever its replica knew of no leader. A removed replica never does, and stays until the planner has
been reached, so each call that came that way was held and then turned away with no correction. It
cost a retry, not an answer. (`Story.NobodyWaitsForAnElection...`)

## By the check from outside

[That check](../measurements/outside-check.md) found no wrong answer, but these. The fixes are 6629b72, ba5bd96, ee4d3e8 and 5119a10.

**A backlog kept groups from their leaders.** Neither the disk nor the surveys were to blame. The
servers' counters showed them at a whole core each, passing on up to 160,000 continuations in their first
second or so and sending a few hundred packets: a turn took about as long as an election allows.
Nine real servers on one shared core, killed for 3 s under `onsale` at 30,000 a second, showed the
same. One run of each:

| | Every group had a leader after | Passed on |
|---|---|---|
| The commit that was checked | never: 12 of 37 had none at 12 s | 992,000 |
| With lanes and the lobby, which came in the meantime | 3.9 s | 27,000 |
| With turns bounded by time | 3.2 s | 23,000 |

So lanes had cured it for a few clients. They bound each client, though, and not their number: in
the simulator, 100 clients kept three slow servers from steady leaders, and none of 6,400 writes was
made in 10 s. A turn was limited to 20,000 operations, however long they took, and an election let go of all
who were waiting in one turn. Now a turn admits for 25 ms and retries for 15. Reading and refusing are still
bounded only for each link, so enough clients could yet stretch a turn. (`Crowd.*`)

**A client stayed with a server that could not help it.** The one-way cut that cost 6 s was no failure of
elections: every group had a leader 0.7 s in, and the six without were a later moment's, probably of the kind above.
The deaf home's followers passed calls on to it in vain, so a client suspected both. The deaf server
answered, if only to refuse, so it alone was asked, and a suspect that is not asked is never heard from. A
refusal from the only unsuspected member now clears the oldest suspicion. (`Outage.AHomeThatHearsOnly...`,
`DirectoryTest.GoesBackToTheSuspects...`)

**Patience doubled past the end of an election.** The costs of 0.6 and 1.4 s are 200 + 400 and
200 + 400 + 800 ms. It now stays at 200 ms for six attempts. (`EngineTest.AttemptTimeoutGrows...`) The slowest call after the
home goes deaf, over 200 seeds:

| | Median | Worst |
|---|---|---|
| Before | 2.6 s | 6.4 s |
| Suspects asked again | 2.0 s | 2.2 s |
| And steady patience | 1.1 s | 1.4 s |

Most of what is left is the deaf leader's heartbeats, which hold off an election until it steps down. A *silent* loss
already cost at most 533 ms in those seeds, thanks to the lobby. Elections were left alone: over 300 seeds, the last of a
server's groups had a new leader after a median of 453 ms and at most 680, or 548 and 868 with disk steps of up to 30 ms.

**The checker gave up on a sound history.** The record began in an outage, and the key was preloaded.
The search first supposed it absent, and could refute that only by trying every order of the hundreds of
writes that overlapped the first read. A first value that leaves some access without a source is now
skipped. That key took 12 s to give up on, and takes 0.1 s to pass. (`SearchTest.FindsWhatAPreloadedKey...`)

**`status --timeout 1` said that no server answers.** A round waits 1 s for a silent server, so the time-out
came first and threw eight answers away. The first round now ends by then. (`Outage.StatusReports...`)

**The guarantees** did not say that restarts can put repair off, nor that clients hold leases. They do now.

## A torn batch made the log forget synced records

- **Symptom:** a group stayed down although the operator vouched for its disks (seed 25055). After a power
  cut in mid-write, one replica had a checkpoint but no term, no vote and no entries.
- **Cause:** to free the log, a group's old records are written again, and the space is released. Both went in
  one batch, and every block of a batch states the release. Recovery believed the first block of the torn
  batch, skipped the old records, and dropped the new ones. Nothing reported damage. The replica then counted
  as an old disk, so its peers covered for it; but the same tear on two replicas in one power cut could have
  **lost acknowledged writes**.
- **Fix (dd046a3):** a batch states only a release whose replacements are in earlier batches.
  (`Log.ATornBatchReleasesNothingThatItWasToReplace`)

## A slow home logged every retry

- **Symptom:** 17 puts ran to their 10 s deadline on a healthy cluster (seed 66182).
- **Wrong guess:** that the link was full of leaves sent back to `fetch` callers. Its backlog was under 5 KB.
- **Cause:** the home applied about 250 entries a second, so answers came later than callers waited. Each retry
  was logged too, until 950 entries stood in line, though the lanes allowed far fewer calls.
- **Fix (7130b2e):** a retry waits while an earlier attempt is in the log. c681a17 did the same for callers' own IDs.
  (`SlowHome.DoesNotLogEveryRetry...`)

## A second rescue used the first one's versions again

- **Symptom:** after a rescue, a client kept reading a forgotten value, although another had since overwritten
  the key. Found by reading; `Rescue.NorIsOneFromAnEarlierRescue...` was written first, and failed.
- **Cause:** a revived group's versions leapt by a fixed 2^40. A copy that had missed an earlier rescue made the
  same leap from the same place, so the client's copy of a leaf passed its check.
- **Fix (c1408a6):** they leap at least to the first number of the new era, which is told by the clock.

## The largest `--node-bytes` stopped every server

- **Symptom:** `roamtree up --node-bytes 65536` failed, with each server ended by an assertion. Found by reading.
- **Cause:** the flag allowed one byte more than a node can have.
- **Fix (dbee875):** it is refused as bad input. (`test_a_bad_command`; the test of every size of record now also runs at 65,535)

## Starved servers showed holds too long

- **Symptom:** with nine servers and a hundred clients overloading eight cores, reads found holds up to 155 ms after their
  time, and writes up to 50 ms. The guarantees said 100 ms and "a few". Found by [the third outside check](../measurements/outside-check.md#the-third-check).
- **Cause:** both went by the group's time, which lags by the delay of a packet, queues included.
- **Wrong guess:** that some packets are prompt even then. Keeping the best recent reading of each clock (`3b5a58d`) left
  reads at 148 ms and writes at 42 ms, and was taken out.
- **Fix (c23045e):** once the group's time has reached a row's, the home's own clock says when a read must wait. The latest read was then 97 ms.
  (`ExpiryStory.NoReadFindsAHoldLongAfterItsTime...`)
- **For writes,** the guarantees were at first only weakened: a write must go by the group's time, since one fast clock must not end a hold.
  But it can wait. Now one whose row has ended by the home's own clock waits for the group's time to agree, for up to 250 ms. If that
  clock is fast, the price is that wait. (`ExpiryStory.NorDoesAnyWrite...`)

## A rescue believed an adoption that was never committed

- **Symptom:** after a rescue, a key went back to an old value, although the group that had acknowledged the new one
  had lost no server. Suspected by reading; `Rescue.AnAdoptionThatWasNeverCommitted...` was written first, and failed.
- **Wrong guess:** that a deposed leader's seals were the danger. A seal raises no epoch.
- **Cause:** the last copy had led, and ended in an adoption that nobody else saw. Reviving commits it, and the slice's epoch
  spreads to the branch that it joins, which still held keys that had since moved. Their owner had just sealed them, so the epoch decided.
- **Fix (d528f3e):** groups also testify to what they have adopted, and a healthy group's seal stands unless its target has.

## Seeds that had never been examined

Their runs had long since changed, so the simulator was built again at the commits of their day. Each test named here
was then seen to fail on today's code with the fix taken out.

| Seeds | Replayed at | Were | Test |
|---|---|---|---|
| 1359 | `279cf54` | [Starvation](#an-operation-that-needed-more-nodes-than-the-cache-held-could-starve): one lookup was turned away 116 times after waiting 10 ms, by a cache of 26 KB. Only the pager's half of that fix had a test | `StarvedCache.*` |
| 3568; 4053, 4268, 4820 | `997ecbe`; `5ac2975` | [A crowd](#a-crowd-of-writes-to-one-leaf-collapsed-under-the-fetch-policy) of 71 to 168 puts. In the three whose logs name policies, all were under `fetch` | `Excess.ACrowdOfVersionedWrites...` |
| 690; 19 | `0e6c15e`; `86e2bcf` | [The tail of a burst](#the-tail-of-a-burst-was-refused-as-overload), refused after 1.5 s | `WindowsTest.ABurstIsServedHoweverLong...` |
| 16; 527, 737, 851 | | Known [blunders of the simulated operator](../simulator.md#what-went-wrong-in-the-simulator-itself), which had no tests | `Caretaker.*` |

Seeds 233 and 389 failed at none of twelve commits, so probably came from code that was never committed. At `997ecbe`, three of
seeds 1 to 2,000 stayed unhealthy as 233 had: 527 itself, one more with unfounded groups, and one that looks like 453.

## A lost server's snapshot crossed into the new era

- **Symptom:** after a rescue, a replica that had caught up installed the forgotten history, and never matched its leader
  again. It had lost the entries that it had acknowledged. Found by reading; `Rescue.ALostServersSnapshot...` was written first, and failed.
- **Cause:** eras are carried by terms, and a snapshot's messages have none. An old member that was still offering one
  needed only to be far enough ahead.
- **Fix:** an offer names its sender's era, and only a replica of that era takes it.

## Two slow servers split the vote again and again

- **Symptom:** `Crowd.NorDoesOne...` passed on its own seed, and failed on 53 of seeds 1 to 300: with the third member dead, a
  group was still without a leader after 1.5 s.
- **Cause:** after a split vote both candidates paused for 60 to 180 ms, drawn at random. Their turns took about as long, so
  their pre-votes crossed, both were granted, and both stood again.
- **Not chosen:** yielding to a better rival's pre-vote, since a deaf one asks for ever. Also putting off the loser's own
  time-out, which gained too little (see below) for the wait that it adds if the winner dies.
- **Also built, and not committed:** breaking the tie in the pre-vote. With the lower ID withholding its consent from an equal, 71 of
  300 seeds failed; with a candidate that had consented standing back once as well, 2. It was several times the code.
- **Fix:** only the better of the two tries again early. None of the 300 seeds fails, and the test now runs on 16.
  (`FailOver.SplitsItsVoteOnlyOnce...`)
- **Left:** 8 of 3,216 further seeds still miss the 1.5 s, or 4 with the loser put off. In another, which was traced, a single split came
  late, and each step of the next round waited for a slow turn.

## Slivers chased each other

- **Symptom:** with no load, the slices of a small index in many pieces kept moving. In the simulator, on six servers, a row of 100
  slivers took two to four minutes and over 1,000 moves to come to rest (four seeds).
- **Cause:** a sliver joins the branch to its left. Homes that had been elected together looked for slivers together, so each
  arrived as its neighbour left, and a round joined only the leftmost. Cooled slices go back in the same way.
- **Wrong guess:** that the routes were stale. Fetching them just before the move changed nothing.
- **Not chosen:** tossing a coin for each move took 40 to 50 s and about 200 moves.
- **Fix:** each home draws the time of its next look. The row rests within 20 s, after 99 to 115 moves. (`Slivers.*`)
- **A test that it broke:** `Rescue.AnAdoptionThatWasNeverCommitted...` went on dropping every offer after its rescue, and had passed only because
  its last reads came before a sliver's move. Its traps now end with the rescue. On 2 of 18 other seeds a sliver also
  moved while the story was being set up, so its homes now leave slivers alone. It still fails without its own fix.

## A write found a hold that had ended before its commit

- **Symptom:** with the group's time lagging, an insert lost to a hold that had ended 40 ms before the call began. Found by
  reading `940cc49`; `ExpiryStory.NorOneThatFollowsAHold...` was written first, and failed.
- **Cause:** a write waits for the group's time if its *leaf* has a row that has ended. A hold that was still in the log was in no leaf.
- **Fix:** a write that comes after such a hold's end waits until it has been applied.
- **Left:** the same for a load's rows, and a home whose clock is slightly fast delays a late extension. The guarantees say both.

## A burst just after an overload was refused

- **Symptom:** 0.2 s after all other calls had ended, a healthy cluster refused one of a few dozen lookups, started together, within 25 ms (seed 916342).
- **Cause:** overload had become the whole client's, and is remembered for a second. For its first 200 ms a burst looked like more of it.
- **Fix:** a call is refused only if others went on joining its queue while it waited. (`WindowsTest.ABurstIsServedHoweverLong...`)

## Groups were handed back to a saturated server

- **Symptom:** the story of a crowd at an election lost three leaders for a tenth of a second, long after the election.
- **Cause:** a server returns a group to its wanted leader after 2 s, unless it is saturated itself. It did not know that the other one was.
- **Fix:** a saturated server tells its fellows (bc5b5db).

## A hold ended early, by a dead member's clock

- **Symptom:** on separate machines, one of 31,000 holds ended 55 ms early, and another client's insert won its key. The home's clock was ahead
  and ran 10% fast, and a third member had been cut off for 0.7 s. [The check from outside](../measurements/outside-check.md) found it.
- **Cause:** a member's clock is its last reading plus the time since, by the home's monotonic clock. That made the silent member a second
  fast clock, and so a majority. The simulator varies clocks' rates and errors, but had never met this schedule with a hold ending in it.
- **Fix:** a reading is doubted by the margin on rates: downwards for the group's time, and upwards for the start of a hold, where a slow home had the same fault.
  (`ExpiryStory.AFastHomeEndsNoHoldEarly...`, `NorDoesASlowOneBeginItEarly`)

## Three more holds, off by milliseconds

The same check, repeated on that fix.

- **Too long by 10 ms, with right clocks.** The fix's own doing: after a pause both others were silent, and both readings were doubted upwards.
  A write with a time to live now waits until a majority has spoken lately, without which it could not commit anyway. (`AHoldTakenWhileTheOthers...`)
- **Too short by 4 to 5 ms, with the home's clock wrong.** It was dated by the others' clocks, which are known a packet late. Such a hold is given 20 ms more.
  (`NorDoLatePackets...`)
- **Found by a write 2 to 4 ms after its end.** It had come in a load that was still in the log. That limit had been documented, and is now gone.
  (`NorOneThatFollowsALoad...`)

## An old membership was revived

- **Symptom:** seed 50040931 lost committed entries, and a slice's keys with them.
- **Cause:** an empty replica did not refer the others to a member that was leaving, and had the only good log.
- **Fix:** [it does now](../old-disks.md#the-same-hole-once-more) (da069b4), at the price of a wait. (`Leaver.*`)

## An interrupted `init` founded two clusters

- **Symptom:** in seed 50047784 the founder came back from a power cut, found the others in another cluster, and stopped.
- **Cause:** nothing on the others' disks said that a founding had begun, so they took part in a second without it.
- **Fix:** [each stores the founders' addresses first](../founding.md#an-init-that-is-repeated-after-a-crash), and a later `init` waits for all of those. (`InterruptedInit.*`)

## A duplicated packet and a jump of the clocks

- **Symptom:** seed 61075390, at da069b4, ran a conditional put twice. Its caller was told *no*, and shown its own value.
- **Cause:** the simulator delivered one packet twice within a link, which TCP cannot do. One copy was logged, and the other was turned away, so the client took the attempt
  for void. Then all clocks jumped by three times the retention, which purged the record, and the client gave the write a new date, as it may when no attempt is in doubt.
- **Why it hid:** the simulator knew that the client leaned on TCP here, and recorded *refused* as *unknown* for any write that it had duplicated. That excused the common symptom, and left only
  this rare one. Without the excuse, 3 of 3,000 seeds failed (62001254, 62001938 and 62002019).
- **Fix:** each link numbers its packets, and the mailroom drops the continuations of one that has come before. Only those: all other mail bears repeating, and the simulator should go on
  proving it. The excuse is gone, and all 3,000 pass. The numbers change every run's timing, so the seed no longer tells its story, and `Story.AWriteThatWasRefusedIsNotRunWhenItsPacketsComeAgain` does.

## A review of the relays' shared reads

No wrong answer was found. These were, by reading, and each has a test in `SharedReadsTest`.

- **One caller could spoil a check for the rest.** It took its group, epoch, patience and policy from its first read. Now only reads for one group share it, with the lowest epoch and the longest patience.
- **Reads were counted, but not their bytes,** whether held or answered. A home answers 8 MiB in a turn, and a relay would have answered 20,000 reads of any size.
- **Half of a split leaf was never shared again** while reads kept coming: each check that left renewed the entry with the old fences.

A relay that answers with no check fails 29 of the first 400 seeds. One that lets a read join a check that has already left passes the first 1,000,
so `RelayedCrowd.*` reads densely enough to catch that.

## An old word on the time

- **Symptom:** seed 80088132, one of 100,000 at 692de39. A healthy cluster left a write *unknown*. No answer was wrong.
- **Cause:** just after all clocks had jumped 17 s, a home still gave the old time, and the client remembered that difference as confirmed. Three seconds later a server with old readings gave the
  same difference, and was believed. The write was dated too early to run, and its first attempt was lost with a link, so its date could not change.
- **Fix:** a home's word lasts only until the clocks agree again. `ContactTest` has the sequence.

## A stale route to a dead home

- **Symptom:** on the fleet, for eight seconds after a machine was lost, a few calls took 1.2 s. The aim is one.
- **Cause:** their keys had moved. The old home passed them on to the new group's dead leader, of whose death only its fellows hear. Only a key's home corrects a route, and the client looked for itself only at its sixth attempt.
- **Fix:** it looks after any silence. `Outage.SoDoesThatOfAHomeWhichTheCallerDoesNotYetKnowOf` took 1.6 to 3.2 s, and now under one. That this was the fleet's cause is inferred from the 1.2 s, which is six attempts.
