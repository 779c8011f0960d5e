# The outside check of 0.6.0

**On commit ef6035b, no write was lost, none ran twice, no read was stale and no hold ended early,** in 27.8 million calls under 814 faults.
One promise broke, and was [mended later](../bugs/late-holds-with-right-clocks.md), as were the three tests that had been loosened: in one upgrade from 0.4.0, five writes met holds 7 to 20 ms after their end (G25).
I3 broke twice within the limits that the documents admit. 82 promises held, and none went unexercised. `all` exited with 1.
The check now covers relays for all traffic, witnesses, unlogged losers, and upgrades from 0.5.0 and 0.4.0, with TLS and without.
It was run once, by somebody who wrote none of the release, and no run was repeated.

## The run

It took 12.6 minutes on 32 cores, six runs at a time, with the machine to itself. `upgrade0` begins with 44c0591, and `upgrade1` with 63f39dd.

```
run              seed minutes     calls faults clients' mirrors relays' mirrors   relayed topologies witnessed  unlogged     moves    splits demotions   expired snapshots  broken
sleepers       781089    11.6   2679069    292           145829             371         0          0   1436755     32381       700      5594        90       805       273  -
lasting        804531     5.9   2150128     13           192936             967         0          0   1664394     40573       607      4751         7      1078       131  -
limits         852192     3.9   1319226      9            85569              38         0          0    770698     18752        30       811         8       519        42  (I3)
single         749825     3.8   2921636     34           359592           29740   2519901          4     96622     47635       277      5744        19       594        48  -
relayed        699471     3.4   1406343     42           103989            6837   1466836         11    117003    179436       147      3724        15       607         2  -
reshaped       609684     3.3   1136944     79            75704            8492    594796         68    254538    114102       269      2812        29       191        47  -
witnessed      986059     2.8   1368194     40           110081             534         0          0    773085    148397       286      3338        17       287        16  -
twins          763739     2.8   2215343     10           259770            2747         0          0   2321268     62749       521      4574        11       440        57  -
zones          732155     3.3   1771525     58           190962            1392         0          0   1171059     32310       427      3880        19       594       168  -
three          921765     3.8   2048888     59           189110             113         0          0   1006118     29194        99      4767         5       608       170  -
clocks         328701     3.0   1557081     26           176299           12324   1484604          3     86101     29335       282      4253         6       397         0  -
no-daemon      722141     2.6   1458003     13           163567             915         0          0   1079499     29211       292      4021         2       521         0  -
damage         766621     2.6   1978341     26           250974            1544         0          0   1374886     37143       434      4490         2       518        61  -
large          256921     2.2    683047     52            54722             199         0          0    392895      9696       287      1539        14       280        87  -
rescue          21645     1.8    944821      2           114506             683         0          0    725930     19602       138      3023         6       262         1  -
clean           63332     1.2    754623      7            90229            1641    196708          2    405532     16088       125      2547         2       311         0  -
upgrade0       353644     1.5    367101     13            19486            7791    246174          2     35308      2537        72      2086         4       176         4  -
upgrade0-tls   800350     1.5    351024     13            19973           27684    215230          2     45280      2514        75      1790         3       197         2  -
upgrade1       906163     1.5    374574     13            20533             511    177792          2     42518      2576        99      1912         4       229         6  -
upgrade1-tls   382937     1.4    335632     13            16434            3965    218463          2     40291      1917        65      2062         4       207         1  G1 G25 O4 S1
```

Servers relayed 7.1 million operations, sent 13.8 million batches of replies to be witnessed, and answered 0.9 million writes with no log entry.
The record has 440,000 inserts of holds that lost with no ID, the control's among them. No counter says how many of those went unlogged.
The control and all 22 falsified answers failed, as they must.

## Each broken promise

### G25: below feature level 4, a hold can last longer though every clock is right

| Key | Time to live | Answered | A write that met it began | Late by | That write |
|---|---|---|---|---|---|
| k033751 | 137 ms | 18829.921 s | 18830.071 s | 13 ms | An insert with an ID, which lost |
| k033723 | 101 ms | 18830.672 s | 18830.780 s | 7 ms | An insert with none, which lost |
| k033763 | 98 ms | 18831.715 s | 18831.828 s | 14 ms | An erase, which returned it |
| k033751 | 706 ms | 18831.127 s | 18831.846 s | 12 ms | A conditional erase, which won |
| k033811 | 47 ms | 18834.649 s | 18834.717 s | 20 ms | An insert with no ID, which lost |

All five were in one hot range, while `upgrade_held` kept the cluster at level 3. For the first four, every server had run the new program since 18825.8 s. One server had lost its power and its disk before that.
The level rose at 18836.1 s, and no write met an ended hold afterwards. Three of the five were logged, so unlogged losers are not the cause. Each write *began* after the end, so a slow answer does not explain it.

While an older program may lead next, a home dates a hold by the members' bare clocks, and ends it by their votes ([why](../anchors-during-an-upgrade.md)).
An anchor can put a vote a round trip behind its clock, and the time catches up only once it lags by 100 ms (`kMostLagBehindOlderHomesMs`). Until then each new hold gains the lag.
**This is inferred from the record and the code, since anchors are not in the servers' logs.** No story reproduces it.

The manual at that commit admitted late holds in this upgrade only while clocks are over a second apart. The error is on the safe side. The rig's allowance was not widened, so **this line can recur**.
The other upgrade from 0.4.0 passed, which proves little: only a few writes a second come within 30 ms of a hold's end.

G1, O4 and S1 are marked only because the rig charges a wrong answer to its run and its last fault too.

### I3, as admitted

In `limits`, 22 of 50 keys waited after a power cut that one server did not return from, and 26 after one of two voters was lost. Both served again after the documented remedy.

## Trials beforehand

- **The rig sees a wrong unlogged no.** A library that accepts any no broke 10 keys' orders in one minute of `relays_pause_in_turn`, `relay_mute`, `late_answers` and `relay_stutters`. With the true library, those faults passed.
- **Two trials of 23405a1 failed on an overloaded machine,** with no wrong answer. For 7 to 10 s, calls that had taken a few milliseconds took 0.2 to 8 s. That broke G50 once, and I2 once, with 3,288 failed calls.
  The recorders were themselves woken 10 to 40 ms late, and in the first case a second cluster slowed at the same instant. Whether the clients' windows make such starvation worse was not found out. The record now notes how many threads want a core.
- **`all` went on in the current folder** if it could not make its own. It now stops.

## Replaced fault tests

These were read against their old forms. No check against an early end, a loss or a stale read became weaker.

| Was weaker | Now |
|---|---|
| With no time daemon, the simulator let a conditional write meet a hold 2.1 s late, where it had allowed 2 s | Restored |
| The rig's G50 excused any write that hung beside served ones | Only while a group's time is wrong |
| The test of long results ran only with small nodes | It runs with both sizes |
| The loss of the busiest machine went with the simulated benchmark | `LoadBudget` has it again |
| `Plan.AHomeThatIsAskedForFarMoreThanItCanServeSpreadsItInOneStep` went too | No successor |
| `NorDoesAMachineThatWasPausedDuringAReboot` allows 15 s more lateness, and `AndRebootsInTurnAfterACorrection` 2 s | Still so. [The promise](../../docs/time.md) was narrowed for the upgrade from 0.4.0 |
| With no time daemon, a hold with under a minute left may gain 10 ms at a move, where it kept its end | Still so, as the price of never ending early |

## Not checked from outside

- A witness as the only guard. A paused process's clocks run on, so a deposed home also knows that its lease has ended.
- A cluster that chooses relays by itself, which needs more clients. The rig sets them.
- That an *unknown* `claim` or `take` does not overtake its client's later calls.
- All that [the last check](outside-check-of-0.5.0.md#not-checked-from-outside) left out.
