# The fixes of 0.8.0: their cost, and the attempts to break them

The bugs of 0.7.0 were fixed in two batches, each bug with [its own entry](README.md#bugs-of-070).
The first batch cost the main workload nothing that four runs could show. [The second](#the-second-batch) made its median write 1.6 ms slower. Some fixes cost availability, as listed below.
After each batch, testers who had written no fix found about thirty more bugs, of which the fixes had caused up to a dozen.
[The README](../../README.md#known-issues) lists all that is still open.

## Speed

`scripts/measure --row busy --quick --batch-ms 1 --rate 700000 --ramp --warmup 5`, on an otherwise idle virtual AMD EPYC of 32 cores. 2c94c12 and 1a7c8a02 ran in turn. No run had an error or a wrong answer.

| Run | Writes' p99 (ms) | Lookups' p99 (ms) | Servers' CPU for a call (µs) | Clients' (µs) | The cores waited for the host (s) |
|---|---|---|---|---|---|
| 0.7.0 | 12.8 | 7.9 | 14.8 | 12.1 | 47 |
| 0.8.0 | 13.6 | 7.5 | 14.6 | 12.1 | 61 |
| 0.7.0 | 12.8 | 7.1 | 14.5 | 12.0 | 41 |
| 0.8.0 | 7.0 | 3.8 | 15.9 | 11.4 | 2 |
| 0.7.0 | 9.4 | 5.0 | 15.0 | 11.9 | 14 |
| 0.8.0 | 9.8 | 5.0 | 15.1 | 11.8 | 20 |
| 0.7.0 | 6.5 | 3.7 | 15.4 | 11.4 | 5 |
| 0.8.0 | 6.8 | 3.8 | 15.8 | 11.3 | 2 |

The p99 follows the host's waits, and not the release. The fixes were measured only together. This workload uses no gateway, watch or write across groups, so the costs that those entries give are reasoned.

## Availability

- A restarted server is `healthy` only once it has read all its data (F1).
- An emptied server whose `join` names no live member waits, and addresses that lead to two clusters are refused (J1, J2).
- A close or an exit with an unknown write takes up to 2 s more (U1).
- A gateway holds a write after a silence for 5 ms and four round trips, and refuses some after a stall (D2).
- A restore needs group 0, and a standby takes no writes and gives no backups (R2, R5, R22).
- An `atomic` across groups is refused while the holds that it reads keep ending (T10).

## The attempts to break the fixes

| Tester of | Tried | Found, and fixed | Found, and open |
|---|---|---|---|
| Restores | R1, R2, R7, R18, R22 and R26 through an upgrade, with both releases' commands. The rest of R only by reading | An interrupted restore was forgotten in an upgrade; a refill skipped rows; R1 after an old command; R26 with no standby | R2 with an old feeder, and a rest of R26 |
| Recovery | J1 to J3, F1, F2 and F11 to F13, and a rolling upgrade with TLS | A bad patch kept a server from starting; `verify` passed beside a dead server; `init` on a server that a cluster calls | F11, F20, F21, J6 |
| Libraries and watches | 7,900 cancelled calls under faults, U4 to U6, U10, and five kinds of watcher. U3, U8, U11, V3 to V10 and Z1 only by reading and by their scripts | A forked parent's write; iterators could not be closed; a polled watch never began; a stale empty batch; half a millisecond | |
| Time and the command | T2, T3, T6, T10, T12, U7, Z2, Z7, D13, R21, Y2, Y3, Y5 and Y6. T1, T5, T11, Y1 and Y4 only by reading and by their scripts | A starved erasure; the tutorial's repeated purchase | T10, T13 to T15, Z9 |
| Rescues | F3 to F5, F7, F8, F15 and F17, also with TLS and mixed releases | A freed leaf hid a sound copy; an old leaf was preferred; a trial named a false loss | F5 |
| The gateway | D1 to D7, D9, D10, Z3, Z4 and Z8, with real clients | A pipeline ran on in a cut; database 0 after an `MGET` | D3 |

F6, F16, F18, J5 and the fixes in the third column were left to the testers of the second batch.

The same testers checked each older test that a fix had changed, and found six weaker. Four have been made strict again: `Damage.*`, `SequencerTest.AUseThatIsForgottenStillCounts`, the gateway's fuzzer, and the model of a standby at level 6, which had been deleted.
Three stories of the salvage no longer hit its last step with their faults. `EverythingRestartsWithOneDiskEmptyOrDamaged` no longer has a server that joins only itself, since J1's fix makes that one wait. The fuzzer still lets `EXEC` close a connection whose transaction has had an error. The new model of restores does not check that an earlier feeder stops.

## Seen, and not traced

- `test_so_it_has_for_a_client_that_does_nothing_in_between[is stopped-alice]` failed once on a loaded machine, and passed 60 times of 60 on 0.7.0. By reading, a stop between the two readings of the clock in `ClockWatch::look` would do that.
- `test_an_interrupted_restore_can_be_run_again` once timed out in its set-up, at low priority and a load average of 90.
- An `atomic` that fails on a hold which its own earlier step made was still told a wrong `ttl`, if the groups' times differ. `AtomicHolds.SoIsThatOfOneWhichAnEarlierStepHasMade` now shows it right.

## The second batch

By the same command and on the same kind of machine, 2c94c12 and 72403aa0 ran in turn. No run had an error or a wrong answer. Both loaded their 20 million keys in 6 to 8 s.

| Run | Writes' p50 (ms) | Writes' p99 | Lookups' p99 | Servers' CPU for a call (µs) | Clients' | The cores waited for the host (s) |
|---|---|---|---|---|---|---|
| 0.7.0 | 2.9 | 6.4 | 4.0 | 15.3 | 10.8 | 1 |
| 0.8.0 | 4.5 | 7.1 | 3.7 | 15.7 | 10.7 | 0 |
| 0.7.0 | 3.1 | 7.7 | 4.2 | 15.2 | 11.6 | 12 |
| 0.8.0 | 4.7 | 7.6 | 3.9 | 15.9 | 10.9 | 1 |
| 0.7.0 | 3.0 | 6.2 | 3.6 | 15.4 | 11.5 | 4 |
| 0.8.0 | 4.6 | 7.5 | 3.9 | 16.1 | 10.8 | 0 |
| 0.7.0 | 3.4 | 10.7 | 5.8 | 14.6 | 11.3 | 24 |
| 0.8.0 | 5.5 | 9.8 | 4.5 | 16.0 | 12.0 | 19 |

After the last fixes, 76ecae5a ran three times on a busier host. Its writes' p99 was 18.8, 16.0 and 10.7 ms, with waits of 55, 20 and 10 s; 0.7.0 had 6.2, 10.9 and 10.3, with 7, 22 and 43 s. Those runs cannot tell whether the last fixes cost anything more.

Nearly all of the table's difference is [U13](U13-a-cloned-write-gets-two-answers.md), which was measured by itself. So was [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md).
With syncs of 1.5 s on one member, [E11](E11-members-never-caught-up.md)'s fix cut its groups' writes to about a fifth. The other entries give their own costs in availability.

Three testers first went through the first batch:

| Tester of | Tried | Found |
|---|---|---|
| Clients | The gateway's fixes; V5, V8 to V10, U9, U11, U15 and Z1; 31,000 given-up writes. U3, U8, V3, V4, V6 and V7 only by reading and by their scripts | D14 to D17, V14 to V16 |
| Backups | 69 rounds of restores under faults, six upgrades with a standby, 24 planned switches, and F6 | R29 to R35, and more of R2 and F6 |
| The promises | 5.4 million recorded calls under 268 faults; pre-votes, F16, F18, J5, T1, T5, T11, Y1 and Y4 | F22 to F24, J7, J8, V17, V18 |

Five more then tried to break the second. The bugs in bold were caused by its fixes.

| Tester of | Tried | Found |
|---|---|---|
| The gateway | D3, D12, D14, D15 | **D18 to D20**, D21 to D24 |
| Holds | T4, T7 to T10, T13, T15, U13 | **T16**, T17 to T20. Their fixer found T22 |
| Disks | E1, E2, E17, F11, F21 to F24 | **F25**, E22, **a refused delete** (under E1), and a lost identity and an exit (under F22) |
| Restores | R2, R20, R26, R29 to R33, F6, F7, F9 | R36, **R37**, R38, **R39**, R40 to R42. Their fixer found **R43** and R44 |
| Members | E7 to E9, E11, E13, E18 to E20, J6, F14 | J9, E30, E31, **F30**, F31 |

No tester has tried the fixes of those last finds. Nor has one tried D16, D17, V12 to V18, U14, U16, Z5, Z9, Y7, E3 to E6, E10, E12, E14, E21, F5, F10, F19, F20, J7, J8, R28, T14 or T21.

Checkers of the changed tests found these still weaker than before: no test shows that a store's fatal failure is final; and the outside check has fewer short holds, and sums all groups' changes to excuse a lost token.

`test_no_write_is_lost_with_a_log_that_is` once reported a wrong answer. Its own two keys sorted after the benchmark's, and a scan from the third last key met them. The saved data held no other foreign key there. They now sort first.

Seen, and not traced:

- 4 of 2,000 new seeds of `five-pairs` do not heal in time ([E11](E11-members-never-caught-up.md)).
- `test_a_cluster_grows_and_shrinks_three_times_and_then_repairs` had 1,862 failed calls within 7 s, once, at a load average of 130 on 32 cores.
- `test_pauses` lost its paused server once under the thread sanitizer, with no report, in the second in which the shell that had started the tests ended.
