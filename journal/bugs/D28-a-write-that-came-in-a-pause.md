# D28: after a pause, a gateway ran a given-up write behind the sale that came seconds later

**Status: fixed.** A write that is read late is dated by when it reached the kernel, and one that waits for the budget of rows keeps its place.
The refusals below, with their tests and `SegmentCount`, were taken out again, since they refused live clients. [Catching up](../rounds-on-a-hot-key.md) replaced them.
One came back, for what the catching up misses: a write is refused if a call that came 0.1 s after its connection's *last* input has gone first. Calls that gather in a pause are sorted by that date, so they never meet it. `AWriteThatIsReadOnlyAfterAFarLaterOneHasRunDoesNotUndoIt` and `NorDoesOneThatTakesItsPlaceOnlyThen` have it.

**Found by** a tester who checked a record of requests. A `SET` reached a paused gateway. Its client was cut off, gave up, and sold the key on a new connection. When the gateway woke, the old write replaced the sale, in 30 of 30 rounds. 0.8.0 did the same.

**Cause.** The old write followed a silence, so it was held for 5 ms in case a close was behind it. It had no place meanwhile. The sale's connection was new, so the sale was not held, and went first.

**Fix.** The kernel tells when a connection's last input came. A held write that is a tenth of a second old by that takes its place at once, and [D26](D26-a-hot-key-queued-for-good.md)'s rule compares those arrivals. Making every held write block its key would have put a hot key in single file again.

**The first fix was half of one.** Its tester had the sale read first, by sending the old write on a new connection. So each use of a key now notes when its call came, and a write that is read late is refused if a call that came a tenth of a second after it has gone first. Refusing for any earlier use would have failed most writes to a hot key after each pause. `AWriteThatIsReadLateIsRefusedIfAFarLaterCallHasGoneFirst` has that rule, and that tester's script passes in all five orders.

**A third form.** The next tester found two ways round the dating: a pause that ends within 0.2 s of the last reply, and a write that waits for the budget after a reply. Each was a special case of `Presence::date_call`, so both cases are gone. A call is now dated by the later of its connection's last reply and its last input. And the calls of one turn are judged in that order, so that fewer must be refused.

A third tester found that a long `DEL`'s places were still dated by when they were taken. They now get the same date, and the same refusal (`AndOneThatTakesItsPlaceLate`).

**A fourth form.** The kernel dates only a connection's last input. So if a client sent one more command in the pause, just before it gave up, its old write looked new. That tester showed it in 20 of 20 rounds. One date had stood for two bounds, and a call now has both (`CallDate`): a write's age counts from the earliest that it can have come, to the latest that the other call can have. The earliest is the last poll that showed nothing, unless the input was a single command. Late calls still go in the order of their last input, since a client gives up only after that. So one that was still sending after the other call came is not refused for it. New connections are now read in the same turn as the old ones.

**The same without a pause.** A later command also hid the age of a `DEL` that waited for the budget, in 7 of 8 rounds. Such a `DEL` now takes its places while it waits. A call that waits for one of them may hold the budget itself, so the `DEL` then starts regardless. That also ends the refusals of live clients' `DEL`s beside floods of `MGET`: none in 484 commands, where there had been 59 in 464.

| Considered | Why not |
|---|---|
| Keep the earlier bound while a `DEL` waits for the budget | It would refuse more live clients, with no fault |
| Let it go one key at a time | The calls that wait for it can hold the whole budget, and would time out |
| Let every short `DEL` past the budget | Some hundreds of connections could starve every `MGET` |
| Date calls as they are added | The reply of the same turn has not been noted by then, so a write behind a slow command would look late |

**Those two fixes caused three regressions,** which a tester of the gateway found.

- After a pause of 0.15 s, 599 of 600 live pipelines to one key were refused, and as many to keys of their own beside scans. Each pipeline looked as old as the pause, and any call of the 10 ms before it seemed to have overtaken it. Now the gateway compares the kernel's count of segments with its own count of reads (`SegmentCount`), and a pipeline that came in one segment has that segment's date. This had been rejected for taking a system call for every read, but it is needed only after a pause or a silence. Other pipelines' writes go before the calls of their turn that they would be refused for. None of the 600 is refused now.
- `DEL a a b` was overtaken by its own first call. A connection's own calls no longer count.
- `DEL`s that started past the budget kept it spent, and an `MGET` of other keys waited 20 s. Their rows no longer count, and the longest wait under that load is 0.7 s.

**Cost.** A live client's write can be `REFUSED` if others use its key while it waits a tenth of a second for a paused gateway: up to a tenth of the calls on a hot key at one that was paused for 0.3 s each second. That is for single commands, and pipelines of one segment. **Pipelines that gather in several segments fare far worse:** of 600 that came to one key at the end of a pause of 0.15 s, 598 were refused, and 28 if each had its own key beside scans. Of 100 that were spread over a pause of 1.5 s, one was refused, but they ran in single file and a read of the key took 3.8 s. The gateway cannot tell them from a given-up write and its sale, and a lost sale is worse. A read after a silence takes two more system calls. A gateway that has connections wakes 50 times a second, so that it can tell a pause from a sleep. `DEL`s that others wait for can exceed the budget, and are then missing from `rows_in_flight`, though they hold only their keys.

**Tests.** `SequencerTest.AWriteThatCameInAPauseGoesBeforeThoseThatCameFarLater` and `AWriteThatIsReadAfterALaterOneKeepsItsOrder`. The tester's script passes, with pauses of 0.4 and 2.2 s. `test_a_later_command_does_not_hide_that_a_write_came_early_in_a_pause` and `test_nor_does_a_del_that_waits_behind_others_rows` fail without the last two fixes. `AndOneThatCameInAPauseWithALaterCommandBehindIt` is no longer expected to fail.

These fail without the mends of the regressions: `test_a_brief_pause_refuses_no_pipeline_that_came_in_one_piece`, `NorForOneThatCameJustBeforeAndIsReadInTheSameTurn`, `NorForItsOwnCommandsOtherCalls` and `AWriteKeepsItsPlacesWhileItWaitsForTheBudgetAndStartsOnceOneIsAwaited`.
