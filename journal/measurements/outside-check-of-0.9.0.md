# The outside check of release 0.9.0

**Result.** In 19 runs of `tools/promises`, with 22M recorded calls and 639 faults, no answer was wrong, and no write was lost but what a rescue gave up.
99 promises held. I3 broke only in the two waits that the manual admits, and 10 were not exercised.
**These were single runs, with new seeds, and do not stand for `all`.** Only four were on the last code, 64985475.
They shared 24 cores with other work, at a load of 50 to 120. Somebody who wrote none of the changes below made them, and read those changes.

| Commit | It has | Runs and their seeds | Calls | Faults |
|---|---|---|---|---|
| 6577ec4a | The first change to cold reads, the list of gates, the gateway's rounds | `damage` 227583, `relayed` 765332 | 3.9M | 118 |
| 5cbc8657 | Also only 0.8.0 as an older program | `upgrade` 724034, `clocks` 783405, `cold` 677770, `clean` 63110, `witnessed` 390512, `limits` 973315, `rescue` 243068, `reshaped` 166743 | 8.5M | 232 |
| 2702e453 | Also the new cache, the pacer and the hints for leaves | `cold` 554017, `upgrade` 608435, `large` 624167, `single` 764566, `damage` 141695 | 7.2M | 211 |
| 64985475 | Also the hints for retry records | `upgrade` 451694, `cold` 74463, `clean` 220834, `rescue` 865214 | 2.8M | 78 |

Each `upgrade` rolled from 0.8.0 (9b24df91), back, and on to feature level 8. `cold` is new: 60 MB of rows on caches of 8 MiB, whose files keep leaving the page cache. The control lost writes, as it must.

**Not run:** `sleepers`, `lasting`, `resized`, `five`, `five-relayed`, `twins`, `zones`, `three`, `lying-clocks`, `restores`, `no-daemon`, the upgrade with TLS, and every falsified answer but `barred`. So G22, G41, G42, G63, G71, G72, G73, O15, K12, K18 were not exercised. Nothing counted whether a run reached the pacer.

## The two failures that earlier checks had

| Failure | Who was wrong | Change |
|---|---|---|
| A `verify` in the middle of a rescue exited with 1, and advised a rescue | The product | It exits with 3, and says that a rescue is unfinished |
| Writes were *unknown* after a rescue | The check. It backdates some request IDs to before the rescue, which bars them, as the manual says | Only those writes are excused, and only for ten minutes. A new ID that is falsified to *unknown* fails the run. A second reader agreed |

To excuse only the keys of the revived groups was given up unbuilt: such a group bars its old dates for every key, also for those that move to it later.
The upgrade's test that the level rose had asked for level 7, which 0.8.0 has already. It now asks for a rise in every group.

## What reading found

- Nothing in the store, the home or the removal of old programs. A cluster of 0.8.0 that was held at level 6 was also upgraded by hand, one server at a time, and kept its rows and its hold.
- The gateway's [rounds](../rounds-on-a-hot-key.md) kept less order on a far key than 0.8.0 does. That was narrowed to long queues, and the changelog names it.
- `BusyServers.ComeToRestNearTheirCapacity` had been made less strict: it had no writes, and allowed 8 s to settle where it had allowed 2. That was undone. It should charge a write at every replica.
