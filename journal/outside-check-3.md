# A review of the tests that changed with mirrors, windows and the plan

**Decision.** Somebody who wrote none of them read each fault test that changed after efa073e, and planted the bug that it guards against where one could be named.
The random runs exercise as much as before, but for one path, which they now reach again. Three stories had become a little weaker, and are tightened.
The test of the choice had been loosened to pass, and hid two faults of the system: a mirror that did not pay was tried again several times a second, and a holder priced a check at a twentieth of a shipped read.
Both are fixed, and neither could change an answer.
The test of the plan under load passes for its own seed, but failed for three of eight, and that is open.

## The random runs

The fault model and the small bounds changed in 4e2e492, e649c47 and 274d242. No fault, limit or check was removed: what went set mechanisms that are gone.
The old figures are from the 51,200 seeds from 8,400,000, and the new from seeds 1 to 4,096 at 19baa83. The shares are of seeds 1 to 200 on each.

| | Times in a run, old | New | Share of runs, old | New |
|---|---|---|---|---|
| Faults | 170 | 174 | | |
| Moves finished | 394 | 325 | 100% | 100% |
| A hot range moved (old: to a carrier; lent) | 18; 13 | 6 | 69%; 49% | 68% |
| A branch went to join its neighbour | 23 | 22 | 81% | 88% |
| A relay passed something on | 142 | 701 | 59% | 84% |
| A client left a busy relay | 0.3 | 6.6 | 11% | 61% |
| A server answered from a copy or a mirror | 73 | 99 | 22% | 83% |
| A call queued for a full lane or window | 272 | 335 | 85% | 85% |
| A read waited for an overdue row | 25 | 15 | 19% | 13% |
| The bound on a client's rounds in a turn | 0.7 | **0** | | |

Hot ranges move less often in a run, but in as many runs. Reads probably wait less for erasures because no erasure waits for a lease any more. Clients answer 514 reads a run from mirrors, in 85% of the runs.

The last line made `--require-probes` fail. Only the later requests of a scan had begun in the middle of a turn, and 4e2e492 ended that. An application's callbacks still can, and no simulated client made a call from one.
In a fifth of the runs, every call now begins from the callback of a malformed one.

## The stories

| Test | Verdict |
|---|---|
| The three stories of a sealed leaf, in `stale_read_test` | Stricter. All three fail if a home vouches for a sealed range, and `AMirrorEndsWhenASealCutsItsRange` also if a feed outlasts a cut |
| The stories of leases in `expiry_test` | As strict, with the same margin of 10 ms. All three replacements fail if expiries are left out of the feed, and a fourth story if a mirror shows an overdue row |
| `late_hold_test` | As strict. Six of its cases fail if a mirror shows an overdue row |
| `excess_test` | As strict. Only the way to make a home say that it is busy changed, and the story still fails if a standing queue counts as overload |
| `tail_test` | Stricter: keys now descend as well |
| `slow_server_test` | As strict, by reading. All servers seemed overworked before, too |
| `slivers_test` | Was weaker. It counted finished moves, where it had counted those begun, so offers that were refused for ever would have passed. It now bounds both |
| `health_test` | Was weaker. It allowed 100 ms more for the outage to end. It must again be gone as the write returns |
| `relay_test` | Was weaker. The crowd is now brought to its relay by a second of seeming load, and nothing showed that all were still there at the pause. That is now checked. Clients may still go direct of their own accord during the pause. The two tests of who counts as a crowd went with that notion |
| `choice_test` | Was much weaker than `shift_test`. See below |

## The choice flapped

`shift_test` asked that 95% of reads follow a change of the mix within a second, that no leaf be fetched again, and that a written leaf be copied only while reads share its checks.
Its replacement asked for 90% and 80% in one direction, allowed 240 fetches a second, and left the last point out. All three are asked again, and two failed.

**A cost was forgotten a third of a second after its work stopped.** That was meant to keep one slow sample from ruling mirrors out for good. But wherever a true cost above the usual one was the reason against a mirror,
the holder forgot the reason, mirrored, measured it again, and gave up, without end. Leaves fetched by two clients, in each of nine seconds after the mirror was given up:

| | A change costs 60 µs | 30 µs, near the point of no gain |
|---|---|---|
| Before | 110 to 130 | 77 to 104 |
| Believed for up to 10 s, by the weight of the latest measurement | 29 to 64 | 0 to 36 |
| **Believed for 40 ms for each piece ever done, up to 10 s** | 32 once, otherwise 0 | 0 to 27 |

The second failed because each new try is short, and so was believed only briefly. An outdated cost is measured afresh, since one sample of 10 ms would otherwise take dozens of tries to average away.
Only the work of mirrors is treated so. The figures above were taken while all work was, which disturbed the costs that the plan goes by, and made the test below fail. The price is that a holder which measured during a bad spell may go without a mirror for 10 s.

**The sending of a check was counted nowhere.** It was timed as no shipment, inside the check's own timing, and so taken out of both. A client priced its part of a check at 85 ns, and of a shipped read at 1,772.
So a mirror, once made, seemed to pay even with a check for every read, and was never given up. A check now costs its holder at least what a shipped read does.

The new story is slower than the old in one respect. It allows a minute and not a second, since such a mirror loses under a microsecond on each read, and is rightly kept until it has lost the price of its leaves.

## What is left

`Plan.AHomeThatIsAskedForFarMoreThanItCanServeSpreadsItInOneStep` failed at 19baa83, and passes since 5e4d5ee. With seeds 1 to 8 and the meter as it was, it then failed for 3, 5 and 6, with a p99 of 68 to 159 ms. So the plan does not reliably do what the test says,
and any change of timing may fail it. It was left as it is.
