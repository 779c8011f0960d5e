# R31: a restore that had lost some keys went on with the others

A process also raises a fence on what is left of the jobs that it has cut. Using its own caused [R37](R37-stored-spans-changed-their-job.md) and [R43](R43-a-repeat-skipped-rows-that-nobody-stored.md).
R29 to R31 share one rule, which is in `backup/restore_jobs.h`: a job that takes keys from another leaves that one as safe as it was.

- **Found by** a tester of backups.
- **How it showed.** A suspended `--replace` woke after a narrower one, overwrote a later sale of another event, and said that it had been superseded.
- **Cause.** The record took the whole job from its process, but the groups were fenced only on the later run's keys.
- **Fix.** As above, under the old job's ID, so that its stored spans stay.
- **Cost.** The narrower restore needs the groups of the wider one.
- **Test.** `test_a_restore_that_loses_some_keys_writes_to_none`.
