# F23: writes were confirmed into a log that had been emptied or renamed

**Status: fixed.** After each batch, every segment's name must lead to the same file, and that must be no shorter ([F22](F22-a-log-was-lost-while-it-was-put-back.md)).
After a cut, nothing counts as durable until every group's records have been written again from memory, and the release of the old ones is on the disk (`store/log.h`).

**Found by** a tester of the record of requests, who did to the log what `logrotate` does.

**Cause.** The check asked only whether a file had any name left.

**Tests.** `test_no_write_is_lost_with_a_log_that_is[emptied]` and `[rotated]`.
