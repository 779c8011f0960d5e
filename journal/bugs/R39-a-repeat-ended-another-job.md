# R39: a repeat ended half of another restore

Only a new job takes keys from another. A repeat is refused while another job is open on any of its keys.

- **Found by** a tester of the fixes to restores and rescues.
- **How it showed.** A whole restore stopped, one event was restored, and a `--replace` of that event stopped too. The whole one's repeat exited with 0 and dropped the replacement, so a backup replaced its file.
- **Cause.** `judge_repeat` had two ways to resume, and R30's fix let one of them pass over other jobs.
- **Fix.** It has one, behind that check. The refusal names the other job, and the repeat runs once that has ended.
- **Cost.** A repeat with `--only-absent` is refused too beside a part of the same instant. It used to take that over, and so lose track of its stored spans.
- **Tests.** `RestoreJobs.ARepeatTakesNoKeyFromAnotherOpenJob`.
