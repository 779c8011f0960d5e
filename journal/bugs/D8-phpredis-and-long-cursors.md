# D8: phpredis was said to lose keys of a scan with long cursors

**Status: not a bug any more.** It throws, and loses nothing in silence.

A reader of the journal found both halves in older entries.

- [scan-cursors](../scan-cursors.md) says that phpredis loses keys with `--long-cursors`. It sends back a damaged cursor, and used to take the error for the end. Since a failed scan closes the connection, it throws. That was tried with keys of 1 to 8 bytes, and `test_phpredis_notices_that_a_scan_failed_and_keeps_its_place[long-cursors]` has longer ones.
- A `multi()` of reads in a pipeline gave an empty list. [D4](D4-predis-loses-its-place.md)'s fix ended that, and `test_php_throws_at_a_transaction_of_reads_in_a_pipeline` guards it.
