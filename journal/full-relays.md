# A client leaves a full relay by itself

**Decision.** A client whose relay is over 92% busy waits up to 400 ms, asks another how busy it is, and moves if that is under 80%.
And whenever its first relay changes, its calls stay where they are until the new one has answered.
In a model of the fleet, a zone that lost its power then had a p99 within twice the usual after 0.7 to 0.8 s, where it took 0.9 to 1.2 s.
With slow machines among the survivors, a second bad spell, 2 s after the kill, went from five runs in nine to none. The first half second is no better, and in some runs worse.
This was not measured on a fleet.

## The problem

On [a fleet](measurements/fleet-with-page-files.md) at 6M, a third of the servers were killed at once, and 1.1M calls failed. These times are from the servers' metrics, by half seconds, and the clients' ticks.

| Seconds after the kill | What happened |
|---|---|
| 0 to 0.5 | Followers found 23 leaders stalled and took over. Service fell to 55%, and the calls in flight rose from 0.4M to 1.2M |
| 0.5 to 1.5 | 6M were served again, but no more. The 13 relays that were left carried 240,000 to 570,000 each, and about half of them were over 90% busy |
| 1.5 | The planner named seven new relays. A moment later the 20 carried 16,000 to 541,000, and five seconds later 81,000 to 445,000 |
| 1.5 to 4 | Two or three homes were full, on machines where they served only 20,000 to 140,000 a second. Their ranges moved on from one to the next |
| 3 to 4 | The backlog had stood for 3 s, so clients took it for an overload, and refused it |

So the failures came from a backlog that did not drain, and not from the fail-over. This entry is about the relays' part in that.
A full relay makes its clients narrow all their windows, while other relays have room. Only the planner moved clients, once in four report periods, and not at all just after it had changed the topology.

The model showed one more fault. After a loss of power the planner still had the dead relays' reports, and sent clients to them. A client stayed with its working relay for only 100 ms, and then lost its calls.

## The model

The simulator ran 60 servers in three zones, with 10 relays, a gap of 8 ms and 100 clients, under `onsale` at 3M. One call stood for 50, and calls and packets took the time that they take on the fleet. Handshakes were free.
Both builds took over at once after a closed link, and replaced such a relay at once. The usual p99 is 40 ms, and no call failed in any run.

| Fault | | The slowest call, ms | p99 is under 80 ms for good after, s |
|---|---|---|---|
| A zone loses its power; three seeds | Before | 625, 825, 791 | 1.2, 0.9, 1.2 |
| | After | 795, 769, 768 | 0.8, 0.8, 0.7 |
| A zone is killed, and a quarter of the relays and followers are half as fast; nine seeds | Before | 288 to 1,063, median 696 | Over 2.5 in five runs; 0.2 to 0.6 in four |
| | After | 492 to 819, median 655 | 0.4 to 1.0, but for one tenth of a second at 92 ms |

The second bad spell was not traced; its time fits the planner's first transfers after the change. Nor is it known why the best runs became worse.
One guess is that the planner now sees shorter waits at slow relays, and leaves them more clients and less slack.

## On one machine

Six servers had a core each, in three zones, with TLS, data in memory, a round trip of 2 ms and a gap of 8. All were relays, and 48 clients ran `onsale` on 2 million keys.
Each figure is the slowest call of one run, in ms. No call failed in any, and from 2 s after the fault no second's p99 was over twice the usual.

| Calls a second | A zone is | Before | With this, and flat moves | With quick takeovers after a closed link too |
|---|---|---|---|---|
| 550,000 | Killed | 431, 331 | 317, 434 | |
| | Paused | 311 | 639 | |
| 750,000 | Killed | 462, 524, 464 | | 227, 217, 250 |
| | Paused | 711, 735, 300 | 761, 704, 717 | 1,023, 462, 287 |

So this change shows no gain by itself here, and the fleet's failure does not appear: the four that are left are alike, and have room.
A pause costs either about 300 ms or about 700, in both builds, and the longer one more often with this change.
In the run that took 1,023 ms no follower found a leader stalled, and ordinary elections had ended after about half a second. In the two beside it there were takeovers.
Why none began is not known. A follower that also relays waits 160 ms for one, and twice that after a needless one, which is close to an election's timeout.

## The options

| Option | |
|---|---|
| **Ask one other relay, after a random wait** | A client carries a twentieth of its relay's load, so the relay is relieved in small steps. It needs no new link while both of the client's relays live |
| All of a congested relay's clients turn to their second | They would leave together and come back together. And a full relay is seldom *congested*, since its clients' windows keep its turns short. Not built |
| Ask any relay at random | In an overload every client would keep making handshakes. It is done only while the first relay is gone |
| Send the calls that were lost with a relay again flat | This was the first guess at the largest cost. But a client has about 600 calls out, which take a few milliseconds as objects. Not built |
| More patience after a false stall (e755b81b) | On the fleet at 6M, all retries together were 0.4 to 0.8% of the calls. Not merged |

## What a relay spends

A relay's loop was profiled on one machine, with TLS, 20 clients and 24 servers, at 200,000 calls a second. It was 65% busy.

| The kernel | TLS | Asking whether a mirror could answer | Copies | Allocation | The sampled trace |
|---|---|---|---|---|---|
| 31% | 18% | About 10% | 4% | 4% | 2% |

The kernel's part goes with the packets, and a relay already sends only one on each link in a gap. Two of an answer's eight copies could go, for about 2%, which was not done.
So relays gain most by being more, and by being evenly loaded.
