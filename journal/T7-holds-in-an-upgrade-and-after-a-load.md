# T7: holds that end early in an upgrade from 0.4.0, or late after a load

**Status: the early ends are fixed, and the late one is open.** A group's first anchors take no time from rebooted clocks alone.
A group that knows itself to be ahead refuses to load holds.
`reset-time` can still lengthen holds beside loaded ones. All were found by reading this journal and the manual against the guarantees.

## Two reboots before the first anchors

If two members had rebooted before a new program led their group, [their clocks were believed](anchors-during-an-upgrade.md), and wrong ones ended its holds.
They now count no further than the clock of a member that has not rebooted. If there is none, it is an outage that nobody vouches for. So after an upgrade from 0.4.0 with every machine off, holds last longer by the time since their group's last write.
`FirstAnchors.TakeNoTimeFromRebootedClocksAlone` shows it.

A home of release 0.6.0 can also [end a hold early](late-holds-with-right-clocks.md) in that upgrade. That is the code of 0.6.0, and was mended in 0.7.0. A later program cannot change what an older leader stamps.

## Loaded holds that end early

A loaded row is given its end as a Unix time. A group that was up to ten minutes ahead took such rows, and ended them early by as much. It now refuses them, if synchronised clocks are behind it, or any have stayed so for longer than a brief jump lasts.
`ResetTime.IsNeededBeforeHoldsAreLoadedIntoAGroupThatIsAhead` shows it.

If the wall clocks are ahead too, no fix is possible. Every server then sees just what it would see if that time had really come, when the row must end.

## Open: `reset-time` after a load

A group follows clocks that are an hour ahead, loads one hold, takes a hold of 30 s, and is reset. The loaded end may be a true Unix time, and must stay. The other must go back by an hour. A row does not say which it is, so both stay.
`ResetTime.LengthensNoHoldBesideALoadedOne` is the expected failure. These were worked out on paper, and none was built:

| Idea | Why not |
|---|---|
| Note the first and last loaded end, and move all other holds back | Holds that end in between are still late. Pins, retry records, owed time and orphans all assume one shift for all rows |
| Refuse the reset until the loaded holds have ended | The group may refuse request IDs and loads for days |
| Restate a load's ends by the loader's clock | A loader with the same wrong clock then has its holds end early |
| A mark in each loaded row | The only exact fix. It changes the formats of leaves, slices and feeds |
