# Groups keep anchors during the upgrade from 0.4.0

**Decision.** Below feature level 4, a group logs its anchors inside `ClockLeads`, an entry that release 0.4.0 stores whole, unknown fields included.
So the same rules of time hold at every level, and three special cases are gone. No reboot, pause or repair under a new home ends a hold early.
An older program may lead next, and takes every offset as zero. So no offset is above zero, holds are dated no earlier than its time, and a `Leap` catches up with that.
A clock that carries on from a note of 0.4.0 keeps the ID zero, and so a group's first anchors can tell who has rebooted.
The price is that holds can wait or last longer while clocks are far apart. The code is `home/older_homes.h`.

## The problem

With no anchors, every vote was a bare steady clock, and a reboot sets that from the wall clock. Two members are paused for 5 s in turn, a hold is taken, and one of them reboots with a *right* clock: the median jumps by 5 s.
A repair did the same with no reboot of any member, by bringing in other clocks. Three stories of reboots in a jump, which 0.4.0 passed, had become a known issue.

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| A rebooted server sets its steady clock from its peers', as 0.4.0 did | One clock must then suit all its groups. It cannot be set beside a silent member, and does nothing for repairs |
| Log only the clocks' IDs, keep offsets at zero, and shift the holds whenever a new clock is let in | Beside a silent member, the shift that is safe is the new clock's whole error, and the time would then stand still for as long |
| End no hold until the upgrade is finished | An upgrade may be held back for days |
| Carry the anchors in an old entry | Chosen |

It removed the limit on which votes date a hold, the wait for every member while clocks are far apart, and the handing of a group to an older home after a jump.
A jump that 0.4.0 has followed now counts as a reboot of that member.

## What went wrong

The first version relabelled by the lead of *all* bare clocks that the home heard. A rebooted member that had no vote yet kept that lead alive, and each relabelling cancelled the round that would have anchored it.
The time ran away by 5 s an entry, and most seeds of `InAnUpgrade/ClockStorm` stopped selling. It now goes by the clocks that have votes.

## What cannot be ended

**An older home.** It stamps by its own code, and a follower can refuse a stamp only by stopping the group. All that a new member controls is its own clock.
So after a reboot it tells 0.4.0 that it is still starting, until it has heard every fellow member and is within a second of them. That is what 0.4.0 allows a step of its own clock. Release 0.5.0 has no such flag.

**Two reboots before the first anchors.** Nothing then says what the clocks were. Counting that as an outage would be safe, but 0.4.0 does not log the time of an idle group, and has logged nothing that lets synchronised clocks vouch.
Every upgrade with all machines off, and every old directory, would get back holds that had ended long ago. So those clocks were believed, as 0.4.0 would have believed them, [until 0.8.0](bugs/T7-holds-in-an-upgrade-and-after-a-load.md).

## Tests

`TimeInAnUpgrade.*` and `TimeInAnUpgradeOfMany.*` have the three old stories again, with their assertions against an early end, and the two schedules above. The 80 storms below level 4 now have reboots.
`test_one_reboot_into_the_new_program_ends_no_hold` runs beside the real 0.4.0, and reboots the home or a follower. Its first version passed without the fix: with all three members up, 0.4.0 logs the lead of the right clock, and so protects the hold itself. That member is now away.

Two stories allowed more lateness than they had, until [that was mended](bugs/late-holds-with-right-clocks.md). `NorDoesAMachineThatWasPausedDuringAReboot` allows the 15 s that only one clock measured, as level 4 does: ending on time there was the bug.
`AndRebootsInTurnAfterACorrection` allows 2 s, since a clock that is an hour behind cannot be lifted, and so the last reboot is an outage.
