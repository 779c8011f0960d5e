# After two bad disks during a move, a group stopped and `rescue` found nothing to rescue

**Decision.** `rescue` no longer relies on a list of causes. It also offers any group whose members are all up, have no majority, and have each had no leader for 30 s.
The case that was seen is recognised at once as well: the best log that was left still named a member as leaving, and that member had since deleted its replica.

## How it showed

Seed 81000058 of `two-bad-disks`, one of 800. A replica of group 1 had just moved, and the former member had deleted its copy. In that instant the newcomer's node store was damaged, and a second member lost its disk.
Two minutes after the last fault all three members were still "catching up", `status` advised checking the network, and `rescue` answered that no group had lost its majority.

## Cause

The third member had been cut off, and its log ended at the entry that made the former member a *leaver*. A recovering replica must hear from a leaver, and a server without a replica answers nothing.
`status` knew that wait for a former *voter*, and called it a possible loss. A leaver is not among the voters, so it was missed. The wait itself is right: the entry that ended the removal was committed on the two disks that were lost.

## Options

| Option | Verdict |
|---|---|
| Add the leaver to the causes that `status` knows | Done, since it gives the right advice without a wait. By itself it would leave the next unforeseen cause with no remedy |
| Offer any group after 30 s | Done. Each replica reports for how long it has had no leader, since outages are timed only for groups that hold keys. With all members up the best log is among them, so a needless rescue costs redundancy for a while, and no write |
| The same for a group that has a majority of recovered voters | Not done. Only the network keeps it from electing, and a rescue does not mend that |

## Tests

The seed was pinned as an expected failure, which any change of timing would have hidden. `StalledGroup.ThatWaitsForAMemberWhichHasLeftIsRescued` builds its state on purpose, and `IsOfferedAfterHalfAMinuteWhateverTheCause` drops the members' answers.
