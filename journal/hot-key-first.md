# A hot key goes first, and stays where it is

**Decision.** A client whose write has queued for a key behind other groups sends the steps on that key first from then on, so that the key's home decides and nobody takes turns.
The time that a home spends on other groups' parts counts as its writes' cost, so the plan no longer hands the key from server to server. Pins, commit records and steps are cheaper to keep and to read.
No message, log entry or step of the protocol is new, so [the model](../tools/model/contention.h) stands as it was: it already lets any key decide.
A counter now serves about the same wherever it stands, unless the write has a request ID. **It still bears half of the 50,000 a second that is wanted,** and plain payments gain about a tenth.

## What limited each

These are profiles of eight servers on a core each, with real disks, taken with `perf` before any change.

| Workload | Limit | How it showed |
|---|---|---|
| A counter that comes first | The plan, and then one core | The counter moved once or twice a second, 12 to 24% of the calls met a stale route, and in most runs no server was 80% busy. When it stayed, its server was full at 24,000 |
| A counter that comes last | The turns | No server was full. A round of G groups takes G·t / (1 − X·c), at a rate X, with t = 4 ms for a turn and c = 25 µs for a member. For 48 groups that is 190 ms at any rate, and has no end at 40,000 |
| A claim with a counter | One core, which also idles in each turn | 25 µs a claim, of which the search for its run took 22%, and that search ran again to decide whether to ask other groups |
| Plain payments | All cores | 110 µs each: two fifths in applying, a quarter on the way of requests and replies, a fifth in the kernel and on the disk's thread. No function of ours had over 4.2% |

The counter moved because only the arrival of a write was timed. Sending its parts, reading their answers and resolving them took three times as long, and counted as the server's background, which stays behind in a move.
So every other server seemed to have room for the key. The others then spread and gathered their own keys around each hop.

## Options

| Option | Judgement |
|---|---|
| The client puts the hot key first | Chosen. It ends the turns with no change to what is logged. It cannot serve a claim, or a write whose ID its caller can know, since the retry record belongs to the first key |
| Always put the first `add` first | It needs no hint, but would undo the order of a caller who has put a hotter key first |
| Learn from every fetch, or from refusals | Two homes that share a key do well by turns, and a refusal may be an outage's. So only a fetch that has waited for 15 ms and four syncs teaches |
| Ship the decision to the hot key, and keep the record at the first | It would serve request IDs too. But the write would have to be an intent that moves, marks, cancellations and rescues know of, and a claim would pin its run against its rivals. Not built |
| Have another server prepare and resolve, and the hot home only decide | By the profile below it spares that home about two fifths, which would just reach 50,000 at saturation. It needs a model of who may call an attempt aborted. Not built |
| Let each sharer of a prepare pass or fail alone | It changes what replicas apply, and what a salvage replays. Instead the one that failed goes alone, and the rest share once more |

## Measurements

Eight servers on a core each, the clients on two more, real disks and 4 million keys. Each figure is what 3 s served, with a timeout of 1 s, on one cluster and in this order. The machine's other cores were full, and runs differ by a quarter.
The builds before and after took turns, but the third run after, and the only one of 0.8.0, came later and at a lower load. No answer was wrong. **Twelve servers were not measured.**

| A second | 0.8.0 | Before | After |
|---|---|---|---|
| `payments --counter`, 25,000 offered | 26,000; none failed | 20,300, 18,800, 15,800; calls failed in all | 25,400, 22,600, 25,100; 7,541 failed in the second, and none in the others |
| The same with `--counter-last` | 800 | 8,400, 11,500, 15,200; calls failed in all | 25,600, 19,700, 25,800; 17,632 failed in the second; p50 207 to 291 ms |
| `payments --counter`, 35,000 offered | 29,700 | 17,800, 19,900, 18,300 | 22,100, 21,800, 28,800 |
| `payments`, 100,000 offered | 77,000 | 70,000, 58,000, 69,000 | 71,000, 65,000, 89,000 |
| `buy --counter`, 1,000 buyers | 13,800 | 26,700, 20,800, 18,100 | 28,200, 18,000, 31,100 |
| `checkout`, 600,000 offered, on a new cluster for the first figure | | 135,000, 103,000 | 100,000, 57,000 |

**`checkout` was worse in both runs, and that is not explained.** No server was over 80% busy, so the clients' two cores were probably the limit. With 150,000 offered both builds served all, at 40 and 43 µs each, and medians of 11 and 24 ms.

| Change | Its own gain |
|---|---|
| The client puts the hot key first | With new servers and a counter last at 20,000, the old client had a median of 230 ms and 123 failures, and the new one 6 ms and none, in one run each. At 25,000 the old client also served all, at 159 ms. So it is shown to gain time, but not rate |
| Coordination counts as a write's cost | It was not built alone. One server now stays full in nearly every run, where none was before, and that accounts for the gain of a counter that comes first |
| Reused pins, serialized commit records, inline steps, guessed places in a leaf, sharing once more | Not timed apart. Together, a plain payment in overload took 99, 110 and 88 µs against 102, 120 and 113 |
| A claim guesses that it will find a run, and goes to the next leaf by its link | The search fell from 22% of its server to 11%, in one profile each. No gain in rate is shown |

## What stands in the way

The counter's server took 35 µs for each write, at 28,700 a second. To bear 50,000 it may take about 18.

| Share of that server | |
|---|---|
| 24% | Its turn: logging decisions, sending parts, and beginning their resolution |
| 19% | Being a replica of other groups, whose parts these writes are |
| 16% | Allocating and copying, where the profile has no caller |
| 13% | Taking calls in, and dividing their steps |
| 11% | Applying and answering the decisions |
| 9% | Reading the parts' answers |
| 8% | The kernel and the disk's thread |

- **Wrong guess: that fewer allocations and searches would halve that.** They made no difference that these runs can show. The time now goes where an attempt is first touched again, milliseconds later. So it seems to be misses of the cache, though those were not counted.
- **The server serves less in overload,** 22,000 against 25,000 to 29,000. It admits 32 MiB of attempts, and its cache has 1 MiB.
- **The next steps are the other server that prepares, and a hot home that follows no busy group.** Together they would leave about 14 µs.
- **A write with a request ID still takes turns** unless its caller puts the hot key first, and so does every claim.
