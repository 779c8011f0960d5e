# R36: a standby of 0.7.0 took a sale as its takeover began

The gate of [R2](R2-a-standby-took-a-sale.md) stays shut until the job that took the standby on releases its keys.

- **Found by** a tester of the fixes to restores and rescues.
- **How it showed.** A buyer repeated a refused sale while this release's takeover or feeder started. It was confirmed, and then overwritten.
- **Cause.** Group 0 told the gate only of a standby with no ID, and the claim gave it one. By reading, the first bar also opened the gate for the whole group, though it listed one branch.
- **Fix.** Group 0 answers with any exclusive job, and only a release ends an old feeder's fence.
- **Cost.** A standby that 0.7.0 has ever fed pays R2's questions to group 0 until its takeover.
- **Tests.** `MarkStory.AnOldFeedersStandbyRefusesWritesOnceANewProcessHasClaimedIt`, `FencedJob.EndsAnOldFeedersStandbyOnlyWithItsOwnRelease`.
