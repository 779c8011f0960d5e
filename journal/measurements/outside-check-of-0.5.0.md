# The outside check of 0.5.0

**On commit 5dcd136, no write was lost, none ran twice, no hold ended early, and no operation on several keys was torn,** in 22 million calls under 637 faults.
One promise broke in the product: with clocks 9% apart, two holds ended 0.4 s late (G27). It was [mended later](../holds-gain-every-doubt.md), and so was the rig.
One more line says `BROKEN` by a fault of the rig (G50), and I3 broke twice within the limits that the documents admit.
The other 76 promises that the rig covers held, and none went unexercised. `all` exited with 1.
It was run once, by somebody who wrote none of the release, and no run was repeated.

## The run

`tools/promises/all PREFIX FOLDER OLD_PROGRAM`, with the program of 63f39dd as the old one, took 14.5 minutes on 32 cores.
About 90 idle servers of another test were on the machine for the first seven minutes, which include both late holds.

```
run              seed minutes     calls faults clients' mirrors relays' mirrors   relayed     moves    splits demotions   expired snapshots  broken
sleepers       287114    11.8   2691237    319           290890          162742   1646662       286      6584        94       923       385  -
lasting         20997     5.9   2024926     13           331634          271351   1428826       249      5437         5      1163       155  -
limits         953478     3.8   1251533      9           145428           45916   1012025        42       821        10       561        48  (I3)
single         755616     3.8   2868808     34           527948          623043    673221       408      5779        19       488        65  -
twins          377528     3.0   2297451     10           340774          593178   1559564       326      5126        15       658        48  -
zones          771565     3.0   1556253     55           210996          220628    917553       340      3845        29       473       168  G1 G27 G28 G45 G46
three          141174     3.7   1992384     58           276052          393774    600185       110      4733         7       670       132  -
clocks         857313     2.8   1574077     26           244354          509422    598430       145      4194         7       559         0  G50
no-daemon      390454     2.5   1388336     13           220771           93723    977357       109      3982         2       726         0  -
damage         532202     2.4   1912072     26           311439          306692   1066224       170      4629         3       732        32  -
large          508749     2.2    681211     58            83240           61950    471904       181      1734        10       262        66  -
rescue         551686     1.8    917367      2           123965          261547    472932       233      3070         4       260        16  -
upgrade        118868     1.1    230370      9             9995           15324     89655        77      1128         2       116         4  -
clean          990617     0.9    554397      5            74176           47092    346454       100      1967         3       322         0  -
```

The shop, which is new, made 199,000 more calls: 65,200 `atomic`, 40,600 `claim`, 15,900 `take`, and the other four operations. Every history had an order, and all books balanced.
The control lost 2,932 acknowledged writes, and failed as it must.

## Each broken promise

### G27: a hold that is taken just after an outage pays for the clocks' drift in it

In `zones`, half of the servers' clocks run 9% slow. The rig then allows a hold to be late by 300 ms and a tenth of its life.

| Key | Time to live | Answered | Last read began | Late by | Allowed |
|---|---|---|---|---|---|
| k094307 | 222 ms | 8140.058 s | 8140.669 s | 389 ms | 322 ms |
| k027771 | 405 ms | 8149.496 s | 8150.308 s | 407 ms | 341 ms |

Both were taken in `drain_in_a_storm`, within 0.6 s of the end of a cut, of 4.5 s and 3.6 s, beside a server that had lost its disk. Calls on both keys had been waiting through the cut.
The first hold was read many times, in about 10 ms each, until it went. So its group was serving, and the hold's end was wrong: neither starved cores nor a stale copy explain it.

A hold is dated by the latest vote, and ends by the vote that a majority has reached. If only two members have votes, they may stay up to a second apart for 2 s (`kMostSpreadMs`, `kPatience`).
A right clock and a slow one drift 9% of 4.5 s apart, or 405 ms, which fits the first case. For the second that gives 364 ms with the slow clock's share of its life, so drift from before the cut, or the reboot that followed, must have added 40 ms.
**This is inferred from the record and the code, since votes are not logged.** No story reproduces it yet.

Promise 7 says that a hold lasts longer by time that no majority measured, and that of two clocks the slower counts. It does not say that a hold can pay for time from *before it was taken*.
The error is on the safe side, and clocks that differ by 100 ppm would make it half a millisecond. By the same reading, a machine that is paused with its clock could make it up to a second.

G1, G28, G45 and G46 are marked only because the rig charges a wrong answer to its run and its last fault too. The drain itself ended as promised.

### G50: the rig took one waiting write for an outage

In `clocks`, `two_wrong_at_boot` killed two members and started them a day ahead. One put of the probe was in flight. It waited for its 10 s and ended as *unknown*, while `status` said serving, 13 times.
No other call of the probe took over 3 s, the key was read 54 ms later, and 130 gets and puts on neighbouring keys succeeded meanwhile.
The leap had made the put's ID too old, which the guarantees admit under "Wall clocks". The probe has one call at a time on a key, so it mistook that for a stall.

The rig excuses such a write if it was sent after the reboot began. This one was sent 1.2 ms before. The excuse was not widened after the fact, so **this false alarm can recur.**
The right mend is for the probe to read a key while its write waits.

### I3, as admitted

In `limits`, 22 of 50 keys waited after a power cut that one server did not return from, and 8 after one of two voters was lost. Both served again after the documented remedy.

### The rig missed one falsified answer

`unsold` removed a sale's counter from the last scan. It chose one whose only write was an *unknown* claim, which may take effect during that scan, so the record was still legal.
It now removes the counter of an acknowledged claim, and on the same record that fails as it must. The other 19 falsehoods were caught.

## What was found beforehand

| | |
|---|---|
| In the product | Of two loaded rows with one key and one end, the *earlier* was stored (C5). The client dropped the later by its own idea of the time, and the home kept the earlier by another. It was mended before this run |
| The list | An edit had dropped G9 to G27, so the report would have had no line for them. It now prints any promise that a run speaks of |
| Power cuts | They kept the restart token, so none was a cold start |
| The upgrade | It accepted feature level 2, which 0.4.0 is already past |
| The control | Its disks were of different ages, which the servers now notice. They go back to one instant, and a lost write must be found |

## Replaced fault tests

These were read against their old forms, and are as strict: `StalledGroup`, `SourceRestored`, `LostSurvivor`, `DrainedServer`, `ShortTimeout`, `AnOverdueHoldIsNotRead…`, and the changed key in `test_full_disks.py`.
The deleted tests of feature levels below 3 were checked by name only, but for two. Three things are weaker:

- Two `WithoutTheTop` stories no longer cut all power. G48 was narrowed on purpose, as the changelog says.
- No test on real processes makes a backup through a running server that cannot save the new level.
- A load that skips only some rows counts as *unknown* for all its holds.

## Not checked from outside

- That a group with old disks refuses after a cold start (G61), that holds made together end together (G62), and `restore` of ranges, with `--replace` or `--only-absent` (G63, K12).
- A `take`, a `count` or a `delete-range` crossed groups only if a move happened to cut its few keys, and nothing counted that.
- The shop's holds are checked for ending early, and not for ending late. The order of its calls is judged by the project's own `roamtree-check`; only its sums and its abandoned writes are judged independently.
