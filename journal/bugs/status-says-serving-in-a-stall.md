# `status` once said serving while some keys were stalled

**Status: fixed,** if the cause below is right; it was seen only once. An outage for want of a majority now stays listed until 2 s after its last refusal.

## How it showed

Of three servers, one had restarted on an old disk, one was paused, and the links of the third came and went. Calls for 29 keys stalled for 5.4 s.
One answer of `status`, 3.3 s into that, said serving, though not healthy. The two before it and the one after said that not all keys were served. No call got a wrong answer.

## Cause

It may have asked in a moment when the links were up and the groups did serve, as in [an earlier false alarm](../measurements/promises.md#one-false-alarm).

## Fix

A server remembers the outage with which it last explained a refusal. If it leads that group, it lists that outage for 2 s more, and says that it has just ended. So `healthy` comes up to 2 s later after an outage in which calls were refused.

The first version kept outages of every cause. But a stuck move or a wrong time ends for good when it ends, and three stories rightly require `healthy` at once after those.
Keeping every outage, refusals or not, would also cover calls that timed out unheard. But an idle cluster would then look broken for 2 s after each slow start, and a follower that had only been cut off would report an outage that nobody had.

## Tests

`Outage.StaysListedThroughAMomentOfServiceBetweenTwoFaults`.
