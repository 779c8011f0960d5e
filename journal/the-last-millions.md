# What sets the tail between 3M and 6M

## The questions

At 6M a second relays were 68% busy and leaders 59%, and yet the p99 was 250 ms. One machine cannot carry that rate, and has no tunnel that could lose packets.

1. Where does a slow call wait at 4.5M and 6M? Its 250 ms are suspiciously like TCP's least timeout.
2. Do more relays help there?
3. Where do the seconds of a cold start go, when relays are already chosen and the hot keys spread?
