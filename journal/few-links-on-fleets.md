# Few links, on many machines

## The questions

One machine cannot answer these, because a packet there costs a tenth of what it does between machines, and 400 clients do not fit on its cores.

1. On a quarter of the fleet: do TLS, zones and the planner's topology work between machines, and where does the time go?
2. On the whole: with every call through a relay, and leaders gathered, do the packets stop growing with the rate? Which number of relays and which gap are best?
3. What is the capacity, beside 72a7bf6's and the floor's on the same machines, and what limits it?
