# Shrinking every bound in the simulator

The worst defects lay at sizes that the simulator never reached, so each seed now shrinks some bounds to near their least value.
A bound that is a setting is listed in `tools/sim/small_bounds.cc`. Any other is a `Bound`: one line, in the file that uses it.
A `Bound` lists itself and has a probe, so a batch with `--require-probes` fails if it is never reached.
It has one value in a process, and so on all simulated replicas. The real programs never change it.
Shrinking them exposed no wrong answer and no crash. It did show that the final reads and writes had been demanding a speed.

## The problem

A run has a few hundred keys and a few thousand calls. No packet was ever divided, no purge or compaction was ever cut short, and no
continuation ran out of hops. Several settings were drawn, but from ranges whose low ends no run could fill, and nothing said so.

## Options

| | |
|---|---|
| Make every constant a field of some `Settings` | About thirty constants, many in code that has no settings (`tree::Edit`, patches, the mailroom). Each would need a parameter through several constructors, a line in the fault model and a probe, and could be forgotten in any of them. Those that shape replicated state would have to be logged, though nobody would ever set them |
| A second build with smaller constants | One value for each, all at once, and a tight bound keeps the load from reaching the next |
| Larger runs | A run takes a quarter of a second. Filling one 16 MiB packet would take longer than that |
| **A process-wide value that lists itself**, like FoundationDB's knobs | Chosen. It is global state, as probes and planted bugs are, and costs a load where there was a constant |

A run shrinks none, a twentieth, a fifth or half of the bounds. Each is drawn from the seed and its own name, so adding a bound changes no other's value.
There are 29 `Bound`s. The first batch of 400 seeds reached 56 of the 58 new probes. The two others were findings:

- No slice had ever grown too much between being measured and being sealed. The allowed growth is now a setting.
- No server had ever left the directory in a random run, since that took at least ten seconds of silence. Now it may take one.

## What is not shrunk

| | Why |
|---|---|
| The sizes of keys, values, nodes and continuations; `kMaxMembers`, `kMaxServers`, `kMaxTermsInEra`, the bits of an attempt's number, the memory for parsing a packet, the answers kept in a survey | They are formats, or guard against nonsense that no simulated process sends. Unit tests and fuzzers reach them |
| The constants of the shedder, the carriers, the lanes, the relays' pool and the pace | They are tuning, with nothing beyond them |
| Buffers and spare checks kept for reuse; the table of repeated readings | Only allocation or a hint depends on them |
| The cache's overdraft | It is what guarantees progress when the cache is too small |
| The steps of a trace | No random run asks for one |
| Sockets, LMDB, the gateway and the status page | The simulator does not run them |

## What happened at the very least

As an experiment, nearly every bound went to zero or one, and up to nine in ten were shrunk at once.

| | Failed | Cause |
|---|---|---|
| Waiting rooms of 0 to 7 bytes | 97 of 600 | A room is assured a sixteenth of the bytes, which was nothing. So there was no room at all, or none for an operation that one room was just handing to the next |
| Of 16 bytes or more | 2 of 1,000 | One was slow, and passed when given 13 s for its last writes. The other lost three servers in five seconds and then wiped a disk, which had nothing to do with bounds |
| Raft's and the checkpoints' bounds at zero or one byte | At least 1 of 1,000 | Slow: a steady 12 writes a second |

So the least values that are kept leave room for an operation or two. The guess beforehand was that dividing packets, and loads
of one node at a time, would each break something. Neither did.

## The last calls had a speed limit

Even so, one seed in 500 failed. It had keys of a kilobyte in nodes of 165 bytes, a cache of 3 KB and a waiting room for one.
It answered 469 of its 522 last writes in ten seconds, steadily, and rightly refused the rest as too many.

The test was wrong: it demanded that a home serve hundreds of calls at once when it had been told to admit one. Raising the least values until that
stopped would have hidden what they are for, and a longer limit would have hidden outages.

The first remedy was to make a call again if its time ran out while others were being answered. A review found that too lax. It applied to every run that shrank
any bound at all, and it forgave a key that was refused for the whole ten seconds. Now no call is repeated, each keeps its limit, and one refusal fails the run.
Only as many are open at a time as a home admits, and only in runs that shrink a bound on admission.

That was first taken to mean the waiting room alone, and 1 of 1,000 seeds failed. Its homes logged one write at a time. They answered some of its 522 writes in every second,
but soon only 6 to 25, and refused 38 as too many. So the bounds in bytes count too. The price is that those runs end without a burst of calls, and that a call which begins later
gives its key longer to recover.

## Eight seeds in 64,000

A later batch had eight runs in which a healthy cluster left one of the last calls unanswered. There were three causes.

**A client refused what had no room to wait (six seeds).** Under the fetch policy with a cache of a few nodes, each call fetches its whole path. Calls beyond the walker's
bound were refused, backed off and competed at random for a place, and a write whose attempt timed out on the way down began again at the back. One such client
made 22,244 attempts in ten seconds and finished 45 writes. Now a client ships such a call, which needs no place there and waits its turn in a lane.
A queue in the walker was the other choice, but the lanes are that queue already, and fetching would still have been as slow as the cache is small. A server still refuses, since it has no lanes.
With the client's bounds forced to their least, the fetch policy and a deep tree, 2 of 200 other seeds failed before the change and none after it.

**A put was charged for a value that it would not return (one seed, with no bound shrunk).** Room for a retry record was judged by the value that the key held, whatever the write.
So a key with a large value could not be overwritten, though the table was only 24% full. Now only a write whose result holds the value is charged for it.

**The test's last writes began before a fault had ended (one seed).** Ending a clock fault skipped the time ahead by 83 days, and the servers ignored that jump for a second or so.
A write that was dated meanwhile, and one of whose attempts went unanswered, was then too old to recognise. That is rightly *unknown*. The last writes now wait
until such a skip has reached the servers and the clients. Waiting for the servers alone was not enough, since a client goes on by their last word for 250 ms.

## The write that a full session was waiting for

Seed 4022019 seemed to be starved by its tiny bounds on mail, but its home was refusing all of a full session's writes except the oldest, which was in doubt and sat in the client's lane behind the retries of earlier calls.
Now a write that must keep its sequence number goes first in its lane, lowest number first, so the one write that can make room is always the next to be sent.

## Fetches that no lane slowed down

In seed 5045370 the servers had room for about one node in each turn's answers and refused most fetches, so calls under the fetch policy backed off, lost their paths from a tiny cache, and began again: 19,739 refusals for 119 writes in seven seconds.
Fetches pass through no lane, so a client now ships a call whose fetch is refused for overload, as it does one that has no room to wait.
