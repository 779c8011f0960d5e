# A small mirror was kept long after it had ceased to pay

**Status: fixed.** This was a matter of cost: no answer was wrong.

## How it showed

Found by running the stories with other seeds. With `ROAMTREE_STORY_SEED=106`, `Choice.AMirrorThatLosesOnEveryReadIsGivenUpForGood` still had a mirror 2 s after its limit of 56 s.

## Cause

[The rule](../../docs/policies.md#adaptive) is that a mirror is given up once it has lost the price of fetching it again. But it first had to lose its savings, which may reach the price of the 256 leaves that one check can bring,
however small the mirror is. This one had 16 leaves, so it had to lose 17 times its own price.

The loss for each read is the difference of two prices of about 5 µs, which each process measures. Over 20 seeds it lay between 0.5 and 0.9 µs, so the time varied by nearly as much, and seed 106 had the least loss.

## Fix

While reads lose, the savings beyond the price of the leaves held are halved at each sweep, four times a second (`fade_savings`).

A first try cut them to that price at once. A mirror that was tried again to measure a dear change was then given up so soon that the measurement was believed only briefly,
and `Choice.AMirrorIsGivenUpWithinASecond…` saw it flap. Fading leaves such quick losses as they were.

## Cost

A mirror that loses for seconds, and then pays again, is more often given up and fetched a second time. That was not measured.

## Tests

`Choice.ASmallMirrorThatLosesALittleDoesNotLiveOnOldSavings` fails without the fix. The story that showed it is unchanged. Both pass with seeds 100 to 119.

## Attempt to break it

A small range went four times from mostly reads to mostly writes, with two kills of its home. Each time, reads were being shipped within 6 s, and came from the mirror again within 6 s of the writes' easing. None of 771,317 reads was stale; a mirror that loses only slightly was not tried.
