# F61: a job that deletes old files stopped all writes

**Status: fixed.** The fix for F45 had caused it, and it was in no release.

**Found by** a tester of files, with `find DIR -type f -mmin +N -delete` on every server. No write was confirmed until each was restarted. `find -empty -delete`, and a later deletion of the log, did the same.

**Cause.** The lock and the identity are hardly ever written, and the lock was empty. Together they are two parts, and so look like the start of `mv DIR/*`.

**Fix.** A running server renews the times of the files that it needs (`store/fresh_files.h`), and the lock has a length of one byte. Such jobs then take nothing that counts.

A tester of this fix had such a job take the folders `log` and `nodes`, or a link to one. Their times are now renewed too.

**Rejected.** Not to count the lock, or to forget a loss after a while, would bring F45 back: a move takes the same two files, and may then copy for any length of time.

**Cost.** One more thread, which lists three folders every 2 s and touches files that have been idle as long. A file's time no longer tells when it was last written, so a tool that copies by time copies more. On a frozen disk that thread waits for the thaw, so even an idle server cannot be killed until then. A job that deletes two parts by name, or by age while the server is paused for that long, still makes a restart necessary.

**Test.** `test_a_job_that_deletes_old_or_empty_files_stops_no_sale`.
