# U15: a forbidden write in an outage blocked its client's own keys

**Decision.** A cancellation that the client's prefixes forbid counts as done, since no attempt at its write can be allowed either.

A tester of the core found it. A holder of a prefix made an `atomic` whose first key was not its own, while the servers were paused, so it ended as unknown.
Every server then refused its cancellation, which was repeated for ever, and calls on the write's other keys waited for it.
The same befell a `take` that began inside the prefix and ended beyond it, since following that repeats it.

Counting any bad input as done was rejected. A server that cannot read a cancellation proves nothing about the write.

The test is `test_a_forbidden_write_that_ends_as_unknown_holds_up_nothing`.
