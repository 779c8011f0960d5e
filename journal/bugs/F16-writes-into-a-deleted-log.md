# F16: writes were confirmed into log files that had been deleted

**Status: fixed.** A server holds its segments open (`store/kept_files.h`). After each write to the log, and before that is acknowledged, it copies back any that has lost its name.

**Found by** a tester of the operator's tools, who ran a job that tidies folders named `log` on every server. Later writes were confirmed, and were gone after a restart.

**Cause.** A write to an open file succeeds after its deletion.

**Why not exit.** That would destroy the open files, which may be the last copy of the earlier writes.

**Cost.** A descriptor for each segment, and one `fstat` for each, plus one, in every batch. That is on the path of a commit, and was not measured.

**What is left.** A server that is killed before its next write loses the deleted files, as if they had been deleted while it was down. [F22](F22-a-log-was-lost-while-it-was-put-back.md) covers renamed and emptied files, and node stores.

**Test.** `test_no_write_is_confirmed_into_a_log_that_was_deleted`.
