# The seeds that fail once in ten thousand

**Decision.** A client calls nothing overload until one of its queues has grown long, since a queue that only stands is made by callers who wait their turn.
Once the faults stop, the simulated store abandons a copy only where a real one could.
A copy without which its group cannot commit skips the rate limit.
The simulated operator restarts a superseded server only in the case that the documents give, and only if `status` advises it.
The last writes no longer wait for a fault's skip of the time; one that the skip leaves *unknown* is made once more.

The batches are listed in [simulator.md](../simulator.md#large-batches-after-the-fixes).

## A queue that stands is no overload

In seeds 6010616, 6048375, 6048987 and 8001635, a healthy cluster refused one of the last calls within 100 ms, of a timeout of 10 s. At most sixteen calls were open,
and each began when another ended. The home marked its replies, so the lane was narrow, and the others queued for 20 to 150 ms. After three seconds that was
[overload](../replaced/overload.md). Each refusal then started the next call at once, so the refusals sustained themselves: in 6048987 they had begun among the faults, and cost 240 of the last reads.

| Option, judged by argument | |
|---|---|
| Refuse nobody in a queue of under some number of calls | That is a count of callers, and would fit this test |
| Measure the allowed wait in round trips | In a true overload, calls would wait sixteen round trips instead of 20 ms, in every lane |
| **Begin refusing only once a call has waited for a second** | Chosen. A queue that arrivals outrun gets there, and one that stands does not. Nothing changes once the refusals have begun |

The price is that a mild overload is refused later: at a tenth above capacity, after about eleven seconds rather than three. Until then no call waits over a second.
`AFewCallers.AreRefusedNothing...` has 1,164 calls refused without the rule.

## Copies that could not end

Seed 6018496 showed a group without a leader, and 6028463 a move that never ended. Both looked like faults of recovery or of membership, and neither was. Each waited for a
copy, and the simulated store abandons a copy by a chance of up to 0.3% for each chunk, as if the disk had no room. That fault went on after the others had stopped.
In 6018496 the copy had 1,554 nodes, each larger than a chunk, so that at such a chance one attempt in a hundred would end.

Here the test was wrong. A real reader uses the disk only to save nodes that a later checkpoint replaces, and a group with no leader writes none.

| Option | |
|---|---|
| Resume an abandoned copy if the checkpoint is the same | Code for a case that no real store has. When a real one fails, the checkpoint is gone |
| Send only the nodes that differ from an abandoned copy's | It would help on a disk that stays nearly full, but is a new protocol. Not built |
| Stop the fault with the others | Then no run would have to heal through it |
| **After the faults, abandon only copies whose store has changed** | Chosen. Among the faults every copy is abandoned as before, and the random draws are the same |

## An outage that waited for the rate limit

In seed 8208098 two groups had one voter with the log, and two that needed copies. Their leader was also sending to other groups and to a new member, and all its copies shared one
low rate limit equally. None of those two groups' copies had ended after two minutes, and both groups refused every call meanwhile.

The limit is there so that repairs do not delay calls, and here it delayed nothing else. So a copy without which its group cannot commit now skips it, as the entries that travel with a copy
already do. It still waits for its window and for the link's backlog. Sending copies one after another was the other option. It would end some early, but not
these in particular, and one that stood still for 30 s would have its receiver [replaced](../stalled-members.md). (`SnapshotTest.NorToOneWithoutWhich...`)

At first it skipped the limit at once. But a sender that does not lead sees only that nobody does, so a routine copy raced through every hand-over, as
`StalledMember.IsNotOneThatReceivesALongCopyFromAFormerLeader` showed. The need must now have lasted for 2 s.

## The simulated operator

[An outside check](outside-check-2.md) judged two of its rules less strict than the test had been.

**It restarted any server that stayed superseded.** Now a process must really have run at that address on another disk, no second machine may be running there, and `status` must advise
the restart. So a server that is superseded by the floor of generations alone gets no help. Seed 7002773 then failed, because `status` left the advice out for a group
that was still starting, and that is fixed. Its wait is the one that [twins.md](../twins.md#limits) lists, where only a demoted member heard of a start. To end that unaided, a replica would have to
know that the later process never counted, which needs a third round in every recovery. That was not built.

**It excused a group that promoted a lost member,** by a late acknowledgement, however late. Now the member must be seen to vote again within 5 s of its loss.

## The last writes after a skip

The last writes [waited](../simulator.md#large-batches-after-the-fixes) while skips of the time were outdating their IDs. The sum was right, but the wait excused too much. It applied in 12 of 1,200 seeds, all of which
pass without it, and in those no write was tested while its ID was being outdated: a refusal or a hang there would have gone unseen. Now the writes begin when they did before that change.
Only one that began in that window and ended *unknown* is excused, and it must succeed when it is made again.

## What is left

- **A voter whose disk hangs still holds up another's restart,** because its answer waits for a sync. Demoting it [was refused](../demotion.md#limits), and would not help a group that is idle.
  With three voters, one of the two answers could go unsynced, since that member would learn the fence again from the other when it restarts. But the fence would then rest on one disk, so the model should check it first.
- **A seed can still draw a rate limit that is too low for its data.** At the least rate, two minutes carry under 4 MB. No seed of the last batch failed so, but 8208098 takes 93 simulated seconds.

## An outside check of these changes

Somebody who wrote none of them read each change, and judged it as follows. Only the last had left something untested.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| Abandoned copies | Yes. A real reader creates its scratch file only when a checkpoint replaces a node that it has yet to send | Yes. Nothing changes among the faults, and after them a receiver, or a reader whose store has changed, still fails |
| The operator | It was too lenient | Stricter: every condition for help was kept, and more were added. "Another disk" is a little wider than it sounds, since any server that was ever the casualty counts, also for rot |
| The last writes | It was too lenient | Stricter for refusals and hangs. Only *unknown* is excused, once, where the promise allows it |
| The tutorial's kill, now under the Python client | No, its client changed | The same commands must print the same. But no test was left in which the *first* command through a gateway after a kill must succeed. `test_the_first_command_after_a_kill_succeeds` now does that for each server |

The three fixes to the system change only when a call is refused, how fast a copy goes, and what `status` prints, so none can lose data or change an answer.
