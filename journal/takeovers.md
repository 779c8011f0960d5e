# Replacing a stalled leader in tens of milliseconds

While the cluster has relays, a follower that misses its busy leader's beat for 15 ms probes it, and [takes over](../src/control/takeovers.h) 15 ms later if a majority has not heard it either. Each wait is at least seven gaps.
The successor tells the relays as it asks for votes, they tell their clients, and those repeat at once what they had sent to the silent leader.
This serves reads and writes, for a pause as for a death, with no new way to answer: no read has rested on the lease since [L6](bugs/L6-paused-home-reads-stale.md).
A second in which a hot home was killed had a p99 of 46 ms, where it had 833. It costs no packet while the beat is steady.
Reads answered by the followers together were designed, and not built.

## The problem

With 400 clients at 1.5M a second, the death of a hot home's machine gave two seconds with a p99 of 300 to 400 ms, and a dark zone 1,358 and 995. An election waits 350 to 550 ms, and a client finds its result only by timeouts of 200.
A home that paused for 100 ms kept all its calls for that long.

## The options

| Option | |
|---|---|
| Followers answer reads, if together they are a majority | An entry that only one of them has may be committed, so they must first replicate it. It needs a home's whole reading side on a follower, and helps no write, whose p99 has the same limit. Not built |
| Shorter heartbeats and leases for all | Every idle group pays, and so does every leader with a long turn. Not built |
| Relays report a silent home | Twenty relays would write to two followers at each hiccup, and a home may owe answers for good reasons. Not built |
| **The follower watches the beat, and probes** | No promise from the leader is needed, so a burst that ends costs two packets |
| A relay keeps copies of what it passed on, to send again | It would break the rule that [an attempt is in one place](unlogged-losers.md). So clients repeat, on a notice |

## What the schedule needed

- **The leader wakes during the vote.** Its new entries would put the voter ahead of the candidate, whose term has deposed it already, and nobody would lead for an election timeout. So a voter ignores that leader for a heartbeat after granting the pre-vote. A story tries every millisecond.
- **Both followers miss it together.** With equal logs each would grant the other's pre-vote. The higher ID goes first.
- **A spare cannot win,** since it lacks the last entries. So the other follower takes over, even if it is a relay. It stands as soon as the spare asks: without that, a story took 324 ms. Unasked, a relay with no room for the work waits 160 ms, and any relay hands back after 100 ms and not 2 s.
- **A silent home makes a sound relay seem stalled,** to a client whose calls all go there. In a dark zone its second relay may be dead too, and nothing watched that one: such calls took 240 to 440 ms. They are now repeated through the first. A relay also goes round a replaced home for clients that missed the notice.
- **A beat is measured in time.** We first counted packets, and a link that had been cut released enough at once to pass for one.
- **Thirty milliseconds, and not ten.** The beat would allow ten. But a home that meets an opening admits work for 25 ms before it says that it is congested, and that is the worst moment to replace it.

## Measured

Twelve servers and 80 clients on 15 cores of a busy machine, with TLS, four relays, a gap and a round trip of 2 ms, and `onsale` at 300,000. One run each; every recorded history held. A calm second has a p99 of 18 ms.
The victims are drawn from the leaders, and their shares of the calls differ between the two runs.

| In that second: lookups' p99, slowest call, ms | 2ac5234 | With takeovers |
|---|---|---|
| A home pauses for 100 ms, twice | 106, 156; 26, 134 | 21, 74; 33, 138 |
| A home stops for 3 s | 392, 583 | 34, 228 |
| A home is killed | 833, 1,067; then 118 | 46, 226 |

The row `stalls` of `scripts/measure`, at 400,000 for 17 s on 30 shared cores, had reads' p99 at 1.03 and 1.63 times the calm one, against 2.29 for 2ac5234. Writes had 23 and 37 ms, against 45. Seventeen random pauses are few.

One member of every set, with two of the four relays, was stopped for 12 s. That second had a p99 of 358 ms and the next 37. The second in which they woke had 100. No call failed.

When a home that had stopped for 3 s got its groups back, calls took 260 ms, though the transfer took 8. On waking it had echoed a relay's old stamp, and that relay still took the round trip of 3 s for a queue on the link, and refused.
Such a measurement is now believed only until its queue would have drained.

## What is left

- A scan that another home passes on to the silent leader in the next 300 ms waits for a timeout of 200, since only relays are told.
- A relay should be the spare, so that it never wins.
- Near capacity, a pause costs five to eight times its length, with a takeover or without. Homes then refuse reads whose answers would clog their links; that was not traced.
- Without relays, and for group 0, an election takes as long as before.

## Wrong guesses

We built this for the steady p99 on many machines, believing that their hosts pause them for 20 to 500 ms. A probe on all 400 cores then saw five pauses of over 20 ms in ten seconds. The stolen time is a small delay at each wake-up, and no takeover mends that.

We thought that thirty milliseconds and the signal would spare an overworked home. Seven of the eight stories of an opening behind relays then failed, with calls of up to 2.6 s: the home was deposed in its first long turn.
The patience is now also four times the longest recent silence, since a stall is sudden and an overload is not.

Before that, and with waits of three gaps, followers on many machines stood 0.7 times a second at 2.5M, and twice a second at 4.5M, with no fault. Hence seven gaps; that rate has not been measured again.
With a gap of 5 ms and 700,000 on four homes, pauses of 45 and 60 ms cost calls of 228 to 687 ms with those waits, and 87 to 483 with the longer ones, which begin no takeover so soon. Handing back cost up to 100 ms.

The quick hand-back from a relay was taken out again. With it five stories failed, and in two a group was without a leader while a crowd waited.

## Every follower learns from a needless takeover

`Takeover.IsNotBegunAgainForPausesThatWereTooShortForIt` failed for 1 seed of 24. Only the follower that had found the leader stalled became lenient. The other forgot the leader as soon as it was replaced, and began the next needless takeover.
Keeping the watch of a leader that had been probed did not help, since that follower had grown more patient, and had sent no probe. Nor did going by its own patience. Now a leader that is replaced after 15 ms of silence counts as stalled at every follower.

## A story that cut too soon

`Takeover.IsRefusedToAFollowerThatAloneHasLostTheHome` saw no stall at all with 8 of 24 seeds, and so failed its own precondition. Its second cut came 100 ms after the load had resumed, which is just what a beat needs to become steady.
More cuts in other orders did not help. It now sells for 500 ms before each cut, as its set-up does before the first, and those eight seeds pass. Its assertions are unchanged.
