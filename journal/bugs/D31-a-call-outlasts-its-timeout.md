# D31: a call that waited for a long DEL outlasted its timeout

**Status: fixed.** A call that waits for another's write is refused at its own timeout.

**Found by** a tester of [D27](D27-a-write-that-began-late.md)'s fix, which caused it. With `--timeout 2` and a round trip of 100 ms, a `GET` of the last key of a very long `DEL` was refused only when the `DEL` had reached that key. With the default timeout it was answered.

**Cause.** A waiting call's timeout was looked at only when the write that it waited for ended. That used to be within one timeout.

**Fix.** The sequencer keeps the earliest timeout of the calls that wait, and refuses those that are overdue (`refuse_overdue`).

**Cost.** Each search looks at every write, so they are 50 ms apart at least, and a refusal may be that late.

**Test.** `SequencerTest.ACallThatWaitsForALongDelIsRefusedAtItsTimeout` was expected to fail. It calls `refuse_overdue` itself. No test covers the gateway's call of it, but a tester saw a real gateway refuse after 2.0 s.
