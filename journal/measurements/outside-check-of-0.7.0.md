# The outside check of 0.7.0

Somebody who wrote none of the release checked it twice: [on cf0dfd35](#the-earlier-run), and on a329f63d.
**On a329f63d no write was lost and no answer was wrong,** in 33.5 million calls and 14.4 million watched changes under 1,064 faults.
99 promises held, G68 among them. I3 broke twice within the limits that the documents admit, so `all` exited with 3.
Apart from the run, one regression was found: a start no longer finds damage in a large store.
**The run did not include d338bb9a,** which lets a rescue give up on a slow copy, nor anything later.

## The last run

It was made once, and took 17 minutes on 32 cores. `upgrade0` begins with 2ac5234, `upgrade1` with 44c0591, and `upgrade2` with 63f39dd.

```
run              seed minutes     calls faults clients' mirrors relays' mirrors   relayed topologies witnessed  unlogged takeovers   watched  instants     moves    splits demotions   expired snapshots  broken
sleepers       129611    12.0   2596670    298           174675             244         0          0   1312358     30067         0   1446537       103       326      5977        75       832       238  -
clean          618766     1.6    938717      7           123102            6204    276760          2    282462     11142         0    295866        13       333      2218         4       168         0  -
lasting         87293     6.3   2175367     13           208827             822         0          0   1582521     39592         0   1218790        80       473      4936         5       793       188  -
resized        775999     4.1   1268835     56           123108             433         0          0    780538     19596         0    655353        40       548      3210         5       339       110  -
limits         305620     4.2   1372187      9           112430              23         0          0    865901     21044         0    679361        36       129       801         9       531        63  (I3)
single         832742     5.2   3767469     34           442470           52058   3608170          6    130210     48139        60   1206616        42       507      5795        16       513        82  -
relayed         96490     4.9   1908900     92           152434           17304   2408069         12    132760    214263        81   1053352        50       236      4260        12       473         0  -
reshaped       607005     4.0   1511909     79           105865           11117    834356         91    350934    159162        76    832503        40       216      3629        27       320        44  -
witnessed      617035     3.2   1510440     40           118242             565         0          0    876304    169664         0    854465        30       461      3304        22       277        18  -
five           437403     1.8    579407     11            56597             121         0          0    358426     10271         0    273407        19       106      2370        15       223        18  -
five-relayed   952738     2.5    797051     71            73092           15282    918802          8      6231     10960       141    318790        28        90      2799         9       284       152  -
twins          726084     3.0   2298738     10           274647            1785         0          0   2064932     55236         0    837682        30       491      4843        10       543        68  -
zones          451126     3.1   1635074     52           186415             564         0          0    990514     26720         0    644567        30       321      3422        27       628       137  -
three          104621     4.0   2102419     59           206503             166         0          0    954188     28188         0    727880        36       126      4803        12       622       112  -
clocks          11148     3.0   1529427     26           173557           11698   1701252          7    109937     28584        45    628351        38       228      3976         7       509        12  -
no-daemon      305040     2.5   1435964     13           157712             484         0          0    989823     24960         0    594120        34       191      3899         2       538         0  -
damage         640557     2.7   2106149     26           258880            1349         0          0   1499434     38959         0    808042        33       420      4380         1       582        26  -
large          403684     3.2   1006195     88            80212             239         0          0    597315     14399         0    566572        37       236      2365        15       411       119  -
rescue         406237     1.8    834617      2           106494             466         0          0    634938     16234         0    298307        18       299      2744         6       192         8  -
upgrade0       508248     1.6    369450     13            21432             454    168642          2    160242      6677         1     96801        10        94      1869         3       176         6  -
upgrade0-tls   617018     1.6    334709     13            16765             477    147869          2    147395      5395         0     70989         9        65      1789         4       171         2  -
upgrade1        26781     1.6    352555     13            18663            4276    255798          2     47768      2301         0     79191         9        90      1766         3       185         0  -
upgrade1-tls   988136     1.6    358791     13            20539            2789    291832          2     47452      2621         0     82020         9        94      1689         3       157         4  -
upgrade2       998172     1.6    372694     13            19688            4708    255859          2     41333      2591         0     89666         9        76      1897         4       187         1  -
upgrade2-tls   289839     1.6    374833     13            20261           13922    283985          2     50615      2648         0     89937         9        87      2030         4       174         1  -
```

The control and every falsified answer failed, as they must. G68 and G73 held with their first, stricter limits.
In `limits`, 20 of 50 keys waited after a power cut that one server did not return from, and 12 after one of two voters was lost (I3). Those faults arrange two of [the documented waits](../../docs/failures.md#restarts).

## A start no longer finds damage (G77, G16)

This was found apart from the run, on a329f63d, and **is not mended.** With [saved fingerprints](../bugs/fingerprints-outgrow-memory.md), a store of 2 MiB or more opens unread. So a damaged replica votes, and `status` says `healthy`.
Three servers held 60,000 rows of 500 bytes. Each in turn was killed, had a byte changed in 10 pages of each large store, and was started. The next followed after 3 s and `healthy`, for which the manual says to wait.

| Program | Result |
|---|---|
| 3093864b, before the change | Each start found the damage and rebuilt the replica. The dump was whole |
| a329f63d, twice | No start found it. The dump then stopped a group, which refused its keys until `rescue --accept-data-loss`. After that the dump failed again |
| The second of those, carried on | Another group needed a rescue. After it, no row was missing or wrong |
| a329f63d, with `verify` after each start | It exited with 0 after the first two starts, and with 3 after the third. So it is no guard |

No answer was wrong. But only a read or the scrub finds such damage, and that takes 30 s and 8 minutes for each GB, from each start. Until then a group that looks healthy has one sound copy fewer.
For such a group, `status` may first blame the network, and name `rescue` only after 30 s.
The rig's `rot_running` also counts on a restart to find latent damage before the next server is hit.

## Other attempts to break the new protocols

These used the command line of a329f63d, once each, with no other load.

| What | Tried | Result |
|---|---|---|
| Saved fingerprints | On one server: changed bytes, old pages of nodes, of fingerprints or of both, old files, and zeroed fingerprints. Ten of 15 rounds changed something | Every dump was right. It was not arranged that the damaged server led |
| Prefixes | 923 calls: scans both ways, dumps, takes and range deletes with bounds at and beside the edges; prefixes that end in `\xff` or hold ` write:`; atomics, a claim. Also another's watch token | No foreign value was shown or changed |
| The standby | A rescue while both follower and feeder were stopped; eight takeovers while `--follow --replace` was killed and restarted without pause | It stayed before the rescue, and no takeover was undone. Two takeovers failed and had to be repeated |
| A rescue after a shrink | Six servers drained to three, from 25 groups to 13, with every row rewritten between drains; then two were lost | Every row was the latest. This does not arrange the sealed source that the fix is for |

The gateway's transactions, counters and scripts were not in that commit, and were not tried.

## Tests changed since 3093864b

These were read against their old forms, and not run.

| Change | Judgement |
|---|---|
| Four process tests compare expiry times within the elapsed time and 2 s, and not exactly | **Weaker.** The old form demanded more than is promised of a hold that moves, but the new one also passes an end that is that much *early*. A new test is exact where nothing moves |
| `Damage.*` runs again with saved fingerprints, where a read or the scrub may report what the start did | As strict on wrong answers. **Weaker on when damage is found,** which is the finding above |
| `MemoryBudget.*`, an expected failure, is gone | Its successors assert nothing about memory |
| `test_up_adds_the_servers_that_five_replicas_need` waits for five healthy replicas | A little lighter; it has no fault |
| Feeders are paused before they are killed; other tests wait for a condition or have their own cluster | As strict |
| `check-planted-bugs` runs side by side | The same seeds and verdicts, and one more bug |
| Four rare probes and `unseal-for-retired-target` are sought by stories (37adb3e9, judged from its description) | **Weaker evidence** that random seeds reach them |
| Simulated watchers' rests; the rig's window for G68, and its `grow_and_shrink` | Stricter. Late watchers still rest briefly if reviews are 6 s apart or less |

## New promises that the rig does not check

The list has 14 more: G77 to G82, O17, O18, S10 to S13, K16 and K17. **The rig checks none of them.** The attempts above touch G77, S10, K16 and K17.
Nothing in the rig counts stores with saved fingerprints, so it does not show that it has tested them.

## The earlier run

**On commit cf0dfd35, no write was lost, none ran twice, no read was stale and no hold ended early or late,** in 33.8 million calls under 1,046 faults.
None of 15.3 million watched changes was wrong or skipped, and none of 878 dumps and restores of one instant was torn.
One promise broke, and is not mended: a watch's token was refused as too old after 6 s (G68). I3 broke twice within the limits that the documents admit. 98 promises held, and `all` exited with 1.
The check now covers watches, instants, the standby, five replicas, resizing, takeovers and slow relays.
It was run once, by somebody who wrote none of the release. **It did not include 231e8763,** which delays a relay's handing back of a group, nor anything later.

### The run

It took 15.5 minutes on 32 cores, seven runs at a time; the aim was 15. `upgrade0` begins with 2ac5234, `upgrade1` with 44c0591, and `upgrade2` with 63f39dd.

```
run              seed minutes     calls faults clients' mirrors relays' mirrors   relayed topologies witnessed  unlogged takeovers   watched  instants     moves    splits demotions   expired snapshots  broken
sleepers       190241    11.9   2640947    316           175456             207         0          0   1372400     30666         0   1587974       110       240      6464        90       854       332  -
clean          981632     1.3    856778      7           100944            1536    274141          2    439203     16072         0    313669        20       109      2790         3       379         0  -
lasting        287761     6.4   2310886     13           209734             283         0          0   1753177     42615         0   1325195        94       262      5736         5      1215       171  -
resized        799502     4.6   1597835     23           139216             350         0          0   1151850     28225         0    955439        70       361      4807         2       868        44  -
limits         224917     4.0   1334850      9           104123              31         0          0    882928     21093         0    657578        39        30       857         9       583        35  (I3)
single         970815     4.5   3390959     34           427972           28766   3523505          6    150464     55921        72   1160607        40       372      6332        20       620        62  -
relayed        421170     4.7   1983162     89           152734           10964   2514668         15    169327    253962        86   1295441        62       197      4614        15       728         0  -
reshaped       859092     3.2   1164615     79            79098            8611    799614         75    295502    114379       115    627106        30       307      3036        22       287        66  -
witnessed      413429     3.0   1524799     40           118136             297         0          0    889695    175209         0    900300        37       198      3663        21       392        15  -
five           246465     1.7    561111     11            53071              99         0          0    377919      9818         0    300890        22       125      2260        11       270        60  -
five-relayed   534004     2.9    970273     74            92683           21907   1088457          4     10110     16597       180    433538        35       110      3301        12       396        53  -
twins          440533     3.0   2283161     10           267906            1175         0          0   1930631     54460         0    809438        30       374      4798        11       539        41  -
zones           81086     3.3   1788783     58           195810             579         0          0   1181996     31862         0    786102        34       268      4113        14       687       201  -
three          270799     3.9   2091646     57           213248             221         0          0   1064898     30326         0    733923        42       133      5169         7       659        42  -
clocks          68872     3.2   1697020     26           193909           14669   1893102          9    102218     26736        39    641728        31       287      4130         8       454         0  -
no-daemon      448590     2.7   1632579     13           173801             559         0          0   1083433     25894         0    648203        40       211      4031         2       569         0  -
damage         494441     2.7   2042360     26           242026             760         0          0   1427666     38182         0    803027        34       175      4757         2       687        41  -
large          542180     3.1    996383     81            77919             209         0          0    581768     14280         0    544873        36       174      2229        16       393        90  G68
rescue         907643     1.8    863573      2           107149             414         0          0    655775     16412         0    303940        16       230      2793         3       232         4  -
upgrade0       383884     1.5    334015     13            18137             589    149756          2    157642      5445         0     71767         6        89      1988         2       168         2  -
upgrade0-tls   754531     1.6    348749     13            17943             645    145053          2    154096      5802         0     74848        11        92      1621         2       167         2  -
upgrade1       141751     1.6    366014     13            19800             976    259816          2     40003      2659         0     89075        11        84      1965         4       175         5  -
upgrade1-tls   450576     1.6    355634     13            18498           10452    272791          2     37949      2386         0     86029         9        92      1902         4       166         2  -
upgrade2       240675     1.5    352203     13            18966             981    215403          2     40941      2379         0     88526        10        88      1907         2       199         0  -
upgrade2-tls   797597     1.5    351643     13            18125            7865    253432          2     35406      2204         0     83704         9        67      1908         4       216         1  -
```

The control and all 35 falsified answers failed, as they must. Thirteen of those are new.

### Each broken promise

G68 and the late retirement [have been mended since](../bugs/watchers-catch-up.md), and the rig has its first limits for both again.

#### G68: a member that is only silent counts as having lost its changes

A token is promised for 60 s, unless *every* member of a group has stopped, restarted or been replaced. In `large`:

| Second | |
|---|---|
| 32030.6 | The resumed watcher stores its last token |
| 32031.9 to 32036.2 | s5 hears nothing. It neither restarts nor installs a snapshot |
| 32032.1, 32036.1 | s4 and s3, which share groups with s5, restart |
| 32036.7 | `watch --resume` exits with 1: the token is too old |

A home that lacks a cursor has the reader ask each member. But `read_at_member` says no for a member that has been silent for 2 s, and `ChangeCall::finish` turns a refusal into a no.
**Which of the two it met is not in the logs; both are read from the code.** Either should be "unavailable", after which the token could be tried again.
The watcher was told, began again, and missed nothing in silence. The other two watchers carried on. Watchers fell behind four more times in all runs, each within the rig's allowance.

#### I3, as admitted

In `limits`, 20 of 50 keys waited after a power cut that one server did not return from, and 14 after one of two voters was lost. Both served again after the documented remedy.

### Each new check can fail

| Check | Failed on |
|---|---|
| G67 to G70, and the instants of K13 and K14 | The falsified records. The control broke G67, G69 and G70 too |
| G71, G72 | A cluster with three replicas: 10 and 23 of 50 keys were not served |
| G74, O16 | Servers of 0.6.0: none of 8 stalls brought a takeover, and a slow relay kept 7 of 9 clients |
| K15 | The feeder from before the fence, which changed 311 rows after a takeover |
| G73 | The trial below |

O15, and that the follower goes on printing instants, were never seen to fail.

### Trials beforehand

- **Watchers that kept up fell behind four times during takeovers.** A relay had sent a poll on by its key, to another group. That is mended.
- **A watched group is not retired while its leader changes more often than every 75 s,** since each new leader starts the wait for a review of subscriptions anew. That is not mended.
  Under storms for 200 s the surplus groups stayed, and the last two went 9 s after the draft's limit of 180 calm seconds. The documents name no time. The fault now has one storm there, and waits for 300 s, so it no longer shows this.
- **A member that catches up by a snapshot loses its changes too.** The manual now says so.
- **Three trials broke G5, and one G50, at a load average of 160.** In two of them, only clients that fork were late. They woke in the same second as one in the third cluster, so I blame the machine. For G50, calls took seconds for 20 s; that was not traced further.
- My own mistakes: the judge of instants took holds for lost writes, and charged a half-applied `atomic` from before a rescue to later instants. The allowance for falling behind counted from the refusal, and not from the token.

### Changed tests

These were read against their old forms, and not run. No check against a loss, a stale read or an early end became weaker.

| Change | Judgement |
|---|---|
| The three stories of holds that 0.6.0 had loosened | Their old limits are back |
| `FindLateHold.CountsTheClockOfAReplacement...` has no time daemon | As strict: it still demands 3 s for the pause, on an exact base |
| "Outlived its time" skips a key that a touch or an add names | As strict. Such a key was skipped already unless a claim shared its value, and every hold must still go |
| `lose-unconfirmed` and `count-ttl-from-group-time` are sought by stories | **Weaker evidence:** nothing now shows that random seeds would find such a bug. Eight new planted bugs are sought only so too |
| A simulated watcher that has fallen behind during the last writes rests for 0.5 s at most, not 3 | **Lighter,** though only for progress, and with the usual bounds too. `ATokenIsGoodForAMinuteInAnotherProcess` covers those |
| `test_resizing.py` waits for its memory and disk to fall | **Lighter** than its first form, which looked once |
| `FailureDomainCheck` ignores zones for three voters once a cluster has had five | The same for the older kinds. `changing-replicas` does not check zones after going back to three |
| `five-zone-and-one` uses the usual timers | Right, since the 5 s are promised for those. The seed that failed was not traced |
| Raft's checks of leases are waived | Only in the new test of takeovers, which still checks confirmed reads |
| `PlanOfASurge.*`, which have no faults | Stricter on load. Nothing there bounds the number of homes now |
| `UnevenZones`, `LittleMemory`, the unsound backups, the nemesis with three replicas | As strict or stricter |

**G25's allowance is unchanged.** [The proof](../bugs/late-holds-with-right-clocks.md) that a move beside release 0.4.0 must lengthen a hold is right, and the manual states the bound of a round trip.
But the rig counts from the hold's answer to the sending of the write that meets it, which already leaves about that much. No upgrade broke G25, which proves little.

### Not checked from outside

- Holds in a backup of one instant, and the expiry times that a watch gives.
- A power cut or a full disk under the follower or the standby.
- Replica sets after shrinking, disks of different sizes, and that deleted data gives its room back.
- All that [the last check](outside-check-of-0.6.0.md#not-checked-from-outside) left out.
