# Every restore is a recorded, fenced job

Group 0 keeps one record of restores, each with its range, instant, fence and phase.
Every run raises a fence on its own keys, and a standby's keys refuse all other writes.
One pure function decides, in [`backup/restore_jobs.h`](../src/backup/restore_jobs.h), and [a model](../tools/model/restores.h) runs it with the groups' real fences.
This needs feature level 7. Below that the command goes by the same decisions, but only a standby is recorded or fenced.
It replaces guesses from flags, fences, lists and rows, which were behind R1 to R3, R5 to R8, R15 and R18.

## What it costs

- A restore needs group 0, and three commits there. Its erasures carry a fence, so they no longer share log entries.
- A feeder visits each branch of its range once for each instant, to bar that instant's dates.
- An ordinary write tests two empty lists. While a job is open in its group, it also lists its keys.
- A PREPARE of a write with a caller's ID is about eight bytes longer, and every PREPARE is parsed once more.
- A backup asks group 0 for the record twice, and a follower once for each instant.

None of these was measured.

## Designs that were left

- **Keeping the fences of ended jobs in the groups.** That list has no bound. Released keys now leave it, and one number for each group refuses late raises. A job on other keys may meet that number, and then takes a higher fence.
- **Noting clients' deletes during a job,** to skip those keys. A refill beside live traffic would overflow any bound. Loads note the spans that they store instead, and each names the next row's key so that spans join.
- **Keeping a standby's used dates in its record,** to be barred at the takeover. This was built, and was cheaper. But a rescue ends a standby with no takeover, and a retry then ran twice.
- **Refusing every restore that overlaps an open job.** One whose backup is lost could then never be ended without `--replace`. A restore into an emptied range, and `--only-absent` with `--at` or of a plain scan, supersede it.

## What the model and the tests found

- A `--replace` that was paused before its claim undid sales after a rescue had lost the record. A process now stops if the era has changed since it started.
- With a rule dropped, the model finds R1 (`kEndedJobsAreForgotten`, `kRescueIsIgnored`), R2, R5 (`kOnlyStandbysAreFenced`) and R15.
- The walker turned a PREPARE's refusal into "unavailable", so a barred retry waited out its timeout. Only the test on real processes showed that.

The simulator does not run restores. The model has one range, so jobs on parts of a range are covered only by tests.
