# T22: an `atomic` sees holds half ended, with no fault

**Status: open.** No fix has been tried, and the cause is known only by reading.

## How it showed

The developer ran the control of [T20](T20-holds-keep-old-faults-during-an-upgrade.md)'s script: three upgraded servers at level 7, on loopback and a loaded machine. In two runs of six, an `atomic` found only some of 30 holds with the same end. The second of those had checked that no seat changed its group. The script is in `tests/open_bugs/T22`.

## Likely cause

A part that finds all its holds gone tells no time. If its time is ahead of another part's by more than the round trip, that one still finds its holds standing.

## Idea

Have every part tell the time that it judged by. Run the steps again if an agreeing part's time, or the deciding group's, has reached the first end, and as of no earlier time.
