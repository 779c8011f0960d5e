# Overload, holds that end at once, and twelve new shapes

**All three aims are missed.** Ended holds delay calls by a third of what they did in 0.8.0, and seven shapes pass where four did. In a lasting overload, a smaller share of the calls is in time than in 0.8.0.
No answer was wrong.

Servers had a core each, and clients the rest of ten cores. The machine's other 22 cores were overloaded throughout, and shared its cache. Data was on `tmpfs`, so no disk was measured:
on the shared disk, a run with ended holds failed a million calls, from before they ended. 0.8.0 is 9b24df91.

## Twice what is borne, for 30 s

Three servers, 14 clients and 4 million keys ran `onsale --holds --request-ids --policy route`. *Borne* is the last of steps of 4 s, 15% apart, with no error and a median within 50 ms. The limit is twice that step's usual p99. These are single runs.

| | The aim | 0.8.0 | 755e22bb |
|---|---|---|---|
| Borne, and the limit | | 350,000; 495 ms | 661,000; 230 ms |
| Served in the overload | | 315,000 | 733,000 |
| Within the limit | 80% of what is borne | 294,000, or 84% | 287,000, or **43%** |
| The slowest refusal: in all; in the typical second | 200 ms | 3,345; about 550 | **4,002; about 1,650** |
| Normal again after | 1 s | 0.5 s | **1.7 s** |

The two limits differ, which flatters 0.8.0. But its queues were short after five seconds, while the newer clients kept 300,000 to 500,000 calls queued to the end.

They reached the benchmark's bound of 50,000 calls in flight within 1.5 s, and it failed the excess itself. From the code, a queue that has stopped growing is taken for [callers who each wait for an answer](../../src/client/windows.h).
Those are served in order, and refused only near their timeouts. So an application that bounds its own calls in flight waits for as long as that bound takes to serve, and should choose it by the latency that it wants.

No refusal can be as quick as the aim in the first three seconds, which clients allow for a hot range to be spread.

## Three million holds end in one second

Four servers and 14 clients ran `onsale` at 400,000 a second. The builds took turns. No call failed.

| The aim is no call over 200 ms | 0.8.0 | 755e22bb | 1087836a, earlier |
|---|---|---|---|
| The slowest call, ms | 3,164; 3,721 | **893; 1,091** | 220 |
| Calls over 200 ms | 234,000; 480,000 | 108,000; 107,000 | 82 |

That is the spread of [the earlier runs](../waking-reads.md#measurements), 68 to 1,033 ms at 500,000. The last column had no run of the others beside it, so it does not show that 755e22bb is slower.
In its profile the servers were idle for 9% of those two seconds, and no function took over 6%. Every replica must rewrite every leaf, so the likeliest cure is still to treat an ended row as absent before its erasure.

## Twelve shapes

Three servers, seven clients, 500,000 keys, a round trip of 2 ms and a limit of 50 ms. The newer build was 1087836a with [three small changes](../cost-of-ids.md).
This is a short form of the test, and a harsher one. The rate is 45% of what the newer build *served* when held still and offered 1.5M, which is more than its capacity. A run lasted 12 s, so one late second fails it, and slow jumps and steps were not reached.

| Shape | Calls a second | p99 in ms (late seconds): 0.8.0 | Newer | What it is |
|---|---|---|---|---|
| 881001 | 658,000 | 966 (11) | **32 (1)** | 13 hot keys that slide |
| 881002 | 24,000 | 10 | 9 | Long scans, in bursts |
| 881003 | 310,000 | 10 | 10 | One key that slides, with 56% writes |
| 881004 | 677,000 | 43 (1) | 16 | Scattered reads, at a rate that swings |
| 881005 | 267,000 | 49 (3) | **90 (4)** | A rewrite, and 761 hot keys that slide fast |
| 881006 | 72,000 | 48 (2) | **251 (6)** | Five lanes fill downwards, with reverse scans of up to 992 rows |
| 881007 | 173,000 | 13 | 11 | Reads of 177 places |
| 881008 | 64,000 | 52 (1) | 23 | Long keys, overwrites and scans of 1,000 rows |
| 881009 | 90,000 | 64 (1) | **309 (1)** | 170 hot keys with large values, in bursts |
| 881010 | 88,000 | 35 (2) | 29 | Values of 812 bytes that are inserted and deleted |
| 881011 | 186,000 | 10 | 11 | A fill at random, with 64% writes |
| 881012 | 272,000 | 339,000 calls failed | **333 (12)** | Two queues, and a hot set that slides |

**Seven pass, where eleven should.** Two of the five failures are of one second, which may be the machine. The other three have heat that runs through the keys, and 881005 and 881006 did worse than in 0.8.0. None was traced or repeated, and the guard for moving heat has been deleted since.
