# A tail that is too much for its home moves on

**Decision.** Nothing tells an appended tail from a hot range, beyond the test of one round in [the surge](../src/balance/surge.h) and in rent-or-buy. So a tail stays while its home keeps up, and hops once it has a backlog.
A guard that held it still was built (a3409204) and [deleted](#with-and-without-the-guard), with its six constants. It gained nothing below one home's means, and made calls up to nine times slower just above them.
**The aim of 50 ms at 600,000 calls a second is missed.** On the fleet one home serves 300,000 to 400,000 of them, so that takes cheaper inserts, or several homes for one tail.

## The problem

On the fleet, `append` at 600,000 had a median of over a second, with 30 moves a second. The servers seemed idle.

- **They only seemed so.** One home was 100% busy, and another one in each second. Over four seconds no server showed more than 47%.
- **Most of the moves were harmless.** They give the keys behind the tail to lighter groups: 67 of 71 in a run on one machine. They took under 2% of that home's time in a profile.
- **The rest sealed the tail.** A backlog spreads the waiting calls over the keys of half a second or more, and a round lasts 30 to 50 ms. So most of the heat was where it had been a round earlier, and was dealt out.
  The tail's new home then had a longer backlog, and did the same.

## The options

| Option | |
|---|---|
| Leave out leaves that were born lately | An event that begins empty has only such leaves too. Not built |
| Ask any heat to stay for longer than its backlog | An opening would wait as long. Not built |
| Stop all spreading on a server whose heat moves | An opening there would wait too. Not built |
| Follow each group's middle | The guard. Heat that had passed its middle three times running, within 450 ms each time and in one direction, was kept out of all plans. With a load that rose over half a second, the simulated `append` at 600,000 made no move where it had made 27, and its median was 67 to 92 ms where it had been 96 to 187 |
| Cut ahead of the tail, and deal stripes of the keys to come | The only way to serve one tail from several homes. Stripes of 20 ms would add 50 branches a second for good, and every client would have to learn each. Not built |

The first version took a round that held only late calls for a pass in the other direction, and forgot what it knew. Its story then had 11 moves.
So heat between where the tail began and where it is now counts as the tail's.

That version also gave 2 s of patience at once, to heat of any size. In one simulated opening of ten, the event was left out for that long, and a call took 3.8 s.
It took two passes for enough, and the opening was the second. With patience that must be earned, the same opening waited 135 ms. Hence that, a third pass, and a least work of a tenth of a server.

## Holding a tail still does not serve one that is too much for a home

The hopping on the fleet was reproduced in the simulator, with 30 servers and `append` at 800,000 from its first moment, which is about 1.3 homes' work.
Commit 3ce257dc then held a tail still as soon as its branch had grown by two slices, which a new home sees without any memory.

| For 4 s, one seed | Moves | Median, ms | Slowest |
|---|---|---|---|
| With the guard | 76 | 55 to 220 | 519 |
| Held still | 11 | Rising to over 1,000 | 2,982 |

The second run had values of 1,500 bytes, to make the branch grow at the fleet's rate; a call's price was the same. On real processes that shared three cores, two runs of each differed by more than the designs did.

**So the hopping helps, and the change was taken out.** While the old home clears its backlog, the new one serves the newest keys, so two homes work at once.
On the fleet one home served about 400,000 calls a second at most, and the hopping tail far more. Held still, it would have refused a third of 600,000.
What would meet the aim is to hop on purpose and without a seal: cut ahead of the tail once its home has a standing queue, and give the empty keys to an idle server.

## What the fleet's servers did

With the guard, the fleet's median write took 719 ms. In each half second of that run one or two homes were 90 to 100% busy, and each served 140,000 to 200,000 calls in it at best.
A follower spent 0.31 s on 127,000 inserts, or 2.4 µs on each. At 600,000 calls a second, applying alone is thus 0.7 of a core, and the whole is 1.5 to 2 homes' work.
So the tail was never within one home's means, which the guard assumed. The first simulation had priced calls at half of that.

## With and without the guard

The simulated fleet had 30 servers and 20 clients, with 2 µs for a read and 3.5 for a write, so a home bore about 360,000 calls a second. The load began at once. Each cell is one run's slowest call in 3 s, in ms, and none failed.

| Offered | Stalls of 20 to 150 ms | With | Without |
|---|---|---|---|
| 250,000; 320,000 | None | 45; 56 | 45; 56 |
| 400,000 | None | 1,625 | 184 |
| 600,000 | None | 755 | 755 |
| 200,000 | 20 a second, in all | 195 | 195 |
| 300,000, two seeds | The same | 206; 767 | 417; 524 |
| 400,000; 450,000 | The same | 618; 639 | 499; 654 |

In the story `MoveAnAppendedTailOnlyOnceItHasOutgrownItsHome`, at 1.2 homes' work for 2 s, the p99 was 526 to 930 ms with the guard over four seeds, and 513 to 752 without it over eight.

Six real servers and four clients on ten cores, beside other work, alternated twice. At 500,000 the median write took 38 and 84 ms with the guard, and 25 and 53 without; its p99 was 88 and 434 against 133 and 230.
At 750,000 both failed calls: 177,000 and 985,000 with it, and 966,000 and 564,000 without. On a later fleet, with the guard, the tail's home was 92% busy at 300,000, and the median write took 110 ms.

## What is left

- Stripes ahead of the tail would take a move every 20 ms. Each would last less than a client needs to learn its route, so nearly all calls would still pass the first home.
- A profile of the tail's home is flat: applying takes 38%, admitting and running calls 29%, and no function over 12%.
