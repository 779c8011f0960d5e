# A late answer set a client's time back, so that a hold seemed to have longer

**Status: fixed.** An answer that took half a second or more does not set back the time that a prompt one gave.

## How it showed

Found by a tester of the clients. After one server had been cut off for 1.3 s, `PTTL` and a result's `ttl` were 1.8 s too long, for most of a second. `expires_at` was right, and the hold ended on time.

## Cause

A client takes the cluster's time from the answers to its queries for the directory. It took each as the time of its arrival, even one that TCP had held up and that came after fresher ones.

## Fix

`Discovery::take_time` notes how long ago the answering server was last asked. If every answer has been late for 10 s, as on a very slow link, they are taken as before.

## Cost

An instant for each server that a client has asked.

## Tests

`ALateDirectoryAnswer.DoesNotOverstateTheTimeThatAHoldHasLeft` fails without the fix.

## Attempt to break it

A tester made 18 cuts. None of 16,468 readings was wrong, against 66 of 6,166 before.
