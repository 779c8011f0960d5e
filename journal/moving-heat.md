# An appended tail is left alone, once it has been recognised

**Decision.** Each server [remembers the middle](../src/balance/moving_heat.h) of the heat in each of its groups. Heat that has passed its middle three times running, within 450 ms each time and in one direction, is *moving*.
Its branch is kept out of all plans for as long as it goes on: each pass earns it 100 ms of patience, up to 2 s.
In [the simulated fleet](openings.md#a-fleet-in-the-simulator), `append` at 600,000 then makes no move where it made 27 in 3.4 s. Its median is 67 to 92 ms where it was 96 to 187.
**On the fleet it failed:** that load began at once, the tail still changed its home twice a second, and the median was 719 ms.
One home still serves the whole tail, and is full at about that rate. So the aim of 50 ms depends on what an insert costs.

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
| **Follow each group's middle** | A jump is one pass, so an opening is not delayed |
| Cut ahead of the tail, and deal stripes of the keys to come | The only way to serve one tail from several homes. Stripes of 20 ms would add 50 branches a second for good, and every client would have to learn each. Not built |

The first version took a round that held only late calls for a pass in the other direction, and forgot what it knew. `BusyServers.LeaveAnAppendedTailAloneThoughItsHomeFallsBehind` then had 11 moves.
So heat between where the tail began and where it is now counts as the tail's.

That version also gave 2 s of patience at once, to heat of any size. In one simulated opening of ten, the event was left out for that long, and a call took 3.8 s.
It took two passes for enough, and the opening was the second. With patience that must be earned, the same opening waited 135 ms. Hence that, a third pass, and a least work of a tenth of a server.

## Holding a tail still does not serve one that is too much for a home

The hopping on the fleet was reproduced in the simulator, with 30 servers and `append` at 800,000 from its first moment, which is about 1.3 homes' work.
Commit 3ce257dc then held a tail still as soon as its branch had grown by two slices, which a new home sees without any memory.

| For 4 s, one seed | Moves | Median, ms | Slowest |
|---|---|---|---|
| As released | 76 | 55 to 220 | 519 |
| Held still | 11 | Rising to over 1,000 | 2,982 |

The second run had values of 1,500 bytes, to make the branch grow at the fleet's rate; a call's price was the same. On real processes that shared three cores, two runs of each differed by more than the designs did.

**So the hopping helps, and the change was taken out.** While the old home clears its backlog, the new one serves the newest keys, so two homes work at once.
On the fleet one home served about 400,000 calls a second at most, and the hopping tail far more. Held still, it would have refused a third of 600,000.
By the same token, a tail that grows slowly beyond one home is now held there, and may be served worse than by 0.10.0. That was not measured.
What would meet the aim is to hop on purpose and without a seal: cut ahead of the tail once its home has a standing queue, and give the empty keys to an idle server.

## What is left

- The simulated load rose over half a second. We infer that one which begins beyond a home's means is dealt out before its third pass. Each new home then starts with a long backlog, and no memory.
- An opening in the same branch as a tail, and not behind its beginning, waits up to 2 s to be dealt out.
- A set that slides by its own width in about a second or less is not spread, though a move could pay for a moment. That was not measured.
- Several tails in one branch have no one middle. Only the test of a single round protects them.
- A profile of the tail's home is flat: applying takes 38%, admitting and running calls 29%, and no function over 12%.
