# A second thread that sends

**The thread and [the spinner](cost-of-a-turn.md#keeping-the-core) are gone since 0.11.0.** With flat calls, [a fleet](measurements/fleet-with-flat-calls.md) spent a quarter less without them, and was no slower.
[The last section](#without-both) has the check on one machine. The rest is the design as it was.

**Decision.** While a server's loop would be over 60% busy, another thread encrypts and writes its packets. It is woken once in a turn.
Four relays at 400,000 operations a second each then had a p99 of 46 ms, and 1,188 without it.
It takes only an eighth off the loop, and adds a seventh to a fifth to the process's CPU, so it is not used sooner.
A process that is confined to one core, or to one core's time, never uses it. If the thread gets no core, the loop takes the work back.
Receiving stays on the loop.

## The problem

On a fleet the relays run out first, although most cores are idle. In a dense relay's profile, `send` had 13%, and OpenSSL about 16% for both directions.
The fleet's relays were also busy for 0.90 of the time with only 0.68 of CPU, on machines that lost little to their hosts. So a loop waits for its core, probably behind the tunnel that its own `send` has woken.

## The design

- The loop frames a packet as before, and leaves the bytes in the link's outlet. It does so only if nothing else waits there, so order needs no further rule, and a link with a backlog is written by the loop.
- OpenSSL's session serves both directions, so it has a lock. That is never held across a system call, since that is where the thread is likeliest to lose its core.
- The loop never waits for a write, except to close its link. After 1.5 ms it writes whatever the thread has not begun. If that is most of the writes, it does without the thread for a second.
- The thread may run on any of the loop's cores but the one that the loop is on. This was added by argument, from the fleet's figures above, and not measured alone.

## Figures

A quiet machine of 32 cores: 24 servers on 20 of them, 4 relays, 8 leaders, 80 clients, TLS, a round trip of 2 ms and a gap of 5. Single runs of 6 s.

| For each relay | Thread | Its loop, % of a core | Its process | Its packets a second | p50, lookup / write | p99 |
|---|---|---|---|---|---|---|
| 200,000 | No | 61 | 63 | 4,900 | 20.9 / 23.2 | 30 / 34 |
| | At every server | 53 | 75 | 5,000 | 21.2 / 23.9 | 30 / 34 |
| 400,000 | No | 97 | 99 | 3,200 | 58 / 59 | 1,188 / 719 |
| | From 50% busy | 87 | 112 | 4,500 | 30 / 32 | 46 / 48 |
| 550,000 | No; 363,000 served | | | | Overloaded | |
| | Yes; 390,000 served | | | | Overloaded | |

[On a fleet](cost-of-a-turn.md#keeping-the-core), a usual second's p99 at 4.5M was 152 ms with the thread and 225 without. At 2.5M it was 58.5 and 55.5, so 60% may be too soon.

We had expected a quarter off the loop. It still copies each packet for the injected delay, and its buffers now pass between cores.

## What was not built

**Reading ahead on the same thread.** `recv` and decrypting are about an eighth of a dense relay. But a turn reads in three stages, and the thread would have to be woken for each, while the loop could be reading by itself.

## Without both

Three servers shared six cores, with TLS and their data in memory. All were relays, with a gap of 5 ms and a round trip of 2. The runs were of 2 or 3 s, in the order with, without, without, with, and the rest of the machine was full of compilers.

| Calls a second | | Servers' µs a call | p50, ms | p99, ms |
|---|---|---|---|---|
| 600,000 | With both | 5.2, 5.4 | 17.8, 18.8 | 27, 32 |
| | Without | 3.5, 3.3 | 19.1, 19.4 | 29, 30 |
| 1,100,000, about their capacity | With both | 2.8, 2.8 | 161, 60 | Timed out, 195 |
| | Without | 3.0, 2.6 | 296, 46 | Timed out, 139 |
| 500, from one client, with no relays or delay | With both | 604, 724 | 1.2, 1.5 | 2.1, 3.3 |
| | Without | 740, 802 | 1.5, 1.7 | 3.1, 3.1 |

So they cost a third of the servers' time below saturation, for about 1 ms of the median, and bought no capacity that showed through the noise.
Neither ran in an idle server, so the last two rows show that noise. A first series, with data on a disk that others were using, collapsed with both builds and was discarded.
