# Costs in the simulator

Simulated machines have cores, and each kind of work has a price, so the production code that controls load can be run and tested without a fleet.
Operations are charged by one-line hooks where they are done; packets, wake-ups and syncs are charged from outside.
To save time, one simulated operation stands for several real ones, and each packet is charged for as many real packets as it stands for.
With one figure for a fleet's speed, fitted to one of its runs, the latencies of four other runs were predicted to within a third, two of them failures.
Without that figure it missed one of those failures altogether. So it compares designs, and does not tell what an unseen fleet will carry.

**It has been removed.** It chose a control of load that lost on real machines, where the median was two to seven times that of the control before. Commit 44c0591 has the code, in `tools/simbench`, and its manual.
The count of background messages needed no prices, and is now `tools/sim/background_test.cc`.

## The problem

The simulator charged nothing for processors or packets. No server was ever busy there, so nothing was batched, relayed or moved for its load, and with `Shedder::act` emptied every test still passed.
Each idea about load cost a fleet, and was judged by a single run on it.

## How work is charged

| Option | |
|---|---|
| Charge the CPU time that the code really takes | Needs no prices. But it is not deterministic, and 520 processes that share one cache take several times as long as real ones |
| Charge only from outside, by what is in each packet | No hooks. But the whole cost would fall before `receive`, and code that times a read or a write to choose between them would see nothing |
| **Hooks for operations, and the outside for the rest** | Some fifteen calls of `note_work`, each a test of a null pointer in a real process. Only one file knows the encoding |

The real event loop blocks, and a simulated one cannot. Running it on a fiber would have shared all of its code, at the price of a library and of trouble with the sanitizers. Instead its decisions moved to
[`net::Turns`](../src/net/turns.h), which does no I/O. The simulator repeats only the few lines that wait, and the bound on the time that clients get in a turn.

A turn runs all at once, while its host's clock runs ahead. It cannot be interrupted, so it is drawn out by 1 / (1 − u^c) on a machine whose c cores are used to the share u. That was added because real servers
short of cores report more busy time than CPU time (84 against 76 µs an operation, on `uniform`), and the control of load steers by busy time.

With no prices set, nothing changed: 100 seeds gave the same trace hash before and after.

## The scale

One core simulates about 20,000 operations a second on the fleet, which carries 1.5M. The profile is flat. The simulator's own code is about an eighth of it, and the rest is production code missing the cache.
Links are now found by index, packets need no event of their own, and the log's segments are small. Huge pages saved nothing (23.6 s against 24.1), and cost 25 s more in the kernel. So rates had to come down.

Dividing the rate by k and multiplying the prices by k keeps the time that operations take. It does not keep the time that packets take, and packets are what the fleet is short of.

| Option | |
|---|---|
| Multiply a packet's price by k | Right where each operation travels alone. But a relay sends a packet in every turn at either rate, so its packets would cost k times too much |
| Leave a packet's price alone | Right for the relay. Going direct would then be k times too cheap, and batching would have nothing to gain |
| Stretch the timers and the round trip by k too | Exact, and saves nothing: it is the same run in slow motion |
| **Weigh each packet** | If a link uses the share p of its chances to send, the real one would use 1 − (1 − p)^k. The ratio lies between 1 and k, and p is estimated from how full and how frequent the link's packets are |

Wake-ups and syncs are weighed in the same way. So are checks of copies, after a wrong guess: they were first priced as operations, and `hotkey` then collapsed at a rate that the real fleet carries with ease.
Many reads share a check, so checks do not grow with the rate.

What remains of the scale, on the code of efa073e, in single runs of two to six seconds. Latencies here and below are lookup / write, in ms, and CPU is in µs for an operation.

| | Scale | p50 | p99 | Servers' CPU | Their packets in | Errors |
|---|---|---|---|---|---|---|
| 25 machines, 100 clients, 700,000: just beyond capacity | 1 | 32 / 40 | 57 / 67 | 24.3 | 0.43 | none |
| | 4 | 37 / 45 | 67 / 78 | 24.0 | 0.42 | none |
| | 8 | 40 / 49 | **338 / 348** | 22.8 | 0.42 | some |
| The fleet at 1.5M, with the first prices | 4 | 15 / 22 | 24 / 34 | 15.4 | 0.28 | none |
| | 8 | 14 / 22 | 24 / 33 | 16.1 | 0.32 | none |
| | 16 | 12 / 19 | 24 / 34 | 17.6 | **0.48** | none |

**Shares of time are kept, and counts are not.** A window of 16 calls becomes one of two, and a packet of ten operations holds one or two. The old control had many such constants, which were scaled by hand for these
runs, and beyond 8 they stop meaning anything. It also moves ranges ten times as often at 8 as on the real fleet (38 a second against 3.6), probably because its samples of keys are thinner. Rules that are stated in time need no such care.

## The fit

All runs from here on use the control of efa073e. The prices began as guesses from [profiles](hot-path.md) and from how the real runs' CPU grew with their rate, and were adjusted by hand in two rounds against
[these runs of 692de39](measurements/figures-of-0.2.0-on-a-fleet.md#every-run). The scale is 8, and each run lasted a few seconds. [The summaries](../docs/results/simulated-costs.jsonl).

| Fitted to | | p50 | p99 | Clients' CPU | Servers' CPU | Their packets in |
|---|---|---|---|---|---|---|
| `onsale`, 1.5M | real | 15 / 21 | 27 / 35 | 17.9 | 19.5 | 0.27 |
| | simulated | 15 / 23 | 29 / 38 | 16.4 | 18.3 | 0.32 |
| `route`, 500,000 | real | 3.5 / 7 | 14 / 26 | 46.0 | 52.7 | 1.22 |
| | simulated | 3.5 / 7.6 | 13 / 19 | 45.5 | 52.0 | 1.24 |
| `route`, 750,000 | real | 5.2 / 10 | 28 / 47 | 37.0 | 40.7 | 1.14 |
| | simulated | 3.7 / 8.1 | 17 / 24 | 43.1 | 48.8 | 1.22 |
| `hotkey`, 1.5M | real | 14 / 17 | 23 / 25 | 10.5 | 3.1 | 0.05 |
| | simulated | 15 / 19 | 27 / 35 | 10.8 | 4.0 | 0.06 |
| `uniform`, 600,000 | real | 5.2 / 9 | 23 / 32 | 43.4 | 76.4 | 1.20 |
| | simulated | 3.2 / 7.4 | 13 / 19 | 44.5 | 78.9 | 1.29 |

The weakest price is the tunnel's 30 µs a packet, which no counter shows. At 40, on less even machines, `route` at 750,000 had a p99 of 386, so it is not much more. The stalls were chosen to match the p99 at 1.5M.

## Predictions

**The first attempt used those prices as they were, on runs of other fleets, and was too hopeful in every one.**

| | Real p99 | Simulated |
|---|---|---|
| Two cores, 750,000 | 41 / 50 | 30 / 39 |
| Two cores, 1.1M | timed out | **33 / 43, within the limit** |
| 25 machines, 30 clients, 600,000 | 24 / 38 | 19 / 26 |
| The same at 1M | 33 / 50 | 25 / 31 |
| The same, `uniform` at 800,000 | 33 / 52 | 22 / 29 |
| 25 machines, 100 clients, 700,000 | 83 / 102 | 44 / 53 |

On the fleet of the fit it erred the other way, with a p99 of 90 / 116 at 3M against the real 38 / 47. Near a capacity, a tenth in speed decides the tail.

Fleets are known to differ in speed by a third and more. So each was given one figure, which multiplies every price, fitted to the p99 of one of its runs. Its other runs were then predicted.
This was decided after the misses above had been seen, so it is not a blind test; but no figure was changed after the run that it predicts.

| Fleet, and the run that was fitted | Predicted | Real | Simulated | Within a third |
|---|---|---|---|---|
| **Two cores,** 1.4. At 750,000, p50 16 / 23 and p99 41 / 50 are simulated as 20 / 29 and 46 / 57 | 1.1M: **a collapse** | p50 36 / 50, p99 timed out | p50 31 / 46 and 30 / 43 on two seeds, p99 timed out | Yes. The errors cannot be compared: 8% and 2% of the calls, against two million in a run of unrecorded length |
| **25 machines,** 1.35. With 30 clients at 1M, p99 33 / 50 is simulated as 35 / 42 | 100 clients, 700,000: **over the limit** | p99 83 / 102 | 67 / 78 | Yes |
| | 30 clients, 600,000 | p99 24 / 38 | 26 / 34 | Yes |
| | 30 clients, `uniform` at 800,000 | p99 33 / 52 | 29 / 37 | Yes, but it passes, and the real run just failed |
| | 30 clients, the most that is served | 2.2M | 1.96M, of 3M offered | Yes |
| **The fleet of the fit,** 0.92. At 3M, p50 18 / 25 and p99 38 / 47 are simulated as 17 / 25 and 38 / 49 | 3.5M, through an opening: **over the limit** | p50 22 / 30, p99 381 / 463, no error | p50 20 / 29, p99 timed out | **No.** It fails far harder |
| Four cores, with no figure fitted | An opening at 1.5M | p99 210, and 360 with TLS | 428 | **No** |
| **One machine,** whose prices are the first guesses | 300,000 | p50 1.5 / 3.4, p99 2.9 / 5.6, CPU 14.3 | 1.4 / 3.0, 2.5 / 4.5, 11.8 | Yes |
| | 850,000 | p50 2.0 / 4.4, p99 4.5 / 8.2, CPU 8.6 | 1.9 / 4.0, 2.9 / 5.7, 7.0 | All but the lookups' p99 |

The runs on two cores and on 25 machines are at a scale of 4, but for the one at 3M. The real ones were of 72a7bf6, one each.

## What it gets wrong

- **Writes' tails are too short.** A simulated sync never takes over 0.9 ms, and no checkpoint gets in its way.
- **Openings are too hard,** at least for the old control at a scale of 8.
- **Uniform traffic on a large index is too quick,** since nothing is read from a disk.
- **Stalls are independent of load.** On real shared hosts they seem to grow with it.
- **The prices are those of efa073e's code.** They were left so, in order that two controls are compared at the same prices. The exception is a change to a leaf, whose price was cut by a third when
  it came to be made in place (0.22 µs against 0.32 in `tree_bench`). A gain from cheaper code shows only on real processes.

## Commits

The costs and the tool are 48698a0, the drawing out of turns b11e8cb, the pricing of checks 2380561, and the fit f305017. The runs above applied these, and 612fa16, to the control of efa073e.
`roamtree-scale` became `roamtree-simbench background`.
