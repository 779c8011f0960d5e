# Openings, traced

An opening is slow because its cure is a chain of eight or so steps, each of which waits for a turn of the buried home, and those turns take 40 to 100 ms.
Four changes shorten it: many clients relay before the home has answered, relays correct stale routes, refused calls count as demand, and a congested server always marks writes.
**They never landed as they were.** [Openings](../openings.md) has what did.
In the simulator they take the median slowest call from about 1,050 ms to 620. That misses the aim of 500 on ten seeds of twelve, and every seed misses the limit after 250 ms.
Beginning mirrors sooner made openings worse, since it hides the reads from the plan.

All runs are `roamtree-simbench run --workload drop --rate 1500000 --seconds 2 --warmup 2 --skip-seconds 29 --seed N`. Counts of operations are in real terms.

## One seed had flattered us

The 600 to 770 ms of [mirrors](../mirrors.md) and [the one plan](../one-plan.md) came from one or two seeds. On seeds 1 to 6, 19baa83 took 602, 1,029, 1,007, 1,519, 650 and 1,249 ms.
A seed draws the cold home's machine, and a slow one lengthens every link of the chain.

## The trace

Every process's counters, windows and queues were read each 10 ms. This is 19baa83. The event is asked for 1.2M operations a second, and one home serves about 150,000.

| What happens | Seed 1, ms | Seed 4, ms |
|---|---|---|
| At a fifth of the rate, only about 170 of the 400 clients use a relay: they keep the toll too low for the rest. So the first windows arrive in over 8,000 direct packets | 0 to 100 | 0 to 200 |
| All clients have heard the price, and relay. The home takes turns of 40 ms or more, and refuses what it cannot admit | 150 | 210 |
| Relays have had two offers, and fetch their first leaves | 200 | 290 |
| The new homes adopt their slices, which ends those mirrors | 230 | 330 |
| Little is served. The calls wait in the old group's windows, each reply corrects the route of one slice, and every call and reply passes through the old home | to 260 | to 500 |
| Each new home gets a first window from each client, much of it direct, and is buried in its turn | 270 to 360 | 510 to 620 |
| Mirrors answer half of the reads that are being offered | 370 | 570 |
| The most calls that are queued at clients | 270,000 | 490,000 |
| The queues are empty | 700 | after 1,000 |

The old home still got thousands of stale operations in each turn 400 ms after its keys had left. Calls that timed out went direct, and so buried the homes that were slowest.

Of the suspicions, the direct flood and the slow start of mirrors were right. Windows do hold reads that a mirror would answer, but they open within a few round trips once it does.
The plan does spread for reads that mirrors then take, **and that turned out to be what saves it.**

## The changes

1. **One packet at a time goes straight to a home.** A server states how many clients it has. If a packet from each would take it longer than a detour, a client whose traffic is skewed relays any call whose home has not yet
   answered its last packet, or that has waited for a window. The second covers the new homes after a move. The rule rests while no server has time to spare.
2. **A relay follows its own newer route.** It sees the corrections for all its clients, so their stale calls need not pass through the old home.
3. **A refused call's demand counts.** It was lost to the plan, at the very time that up to half of a turn's calls were refused.
4. **Writes are marked whenever the server is congested,** as before 5e4d5ee. Spared, 32,000 were out at once, and filled the turns of a home that was trying to move its keys.

| Slowest call, ms | Seeds 1 to 6, which chose the design | Seeds 7 to 12, run once afterwards |
|---|---|---|
| The old control, efa073e | | 821, 658, 912, 662, 943, 824 |
| Main: 19baa83, and then about 13f61e1 | 602, 1,029, 1,007, 1,519, 650, 1,249 | 1,199, 786, 1,033, 1,411, 1,091, 1,061 |
| **With the four changes** | 486, 455, 630, 823, 526, 618 | 980, 555, 650, 520, **1,360**, 770 |

No run had an error or a wrong answer. So main is worse than the old control on all six fresh seeds, and the changes are better than it on four. Seed 11 got worse, and was not traced.
The last row also has main's later fixes to the price of a check. On seeds 7 to 12, the lookups that were due after the first 250 ms still had a p99 of 190 to 980 ms.

Elsewhere, with one seed: `uniform` at 700,000 is unchanged. `onsale` at 1.5M has a p99 of 29 / 35 ms against 28 / 33, for 18.4 µs at the servers against 20.7. `shift` at 450,000 on the quarter fleet is unchanged, and its capacity was not searched.

**They fail one test,** `Plan.AHomeThatIsAskedForFarMore...`, in which twelve clients meet an opening: the writes' p99 is 61 ms, against a limit of 50. The likely cause is the fourth change, though that was not isolated.
With few clients, spared writes cost the home little. The cure should serve both cases, and the test should stay as it is. The simulator's stories and seeds have not been run on these changes.

## What else was tried

The runs are chaotic: a change that should not matter moves one by a third. So only large differences mean anything.

| Option | Slowest call, ms | |
|---|---|---|
| Every client is always one of a crowd, and nothing else | 604, 983, 688, 717 on seeds 1 to 4 | The first turns are shorter, and the rest of the chain is not |
| An early form of 1, with 2 | 598, 826, 896, 784, 604, 1,052 | |
| Writes spared, against marked | 766, 725, 1,030 against 665, 558, 528, on seeds 2, 3, 6 | Hence 4. The parts of 2 and 3 were not measured alone |
| Relays mirror whatever they read | 685, 860 on seeds 1 and 2; in a crowd, 1,288 and 1,445 | Mirrors answer from 100 ms. The plan then makes 4 to 7 moves |
| A mirror begins on the first offer, and is begun again at once after a move | 1,078, 522, 567, 1,524, 1,074, 612 | We had chosen it on seeds 2, 3 and 6 |
| Only the second of those | 509, 473, 560, 735, 432, 694 | No clear gain for its fifty lines |
| A server works for 6 ms in a turn and queues the rest, so that checks and moves go first | 1,614, 2,083 on seeds 3 and 4; in a crowd, 2,195 and 1,012 | The first plan used only two servers, which were hot already. Each had to spread again |
| A call's first retry may still use a relay or a mirror | Not separable from the noise | It would slow the way round a faulty relay |

**Why early mirrors hurt.** The plan sees only what reaches the home, so it spreads the writes over three to five servers. The moves end the mirrors. By then the mirrors' unmarked answers have opened the clients' windows wide,
and some 15,000 reads reach one server in a turn. It spreads again, and that ends the mirrors again.

## What is left

- **A move should not end a mirror.** If a slice took its feed along, and a check could wait out a seal, early mirrors and a narrow spread would both be safe. That looks like the way to 250 ms.
- **Windows at 400 clients cannot keep a home's turn short.** At their narrowest they let 3,200 calls out. A window at each relay could, and the calls would then wait where a mirror can answer them.
- The scale of 8 overstates the direct flood. A client's first operation stands for eight packets, it takes eight times as long to find a home hot, and the narrowest window is twice too wide.
  It also hides how often uniform traffic overlaps at a home, which is why the first change asks for skew.
- The simulator is nevertheless kinder than real fleets have been.
