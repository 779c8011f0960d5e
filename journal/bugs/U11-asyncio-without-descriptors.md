# U11: without descriptors, asyncio raised `OSError`

**Decision.** A loop's first call gets both its descriptors before it adds any reader, and raises `Refused` if it cannot.

A tester of the client libraries found it, at `ulimit -n`. `Completions` let the error out, and if only the second descriptor was missing, the first stayed among the loop's readers.

The test is `test_asyncio_refuses_calls_until_there_are_descriptors`.
