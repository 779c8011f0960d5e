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


## A second review, by reading alone

Somebody who wrote none of them compared the remaining altered tests, and the repairs above, with efa073e. Nothing was built or run, no bug was planted, and what is proposed here is not done.

| Test | Justified? | As strict? |
|---|---|---|
| `SlowServer.ThatIsOverworked…` | Yes: its setting is gone | Yes. The detector's rule is unchanged. That the home would move without the rule was not shown |
| `EngineTest.TheWriteThatHoldsBack…` | Yes: a further refusal narrows the window, and so need not free a place | For the order of the queue, yes. But the place is now freed by `UNAVAILABLE`, and a full session says `OVERLOADED`. It should refuse all of `second` so, and expect "late" to go first |
| `EventLoop.ABusyTurn…` | Yes: the pace now begins at zero | Yes. No test of the transport shows that it sets the pace |
| `Relays.AreAskedOfManyCallersOnly`, `…AreNotCountedOn…` | Yes: no home counts its callers, and every policy may use a relay | `RelaysTest.AreUsedOnlyForAHomeThatIsShortOfPackets` replaces the first, but with invented signals. A story should show that a few writers of one key are never relayed |
| `slivers_test`, `health_test`, `relay_test` (b6a85fa) | Yes | Yes. Outages must be gone at once; only the verdict "healthy" waits 100 ms, after the clock is put right |
| Calls from callbacks (9e4f830) | Yes | Stricter. It has dice of its own, so no other draw changes |
| `choice_test` (7f0b0af) | Yes | Nearly. It crosses each change once, where the old test did so twice with the same clients, and it lets each client fetch again once |
| `choice_test` (e507d78) | **The reason is plausible, but the limit went from 2 s to 59 s in the commit that fixed the price** | **No.** The old story allowed each client about 800 reads, and this one about 5,000. It looks at one second, just after ten seconds of the mix that hardly writes. It should keep the writing mix throughout, and take its limit from the price of the leaves and the loss on a read |
| The interceptor (0348719) | Yes | Stricter: released messages had been ignored |
| `group/testing.h` (ca506b5) | Yes | Stricter |
| The gateway whose cluster is down | Yes: `PING` was changed on purpose | Yes. `ECHO` shows that it still answers, and `test_gateway_health.py` that `PONG` returns |
| `StatusTest`, "for want of" | Yes: with a majority up, the old advice was wrong | Nearly. The moved assertion no longer names the group, and should begin "in group" as it did |
| The status page's hue (648f5c2) | Yes | Yes. No other colour of that view, nor a mixture of them, has green above both blue and twice the red |
| The metrics' count (8c647ef) | Yes | Nearly. An operation still counts once, but all could be labelled as relayed. It should also ask that some were shipped |

**HTTP without a certificate.** No way was found to more than the status of `/healthz` and `/readyz`. The library sees only the first line and `Host`, of about 16 KiB at most, and the path is compared exactly after decoding. Three things should be mended.

- It fails open. `answer_to` and `denial_of` take a null `request.ssl` to mean that the port has no TLS. If `BIO_new_ssl` fails for want of memory, `BIO_push` returns the bare socket, and a caller in plain text is treated as an operator. That is unlikely, and older than this change. The connection should be dropped.
- A stranger can now hold up the thread that accepts. Closing the oldest connection waits for its handler, and a gateway's `/readyz` takes up to 2 s while its cluster is down. A stream of those can make `/healthz` late, and so have a sound gateway restarted. On a server, each probe has the event loop take the whole snapshot of the metrics, though at most once in a turn.
- Strangers now reach `read_head`, `keep_only_host` and the library's parser, and no fuzzer does.

**Another cluster's directory query.** No way to a wrong answer was found. Everything else in such a packet is dropped, the asker rejects the answer for its cluster's number, and whoever named no cluster could always ask.
But one address that has passed to another cluster makes every failure say "Another cluster now answers… restart this program", until the client's own cluster next answers a query. In an outage that is bad advice, and it should name the address.
No unit test sends a foreign packet that holds both a query and a write.

Since that review, `TheWriteThatHoldsBack…` refuses with `OVERLOADED` as it asked, `StatusTest` names the groups again, and a connection whose TLS cannot be set up stops the process instead of being served in the clear.
The rest were taken up later:

| Finding | Now |
|---|---|
| `choice_test` looks at one second, after a mix that hardly writes | `Choice.AMirrorThatLosesOnEveryReadIsGivenUpForGood` writes throughout, and looks at 24 seconds. Its limit is 56 s, just under the older story's, and is not derived, since a process prices its own work. It takes 45 s, and took 28 before reads were confirmed; a first draft with a limit of 32 s failed then. `RentOrBuy.AMirrorIsGivenUpOnceItHasLost…` takes its limit from the prices, to the read |
| No test shows that the transport sets the pace | `TransportTest.SetsThePaceOfALoopThatIsWokenLate` |
| No story shows that a few callers of one key are not relayed | `Relays.AreNotUsedByAFewCallersOfOneKey`, with real prices. One call in a hundred is a write |
| All operations could be labelled as relayed | The test of the metrics asks that some were shipped |
| No test sends a foreign packet with a query and a write | `TransportTest.KeepsOnlyTheDirectoryQueryOfAnotherClustersPacket` |
| A stranger holds up the HTTP port, and no fuzzer reaches its parser | That is X6, in [the list of bugs](../bugs/README.md#bugs) |
| "Another cluster now answers" should name the address | It does, and `test_it_says_so_when_its_cluster_was_created_afresh` checks that |

Somebody else then read those additions. Each only adds to the tests, and answers its finding, but for the first: 56 s is not the 2 s of the original story, and was chosen after 32 s had failed.
So only the unit test says *when* a mirror is given up. The new story shows that it stays so, and now also looks for wrong answers. No bug was planted against any of them.
