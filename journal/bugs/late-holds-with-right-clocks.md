# Holds that were late though every clock was right

**Decision.** What an anchor loses is charged once, to the holds that exist then, and never to later ones. In an upgrade the time catches up with the bare clocks at once, and a vote gets its round trip back once most clocks are synchronised.
Of two votes that differ, the later now counts if synchronised clocks vouch for it, by the rule of an outage.
An offset above zero is allowed in an upgrade too, for as long as no older program can have led.
A moved hold keeps its `expires_at` unless it has under a second left; that was a minute.
Three stories that had been loosened have their old limits again, and no limit had to yield to "never early".

## The problem

[The outside check](../measurements/outside-check-of-0.6.0.md) saw five writes meet holds 7 to 20 ms after their ends, in an upgrade from 0.4.0. That release never says that its clock is synchronised, so a member that reboots or joins beside it is anchored a round trip behind.
Its record was not kept, so which of these it met is not known. Each turned that loss into lateness of *every later* hold:

| Way | Now |
|---|---|
| Two such members put the time behind the bare clocks. Holds were dated by those, and the time caught up only beyond 100 ms, since a smaller lag was hidden by the packets' delays | The lag is read from the offsets, which are exact, and relabelled away at once |
| With one such member, a delayed packet made it the median. Its lag was then added to a vote that had none | No date goes beyond the latest bare clock |
| The logged lead of synchronised clocks could be 20 ms too small for ever, and each hold gained the difference, on top of the latest vote | It follows any rise, and until then each vote gains only its own lag |
| A loss of under 20 ms outlived the upgrade, and the next reboot spread it to the group | `make_up_round_trips` |

`SlowRebootsInAnUpgrade.*` and `DoubtfulTime.ABriefPauseOfAllLengthensNoLaterHold` allow the outside check's 1 ms. All seven cases fail on 2ac5234.

**The dates are still safe.** A majority has spoken since the call began. An older home stamps what most bare clocks have reached, and one of those is in that majority, so the latest bare clock is late enough.
Most members are synchronised and lag by no more than the median. One of those has spoken too, and its vote with its own lag is its wall clock less the logged lead, which is all that an outage can make the time.

**An option that failed on paper** was to leave the lag, and have writes wait it out. That hides it within a group, but each move turns it into a later end, and it must be remembered after the upgrade.

**What remains.** A hold that *exists* while a second member of its group reboots beside release 0.4.0, or that moves to or from a group with mostly such members, gains a round trip. The promise allows that without synchronised clocks, and it cannot be spared.
Take the same run with the old clocks behind by less than a round trip, and the packets' delays changed to match. No server can tell the two runs apart, so an end that is on time in the first is early in the second.

## The three loosened stories

**`NorDoesAMachineThatWasPausedDuringAReboot`** allowed 15 s more. One member is down and another is paused, so only the third measures the time. Its later vote was set back to the earlier.
Yet had *both* rebooted, the synchronised wall clocks would have vouched for all of it. So they now vouch for the later vote: it counts as far as most wall clocks, less their logged lead, have reached it.
Every hold is dated no earlier than that, so this is as safe as an outage, and a monotonic clock must agree besides. A step of the wall clocks alone still ends nothing.
The price is that kernels which falsely claim to be synchronised can now cost a hold at such a pause too. `FindLateHold.CountsTheClockOfAReplacementButNotThatOfAClient` needs a late hold to test the checker with, and so now runs with no time daemon.

**`AndRebootsInTurnAfterACorrection`** allowed 2 s more. Catching up with two clocks that were an hour ahead left the third an hour behind, since no offset could be above zero. The next reboot then passed for an outage.
That rule guards against holds that an older home has dated. None can have in the term that logs the anchors, nor in the next if a newer program leads that. So the entry carries both forms, and every other term goes by the lowered ones, which is always safe.
An election that takes two terms therefore still costs such a group up to 2 s.

**`KeepsItsExpiryTimeBetweenGroupsThatAgree`** allowed 10 ms with no time daemon. [The debt](../holds-gain-every-doubt.md) that spares distant ends now covers all but the last second, in which a stamp that is already in the log might reach them.
That exposed a debt being counted twice when a hold moved while it was due: 18 ms for a doubt of 4.

## An early end that this exposed

With `ROAMTREE_STORY_SEED=3`, one of 320 storms in an upgrade sold a seat at least 0.5 ms early. I first blamed rounding. In fact the anchors had moved by 8 ms, and the holds by nothing.
A `Leap` names two times, and holds move by the part that lies beyond the group's. The home took the first from its votes, which had just gone back, since a member had woken from a pause. A later stamp was still in the log.
Release 0.6.0 can do the same, by up to the length of the pause or a second, and catching up at once made it likelier. `Leadership::time_ms` now counts the stamps that are not yet applied, which an adoption needed too.
`TimeInAnUpgrade.HoldsMoveWithTheTimeThoughALaterStampIsInTheLog` loses 51 ms without that.
