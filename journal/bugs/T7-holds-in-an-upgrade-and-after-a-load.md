# T7: holds that end early in an upgrade from 0.4.0, or late after a load

**Status: the early ends are fixed, and the late one for every hold that gets a time to live from feature level 8 on.** A group's first anchors take no time from rebooted clocks alone.
A group that knows itself to be ahead refuses to load holds.
`reset-time` moves back every such hold. All were found by reading this journal and the manual against the guarantees.

## Two reboots before the first anchors

If two members had rebooted before a new program led their group, [their clocks were believed](../anchors-during-an-upgrade.md), and wrong ones ended its holds.
They now count no further than the clock of a member that has not rebooted. If there is none, it is an outage that nobody vouches for. So after an upgrade from 0.4.0 with every machine off, holds last longer by the time since their group's last write.
`FirstAnchors.TakeNoTimeFromRebootedClocksAlone` shows it.

A home of release 0.6.0 can also [end a hold early](late-holds-with-right-clocks.md) in that upgrade. That is the code of 0.6.0, and was mended in 0.7.0. A later program cannot change what an older leader stamps.

## Loaded holds that end early

A loaded row is given its end as a Unix time. A group that was up to ten minutes ahead took such rows, and ended them early by as much. It now refuses them, if synchronised clocks are behind it, or any have stayed so for longer than a brief jump lasts.
`ResetTime.IsNeededBeforeHoldsAreLoadedIntoAGroupThatIsAhead` shows it.

If the wall clocks are ahead too, no fix is possible. Every server then sees just what it would see if that time had really come, when the row must end.

## `reset-time` after a load

A group follows clocks that are an hour ahead, loads one hold, takes a hold of 30 s, and is reset. The loaded end may be a true Unix time, and must stay. The other must go back by an hour. A row does not say which it is, so both stayed.

From feature level 8 a group notes its loaded ends, each with how far it has been moved ahead since (`EndSpans`). A reset moves those back no further than that, and all others the whole way. Pins follow their rows, and the notes go with a slice. They add up to some 50 KiB to a checkpoint.
`ResetTime.LengthensNoHoldBesideALoadedOne` was the expected failure, and passes. `.NorOneThatEndsBetweenLoadedOnes` and `.GivesEachLoadedHoldItsOwnEndBackThoughItHasMoved` are new.

That left a hold late if it ended in the same millisecond as a loaded one, among over 4,096 loaded ends, or beside a load from before level 8.

## A mark in each row

So from level 8 a row says that its end came from a time to live (`tree::Origin`). The mark is one or two needless bytes in the end's varint, which every release reads past. A marked row goes back the whole way, whatever the notes say. Splits, moves, pins and `add` keep the mark. Scans, backups and loads drop it, and a row without one falls back on the notes. Had loaded rows been the marked ones, a lost mark would end a hold early.

`ResetTime.NorAmongMoreThanAGroupCanNote` was the expected failure. It, `.NorOnesThatEndInTheSameMillisecond` and `ResetTimeAfterAnUpgrade.LengthensNoNewHoldBesideAnOldLoad` failed without the mark.

**Cost.** A byte for each hold, and two once its end has moved. A new field in a pin, and one in a saved group. The time was not measured.

## A third mark

A hold that was *loaded*, and then moved ahead by a relabelling, could share a note with one that was loaded later. Both went back by the lesser amount, so the first stayed late.

A relabelling ahead now marks the loaded rows that it moves, with three needless bytes (`kLoadedAndMoved`), and any shift back clears the mark. The notes of holds that have moved ahead are kept apart from the others (`LoadedEnds`), and a marked row goes by those alone. A row without the mark takes the lesser of both, so a lost mark ends nothing early.

`ResetTime.NorALoadedOneThatHasComeToEndWithALaterLoad` was the expected failure. It and `.NorLoadedOnesThatHaveComeToEndAmongALaterLoadThoughAllHaveMoved` fail if no row is marked. `.ShortensNoLoadedHoldWhateverCameBefore` guards against early ends.

**Cost.** Three bytes for each loaded hold that a relabelling has moved, and up to another 50 KiB in a checkpoint. It is part of level 8, and no message has a new field.

## What is left

- The third mark does not mend two loaded holds that have *both* moved ahead, by different amounts, and share a note. That takes a relabelling between the loads, and a second one after them (or a move that shifts their ends ahead). `ResetTime.NorOneThatHasComeToEndWithALaterLoadBeforeASecondRelabelling` is expected to fail with the mark in place. The latest end takes seven bytes of a varint's ten, so there is no room for a fourth mark. Any fixed number of marks fails in this way after enough relabellings. An exact fix needs each row's distance, in a new format of leaves, which the clients of earlier releases could not read, or in a second tree. Neither was built.
- A tester of holds showed that rest in two more ways: after a reset that leaves some of the distance, since any shift back clears the mark; and after plain moves over a round trip of 40 ms, where 79 of 200 holds were late, against all 200 before. No hold ended early.
- The third mark changes what level 8 applies. That level had not been released, so it has no gate. Replicas of an earlier build of 0.9.0 can differ from this one's, as that tester showed; those of 0.8.0 do not.
- A hold from before level 8 has no mark, and keeps the old rules. Nothing that was stored tells it from a loaded one.

These were worked out on paper, and not built:

| Idea | Why not |
|---|---|
| Refuse the reset until the loaded holds have ended | The group may refuse request IDs and loads for days |
| Restate a load's ends by the loader's clock | A loader with the same wrong clock then has its holds end early |

## The first two tests, checked

`FirstAnchors.TakeNoTimeFromRebootedClocksAlone` and `ResetTime.IsNeededBeforeHoldsAreLoadedIntoAGroupThatIsAhead` had not been seen to fail. Each fails with its fix taken out: the change to `first_anchors`, and the refusal in `Writer::write`.
