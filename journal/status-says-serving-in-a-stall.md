# `status` once said serving while some keys were stalled

**Status: open.** It was seen once, in the last check of the promises, and its cause is not confirmed. No test shows it, and no fix was tried.

## How it showed

Of three servers, one had restarted on an old disk, one was paused, and the links of the third came and went. Calls for 29 keys stalled for 5.4 s.
One answer of `status`, 3.3 s into that, said serving, though not healthy. The two before it and the one after said that not all keys were served. No call got a wrong answer.

## Cause

It may have asked in a moment when the links were up and the groups did serve, as in [an earlier false alarm](promises.md#one-false-alarm).

## Known issue

While links come and go, one answer of `status` may say serving although calls for some keys have been stalled for seconds. That was seen once, with all three of a group's servers in trouble. Ask again before you act on it.
