# Attempts to break the quick answers

**Decision.** Nothing was changed. A review of [reads that are answered on arrival](../witnesses.md), unlogged losers, repeats through a second relay, the generations of request IDs and the flat decoder
found no stale read, no seat sold twice, no *no* that took effect, and no loss. Neither did 18 runs of real programs under faults, nor 120 new seeds.
It found one gap in the tests: no stored cluster of feature level 4 was opened. `tests/old_data` now has one.
It did not cover the new rules of time, beyond what provisional answers ask of them.

## What was run

The servers were built from about f743b37, and the simulator a few commits earlier. Later commits were not run.
A few times a second, a random server was paused for 15 to 80 ms, which is enough to make clients repeat their calls, or for up to 0.9 s, which is enough to depose it.
Now and then two were paused in turn, or one was killed or wiped. *Cuts* were of one server, one way or both, for up to a second.
The benchmark offered 2,500 calls a second, with nodes of 512 bytes so that keys moved. Every run ended with `roamtree verify`, which compares the replicas.

| Calls | Cluster | Judged by | Size |
|---|---|---|---|
| `hotkey` | Relays with a gap of 3 ms; direct, with cuts; the fetch policy through relays with no gap, with cuts and TLS | The checker | 153,000 calls |
| `onsale` with holds | Relays with a gap | The checker | 106,000 calls |
| `onsale` from clients of 0.4.0, and of 0.5.0 | Level 5, relays with a gap, TLS | The checker | 156,000 calls |
| `checkout`; `payments --counter` | Relays, with cuts | The benchmark's books | 140,000 writes |
| 12 clients that raise 3 counters by compare-and-set, and take 3 locks by `insert` | Relays with a gap; direct, with cuts; relays with no gap, with cuts | Each counter equals its wins. No value that was told *no* is read. No read is below an acknowledged win. No lock has two holders | 64,000 wins, 198,000 noes |
| The same | Direct, and relays. The home is drained three times, during pauses and jumps of wall clocks | The same | 24,000 wins, 73,000 noes |
| `checkout` with request IDs; `onsale` with holds and TLS | One and then two new servers beside 0.5.0, and then the upgrade | The books or the checker; `verify` also while mixed | 100 s |
| `onsale` with request IDs and holds | The same beside 0.4.0 | The same | 106,000 calls |
| Writes under request IDs, some with results of 16 KB, each retried after its key had been deleted | Begun on 0.5.0, upgraded, with over 70 moves and a wiped disk | The first result, and the key stays deleted | 400 MB of results, 85,000 retries |
| The same, with retries from 585 s to 675 s, as the IDs grow too old | The same | The first result, or *unknown* once ten minutes have passed | 164,000 late retries, half of them *unknown* |

All of these passed. So did 60 seeds of `passing-faults` from 7700001, and 20 each of `lasting-one-way-cut`, `slow-clock` and `followed-jumps` from 7710001.

The runs have limits. None was near capacity, and a paused process's clocks went on. No bug was planted to show that the scripts would notice it, and the scripts were not kept.
That generations closed and were dropped is inferred from the size and age of the results, since no counter shows it.

## What was only read

| Suspicion | Why it fails |
|---|---|
| A repeat wins, and then the first attempt, which is marked, loses to that very row | The repeat is still in doubt, so the *no* is not accepted |
| A deposed home, or a shipper with no witness, refuses a write that it had logged | Only reads and losers reach a batch. `Home::run` logs nothing while one is open, and a refusal rules out only its own attempt |
| A witness answers before a read that waited for its packet had begun | The flush is stamped when the packet leaves, so that question is too early to count |
| The members change between the witness's answer and the read | The home names the voters and the quorum by its latest membership, as for its own round |
| A stale home gives a scan's first rows, and the next home stops at what is left of the limit | The client counts rows itself, and joins chunks only by their fences |
| A later check is answered on arrival while an earlier one waits, so a mirror has newer rows than pins | The missing pins were made after the read began, so their writes may come after it |
| A leaf that was found ahead is evicted or changed within its packet | Both happen only in the turn that follows |
| A record in an old generation hides a newer one | No record is ever replaced |
| A generation is dropped while one of its IDs could still run | Both rules are `date <= horizon` |
| Changes in place, shared resolutions, owed time or skipped runs make a new replica differ from an old one | The first three wait for level 5. A run is skipped only where a probe would have ruled it out in the same leaf |
| A field stays in a reused message | The message and each spare part are cleared first |
| The decoder skips a role's check | That check reads the packet's bytes before any parsing |

## Two things to know

**A write that is in flight when its machine is cloned can now get two answers.** One copy may be told *no*, which leaves no record, and the other may retry later and win.
It still takes effect at most once, and each copy's answer is true of its own call. Before, both copies got the first result. A request ID keeps that.

**`replace_with_refusals` decodes into the reply that `for_each_reply` lends to its caller.** If a home stepped down in the middle of `Walker::receive`, an unconfirmed reply would take the place of the one being passed back.
No path to that was found: while that function still needs its reply, it reaches only the home of group 0, which keeps no batches.
