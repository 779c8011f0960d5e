# Only load that lasts, and does not shrink, moves a range

A server's load now counts the time that its operations explain, and only a quarter of the rest until it is over 70% busy.
Short of a [surge](openings.md), a rise in work counts as far as it has lasted, over half a second. Machines' speeds are averaged over twenty reports.
Stolen time and delay, beyond twice the cluster's median, count as load. So a hot range leaves a machine that turns slow, and is not sent to one.
On 100 machines at 2.5M there were 4 moves a second, where another fleet had had 9 at 3M.
Hot ranges are not gathered on a few homes.

## The problem

At 3M on a fleet, a leader with 7,600 operations a second was 59 to 72% busy, and one with 213,000 was 63%. A loop spends its spare time on turns and wake-ups.
The plan begins to give keys away at a load of a half. So it took every leader to be at that threshold, where its prices are steepest.
A busy server also planned on rounds of 50 to 100 ms, and its speed was judged from one report, so there was always some difference to act on.

## The options

| Option | |
|---|---|
| A higher threshold | It would be wrong wherever packets are cheap. Not built |
| Count only timed work | A relay that is also a home could be saturated, and seem idle. Not built |
| **Count the rest more as the loop runs out of time** | |
| Few hot homes | If each machine stalls as often, the share of late calls is the same however many there are, and with more of them one stall spoils less of a second. What helps is to avoid the slow ones. This is an argument, and was not measured |

A quarter of its neighbours' load counts against a target, since late seconds came when two hot homes shared a machine. None of these changes was measured by itself.
On one machine at 1.4M, one pair of runs had medians of 2.7 / 4.0 ms before and 2.3 / 3.5 after.

[A later change](rare-moves.md) made this story pass at every seed that was tried.
`BusyServers.ComeToRestNearTheirCapacity` holds the plan to two moves in two seconds, at 60% of the servers' time.
It passes at its own seed, but failed for 10 seeds of 30. It looks after two seconds, while the plan was still making small corrections. And a fifth of its calls wrote, which the plan counts at every replica and the story charged only at the home, so the plan saw loads of 0.96.
With reads alone, 12 seeds made 1 to 11 moves in the first two seconds, up to 4 in each of the next two such spans, and none from the eighth second to the twelfth. A form of the story with reads alone, which looked then, was less strict, and was taken back.
With writes, a trickle of about one move in four seconds went on: near capacity, a server that reports a lull is dealt a slice. Dealing nothing twice while the median server is full cut the worst of 13 seeds from 9 moves to 3. That was not kept, for want of a gain on real processes.

No run on real processes has shown that a range leaves a slow machine.
