# V1: a watcher that calls every 6 s was never shown a change

**Decided.** A call of `watch` ends empty only when every leg has been read to its end, by a request that was made since the call began.
The first answer after a resume also waits for every leg, unless it already holds 1 MiB.
So a call with no wait costs a poll, and a resume up to one more round trip.
The command prints the changes that are already there before its first token.

## How it showed

A tester of the client libraries slept for 6 s between batches, or made each call from a new client. Every call returned at once, in force and empty.

## The cause

A resumed watch first checks its cursors, with requests that ask for no changes. It answered as soon as that was done. What it read next was kept for only 5 s, in that client.

## The fix

`ChangeReader` numbers its requests, and each leg notes the last that reached its end. `Watch::is_due` has the rule.
Three more faults of the kind went with it. A call with `wait=0` was always one call late. A group that did not answer counted as unchanged until its timeout. An expired token was first answered with a fresh one.
Waiting only for the *first* change would have let one busy group hide another's changes from a caller that always resumes.

## Tests

`WatchClaims`: `EachCallOfANewProcessShowsEveryGroupsChanges`, `ACallThatDoesNotWaitStillLooks` and `NothingIsSaidOfAGroupThatDoesNotAnswer`; and `test_each_call_may_come_from_a_new_client`.
`test_a_token_resumes_exactly` had demanded the empty first batch, and the older stories had allowed it. They now forbid it.

## A gap: the reads of a call that was given up

A tester of this fix cancelled a step, wrote a key and paused every server. The next step gave an empty batch. Requests were counted from the first call since the last answer, so those of a cancelled or refused call spoke for the next.
Now each call counts from its own start. A caller whose every call is cut off before a round trip still gets changes, but no empty batch. The test is `test_a_cancelled_steps_reads_do_not_make_a_later_batch_empty`.
