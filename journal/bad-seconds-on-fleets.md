# The bad seconds, on many machines

## The questions

One machine has no host that takes its cores, no zones, and no room for 400 clients.

1. What do a cold start, a dead relay, a dead home's machine and a dark zone cost at 1.5M? Nobody has measured them with relays.
2. How long and how frequent are the stalls that set the p99, and does a core stall alone or with its whole machine?
3. Do fewer relays with a shorter gap, for the same number of packets, lower the tail?
