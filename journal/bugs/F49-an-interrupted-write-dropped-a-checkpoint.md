# F49: an interrupted write of a meta page dropped a checkpoint

**Status: fixed.** It came with the fix for [F41](F41-a-failed-meta-page-spoilt-its-store.md), and no release has it.

**Found by** a tester of rescues, who made that write fail once with `EINTR` on every server, as FUSE or CIFS may. After a kill, group 1 had lost its keys.

**Cause.** LMDB repeats an interrupted write. `GentleSync` took that for the undoing of a failed one, and wrote the former bytes. The commit reported success, and the log was cut.

**Fix.** The wrapper repeats the write itself, so LMDB never sees `EINTR`.

**Test.** `FatalFailure.IsNoneIfAWriteIsOnlyInterrupted`.
