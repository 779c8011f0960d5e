# What sets the tail between 3M and 6M

## The questions

At 6M a second relays were 68% busy and leaders 59%, and yet the p99 was 250 ms. One machine cannot carry that rate, and has no tunnel that could lose packets.

1. Where does a slow call wait at 4.5M and 6M? Its 250 ms are suspiciously like TCP's least timeout.
2. Do more relays help there?
3. Where do the seconds of a cold start go, when relays are already chosen and the hot keys spread?
4. Do leaders gather sooner, and is the tail shorter, once a spinning server no longer counts as saturated? Only shared hosts show that, and a quarter of the fleet is enough.

## The answers

- **TCP is innocent:** 465 of 23 million segments were sent again. At 6M a traced call took 117 ms at p99 once it had left its client, and 542 in all, so the rest was spent in clients' windows or in retries. The tracing is commit 7531d539.
- **A spinning server counted as saturated,** so planned hand-overs waited 32 s, and leaders stayed on relays. 1a81e219 ends that.
- **Leaders that were spread stayed spread for over a minute:** p99 333 ms at 3.5M, and 1.9 million errors in 48 s at 6M. e07f034c forbids spreading where its packets cannot be borne.
- The first traffic after the load, 2.5M after a ramp, had 2,624 errors. The cold start was not traced.

| Trial on the full fleet, one run each | p99 before | After |
|---|---|---|
| 30 relays, not 20, at 4.5M; at 6M. Hence d0d59662 | 97; 542 | 76; 210 |
| Clients heed no marks, switched every 3 s at 4.5M. The gentler b790fc44 was not measured alone | 195 | 134 |
| Stolen time weighs three times as much, with no marks, at 4.5M. Dropped | 76 | 92 |

On a quarter of the fleet at 1.1M, 3093864b and all five changes took turns for 28 s each. Lookups' p50 and p99 were 37 and 358, **25 and 127**, 35 and 192, **25 and 263**.
The last run had 213 errors, and 2,282 in its warm-up; the others had none. A hand-over in a surge is suspected. The changes' own shares are not known, and c8f455c4 came later.

**What the release carries beside 72a7bf6 has no answer.** The runs were started, but the machines were lost before their results had been copied.
