# Z6: what links hold could take a server past its memory

**Status: partly fixed.** Unfinished frames and unread replies now shrink with `--memory-mib`. What each idle link keeps does not, and floods from many hosts still crowd others out.

## How it showed

A reader of the code noted that the bounds add up to more than the budget. A developer then tried real servers with `--memory-mib 192`, for which the manual asks for 256 MiB.
Two hundred links, each with half of a frame of 4 MiB, took one to 317 MiB from one host, and to 436 MiB from eight.

## Cause

The quota of 512 MiB belongs to the event loop's settings, which `fit_in_memory` never saw.

## Fix

It shrinks as the other bounds do, to 68 MiB at the least budget. A host's own quota is not scaled, so that one busy host may use all of that; the owner that holds the most loses a link either way.

## Cost

Below the default budget, links that hold much are closed sooner.

## Tests

`test_unfinished_frames_fit_in_memory` fails without the fix.

## What stays open

`tests/open_bugs/Z6` has a script for thousands of idle links, and one for a flood of handshakes. No fix was tried for either.
There is still no one shared budget. Callers who reach several bounds at once were not tried, nor was the default budget.
