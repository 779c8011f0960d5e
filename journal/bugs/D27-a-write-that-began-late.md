# D27: a write that began late, with no reply in between, undid a sale

**Status: fixed.** A write that begins later than it came either follows a reply, or has kept its place among the calls for its key.

**Found by** a tester who checked a record of requests. A client sent a `DEL` of 12,000 keys, was cut off, gave up, and sold the last key on a new connection. The `DEL`'s last wave erased the sale, in 10 of 10 rounds. So did a chain of writes behind a slow read, with `RT.OVERLAP all`. 0.8.0 did the same.

**Cause.** [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md) takes "every reply has been acknowledged" as evidence that a client is there. With no reply sent, that is true and shows nothing. And the sequencer knew nothing of a call until its wave began, so the sale did not wait.

**Fix.** A job of several waves takes a place for each of its writes as it starts, all with consecutive numbers, so that two such jobs cannot wait for each other. It gives up the rest if it ends early. With `RT.OVERLAP all`, a write that has waited starts only as a reply leaves.

| Considered | Why not |
|---|---|
| Refuse a late write whose key has been used | Any reader would fail a long `DEL` |
| Hold it until there is evidence | A `DEL` has no reply until it has ended |

**A regression, mended.** At first every place held all later calls back. A tester of the fix found that `DEL`s which shared keys then ran in single file, stalled, and were refused, and that one which named a key 1,500 times timed out. A place now counts like any waiting write: it holds back what comes a tenth of a second later. And a stall is no reason to refuse a write that others wait for. `WritesThatTookTheirPlacesTogetherStartTogether` and `AWriteThatTookItsPlaceIsNotRefusedForTheCallsThatWaitForIt` have those rules.

**A sibling.** That tester also had a `DEL` of two keys wait for the budget of rows, which a sale of one key passes. [D28](D28-a-write-that-came-in-a-pause.md)'s refusal now covers that wait (`SoIsOneThatWasReadAtOnceButHadToWaitForTheBudget`). The tester's script gives up after 30 ms, and still fails: that is within [D25](D25-a-running-write-overtakes-a-sale.md)'s tenth of a second. With 120 ms it passes.

**Tests.** `test_the_end_of_a_long_del_does_not_follow_a_later_sale` fails without the fix. `ConversationTest.AWriteThatHasWaitedStartsOnlyAsAReplyLeaves` has the second rule. `WithAllOverlappingOnlyASharedKeyHoldsACommandBack` asserted the very start that was wrong, and was rewritten. The tester's three scripts pass.

**Cost.** A command waits for a running `DEL` that has yet to reach its key. With `RT.OVERLAP all`, the second write to a key also waits for the oldest command's reply.
