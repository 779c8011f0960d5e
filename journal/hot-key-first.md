# A hot key goes first, and stays where it is

**Decision.** A client whose write has queued for a key behind other groups sends the steps on that key first from then on, so that the key's home decides and nobody takes turns.
The time that a home spends on other groups' parts counts as its writes' cost, so the plan no longer hands the key from server to server. Pins, commit records and steps are cheaper to keep and to read.
No message, log entry or step of the protocol is new, so [the model](../tools/model/contention.h) stands as it was: it already lets any key decide.
A counter now serves about the same wherever it stands, unless the write has a request ID. **It still bears half of the 50,000 a second that is wanted,** and plain payments gain less than a tenth.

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

MEASUREMENTS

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
