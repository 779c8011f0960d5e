# E8: voters whose disks hung kept their votes

**Decision.** In a group of over three voters, one that answers but stores nothing for 2 s is demoted, and is not promoted until it stores again.
The leader sees that from the committed entries that the voter does not acknowledge.
A group without writes could not, so a server whose log has hung also says so in the replies of all its groups.
One of three voters keeps its vote: the quorum is two either way, and it is of use again as soon as its disk recovers.
The demotion is the usual change in two entries, after a trial entry. Writes are then on two disks, as beside two dead members.

## How it showed

A tester under load hung the disks of a zone with two of five servers, and killed a third server 45 s later. Many groups stopped, where they survive the zone's death.

## Cause

A follower answers heartbeats without its disk, and only silence led to a demotion.

## Tests

`FiveVoters.SurviveADeathFiveSecondsAfterTwoDisksHung` and `FailedOfFive.EveryGroupSurvivesADeathAfterAZonesDisksHaveHung` fail without the fix. `FiveVoters.KeepTheVoteOfADiskThatIsOnlySlow` guards the other side. The tester's script passes.

## Limit

A disk that nothing writes to is not known to hang, as [the manual](../../docs/failures.md) says.
