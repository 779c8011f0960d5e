# T19: holds that were made together end apart after a move

**Status: open.** Without synchronised clocks, a hold that moves gains the move's delay, and one that stays does not. An `atomic` can then find only the one that has moved. Neither ends early.

## How it showed

A tester of holds moved one of two in their last second, over a round trip of 10 ms. It showed in three runs of five. The script is in `tests/open_bugs/T19`.

## Cause

The target knows the source's time only to within the offer's delay, so `shift_for` adds all of it.

## Ideas

No fix has been built. On paper:

| Idea | Why not |
|---|---|
| Shift nothing if the times may agree | If they differ by less than the delay, the hold ends early, which is worse |
| Owe the shift, as for distant ends | The hold still ends later in real time |
| Lengthen the holds that stay | A row does not know which others were made with it, and they may be in any group |
