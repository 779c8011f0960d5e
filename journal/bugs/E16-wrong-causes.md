# E16: `status` and refusals named a wrong cause, or none

**Decision.** Each case in the first table now names its cause. None cost anything. They were found by the outside check, by testers of purchases and of members, and by developers in reviews.
[A gateway's certificate](E16-a-certificate-only-for-servers.md) was mended earlier.

| What showed | Cause and fix | Test |
|---|---|---|
| With two hung disks, refused reads were `unexplained`, with advice to look for an overload | A stalled log was taken to stop only writes, but a read of an ended hold needs an entry too. A call that times out now takes its group's stall as its cause | `Outage.OfReadsThatWaitForAStalledLog…` |
| A pinned key whose resolution could not be logged was blamed on another group | The same | `AtomicStory.APinnedKeyThatWaitsForTheLogSaysSo` |
| A log that had run out of room was not blamed on that | The words for a stalled log now name the full disks | The last check of `HoldsOnFullDisks.KnownIssue…` |
| A drain or a change of `replicas` that had not been accepted said that it was under way | The planner now says why it waits | `OneToSpare.ADrainThatIsNotAcceptedInTime…` |
| `status` said nothing of a drain that could not end | A note | `OneToSpare.ADiskThatHangsDuringADrain…` |
| Nor that the numbers for groups had run out | A note | `Status.SaysWhenTheNumbersForGroupsHaveRunOut` |
| Every `fork()` waited 2 s while a name server was dead | The 2 s now count from the start of the latest lookup | `ForkGate.OnlyTheFirstForkWaits…` |

These were listed with them, and were left as they are, by reading:

| | Why |
|---|---|
| With a timeout of 0.4 s, `status` can say not serving during a fail-over | That is true of the moment, and its note says that an election should end within seconds. `ChangeOfLeader.ThatNeverEndsIsReportedInTime` requires it |
| A group keeps 60 bytes for each group that it has exchanged keys with | That record is what stops a late offer from being adopted twice |
| The gateway's `[a-\x90]` differs from Redis's on x86 | Redis compares signed bytes there. Keys are ordered by unsigned ones |
