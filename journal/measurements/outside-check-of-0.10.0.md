# The outside check of 0.10.0

**Result.** Six single runs made 2.8 million calls under 105 faults. Nothing was lost, and no answer was wrong.
82 promises held, and 28 were not exercised. `all` was not run, nor were the falsified answers.
The runs were of 4bdd2110 and 73e9e903, so before calls stayed flat while they wait. The machine had a load of 80 to 140.
The check can now exit with 0: the waits that I3 itself makes exceptions for are listed, and no longer count as breaking it.

| Run | Seed | Calls | Faults |
|---|---|---|---|
| A rolling upgrade from 0.8.0, with TLS | 655356 | 266,220 | 13 |
| `limits`, `demotions`, `dead` | 845111 | 1,037,545 | 9 |
| Rescues, a kill and a power cut | 808379 | 337,217 | 2 |
| Cuts, kills, pauses and relays | 952430 | 327,082 | 7 |
| `hurricane` and `storm`, with changes of topology | 786367 | 544,612 | 53 |
| Five replicas behind relays, with TLS | 649369 | 327,311 | 21 |

The rates were 3,000 or 4,000 calls a second. The simulator passed 260 new seeds, from 65100001 and 65200001.

## Why exit code 3 is gone

The run `limits` provokes two waits that the manual admits, so `all` could never do better than 3, and a person had to read that only those were listed.
Only two faults may wait, and only with the keys of the groups that have the failed members. Any other wait was, and is, a broken promise. So the check is as strict.

## What reading found

The sampled trace, the judging of a link's queue, flat waiting and the waits for slow disks were read for ways to lose a write. None was found.

Running the original reproduction of [links that gave up before a smaller packet size was tried](../bugs/limits-met-at-run-time.md) showed that its fix missed running servers. Its own test had set the kernel's switch first.
One greedy client of a gateway still gets the others refused on a narrow link, and sales whose shared key is not first still collapse.
