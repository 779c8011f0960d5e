# A fail-over took up to 1.6 s if the caller did not yet know of the home

**Status: fixed.** A server that passes a continuation on to a silent server now probes it, and turns to the group's other members
when the probe has gone unanswered for 150 ms. The test was not changed.

## How it showed

`Outage.SoDoesThatOfAHomeWhichTheCallerDoesNotYetKnowOf` allows one second. With ten other seeds for the stories' world it failed for four,
at 1.2 to 1.6 s. No answer was wrong.

## Cause

A range has moved, and its new home then falls silent. The caller's route leads to the old home, which passes each attempt on to the new one.
A server never sees the reply to what it passes on, and hears nothing of elections in a group that it is not in. Only a closed link changed its mind.
So every attempt was lost until the caller fetched the new route, and a server may hand out a copy of the top branch that is a second old.

[P10](P10-ship-policy-follows-a-paused-home.md) has the same cause.

## Fix

`Detours::has_stopped_answering`, in [`routing/detours.h`](../../src/routing/detours.h). The probe is a query for the directory, which every version answers.

## Cost

One small packet each way when a server passes something on to a server that it has not heard from for 150 ms. No format changed.

## Tests

The same test passed with 50 other seeds of the world, the four that had failed among them.

## Attempt to break it

Read only. A healthy server that is wrongly suspected costs a hop, and the suspicion ends with its next packet. A leader that is heard but cannot be reached is never suspected, which is what is left of [H24](H24-ship-policy-and-a-cut-link.md).
