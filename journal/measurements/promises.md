# Every promise, checked on real processes

**In the latest checks no write was lost but by a rescue that said so, and no hold ended early. Some holds ended late, and some groups waited.** The checks are told here from the latest to the first.

Each was made by somebody who wrote none of the fixes, with a rig that is not part of this repository. Each server is a process with its own network namespace and its own ext4, on one machine of 32 cores.
Clients of the C++ library, Python, the gateway and the command record every call. A checker then searches for a legal order of each key's calls.

## The check repeated at 71e732e, after the last fix

Somebody else made the same 25 runs with new seeds, once each: 26.2 million calls and 943 faults. No hold ended early. In the fixed set 74 of the 76 promises held.

- **I3 was broken** by the two known waits, and **G50** by [one answer of `status`](../bugs/status-says-serving-in-a-stall.md).
- The added runs broke the same kinds of promise as below. Holds were up to 4.4 s late around wrong clocks, and five were 111 ms late with right ones. Holds were refused in the upgrade with a fast clock, and reads stalled for up to 30 s after a round trip had grown.
- The only lost writes were 36 on the damaged survivor of a rescue, all in groups or ranges that the next rescue named. Where it names a whole group, the rig excuses any loss in that group.
- The 3 s of a drifting clock, and the wait for a member that is being replaced, did not show again. Neither has been fixed.

## The check repeated at c6f8edd

The fixed set and 12 added runs were made once each: 26.3 million calls and 949 faults. Every key had a legal order. In the fixed set 68 of the 76 promises held.
Up to nine runs shared the machine, which was nearly full, and that makes limits on time harder to meet.

| Broken | In | What the record shows |
|---|---|---|
| G1, G27, G28 | The fixed set | One hold was seen 3 s late, after [a restarted server's drift was taken for a jump](../bugs/drift-is-taken-for-a-jump.md) |
| G1, G27 | Both | Five holds were seen 111 to 168 ms late, where 100 are allowed, [beside a starting and a silent member](../bugs/late-holds-beside-a-starting-member.md) |
| G17, I3 | The fixed set | A group [waited 34 s for a dead member](../bugs/waits-that-safety-needs.md) that was being replaced, after another had restarted on an old disk |
| I3 | Both | The two waits of the earlier checks |
| G1, G25, G27, G30 | Added runs | Holds were up to 4.3 s late [around jumps back](../bugs/holds-are-late-around-leaps.md), and up to 3.3 s [beside a slow clock](../bugs/a-slow-clock-beside-a-silent-member.md) |
| O3 | An added run | 12 of 160 holds were [refused in an upgrade](../bugs/a-jump-ends-holds-during-an-upgrade.md#cost) with one clock 2 s fast |
| G50, I3 | An added run | Reads were refused [after a round trip had grown](../bugs/a-grown-round-trip-looks-like-a-queue.md), while `status` said serving |

The rig also charges the first two rows to G7, G10 and G16, which name the faults around them. Nothing showed a lost or repeated write there.

The added runs had the faults behind the latest bugs, and each was first seen to fail on 58e44b2. A power cut after a correction ended no hold early, where it had ended 145. Bad bytes on a rescue's survivor undid no write, where they had undone 61.
When half of its stores vanished instead, 113 writes were lost, all in groups that the next rescue named. The rig had to be taught that message.
Forked rescues, far clients, PHP and Node clients, and a full disk in an upgrade were left to testers.

## The check repeated at ed80fd3

A third person who wrote no fix made the fixed set and six added runs: 24.9 million calls and 906 faults. Up to nine runs shared the machine. No write was lost, and no hold ended early. In the fixed set 75 of the 76 promises held.

- **I3 was broken** by the same two waits as below.
- **G1, G25 and G27 were broken** in two added runs, by [holds that ended late](../bugs/holds-are-late-around-leaps.md): by up to 7.7 s after a jump back that was followed, and by up to 0.5 s after a reset.
- **G36 says that a server with a full disk exits.** It now [waits for room](../bugs/disks-filled-by-another-program.md), so the rig required that the process lives and warns, that others are served meanwhile, and that all heals with no restart. A failed sync must still end the server. Somebody else read that change, and found it as strict, though it no longer checks that the message names the file. The checker also skips calls that a stopping client never sent.
- An earlier run on 2759536, with two disks put back at once, broke B1 and G7, as [is known](../bugs/two-bad-disks-that-look-current.md).

## The check repeated at a1a8efb

Somebody else who wrote no fix made the fixed set again: 13 runs, 19,940,072 calls and 638 faults. The rig's one change was that a power cut now erases the restart token, as a reboot does. No answer was wrong, and 75 of the 76 promises that it covers held.

- **I3 was broken** by two waits: [a power cut from which one server does not return](../bugs/waits-that-safety-needs.md), and [the loss of one of two voters](../bugs/one-of-two-voters-is-lost.md).
- Added runs, with the faults behind the latest bugs, found that [a small jump](../bugs/a-small-jump-is-followed-too-soon.md) and [restarts in a jump back](../bugs/restarts-in-a-jump-lose-time.md) still ended holds early at that commit. With the later fixes the first passed, and the second was only reduced.
- With a far majority no call was refused, but `status` showed two groups with no leader. That has [since been mended](../bugs/status-misjudges-groups.md).
- It did not exercise salvage, hostile callers, PHP or Node clients, or upgrades from 2d7bd97. Testers did, and their finds are in [the list of bugs](../bugs/README.md#bugs).

It was not repeated after the fixes that followed.

## The check repeated at 80df110

Somebody else who wrote no fix made the fixed set again, unchanged: 13 runs, 20,540,012 calls and 633 faults. No write was lost, and no hold ended early. 69 promises held.

- **G1, G25 and G27 to G30 were broken** in one run. Three clocks were 60 s ahead for 2.8 s, and holds that were taken then were seen up to 58 s late. That came from the first fix of [L9](../bugs/L9-hold-after-a-correction.md).
- I3 was broken by the three waits of finding 7 below.
- The cases of findings 1, 2 and 6 were run once each, and did not show. That is weak evidence for two of them: it was not confirmed that the rescue met a tail which was never committed, and at most three reads failed in a row.

## The first check, at 71ba425

The fixed set found no wrong answer and no lost write. Further runs, with the faults behind the bugs just fixed, found one loss of data, one wrong answer, and several outages. Most of those outages are the price of a fix.
The rest of this page, and the results in [the list](#the-list), are of that check.

| | Runs | Servers | Calls | Faults | Keys searched | With no legal order |
|---|---|---|---|---|---|---|
| The fixed set, unchanged | 13 | 3 to 9 | 20,549,481 | 621 | 1,132,532 | 0 |
| The added runs | 20 | 3 to 9 | 7,928,016 | 146 | 831,086 | 151, from findings 1 and 2 |

The rig can fail: a run that rolled every disk back failed, and so did each of 14 falsified answers.
The two sets ran side by side, which at times kept the machine over 80% busy. That cannot make an answer wrong, but it makes the limits on time harder to meet.

## What was broken

### Lost data and wrong answers

1. **A rescue lost acknowledged writes that were whole on two disks.** This is a gap in the fixes of [L15](../bugs/L15-absent-store-voids-its-log.md) and [L11](../bugs/L11-log-holes-lose-later-writes.md). A leader was cut off, with three uncommitted entries of term 4.
   The other two committed 22 entries of term 5 in their place. Both then started once without their node stores, and got them back. The group stopped, and `status` advised `rescue`.
   That chose the old leader's copy, and said that it lacked 19 entries. The same befell a second group, and the record shows eleven keys that went back.
   The quarantine of each of the two held the store and every entry. `GroupSalvage` continues only the best copy, and only from its last entry, so a tail that was never committed blocks the join.
   The warning also leaves out the entries that this tail displaced.
2. **A brief jump of the clocks erased every hold.** This was not known, and 2d7bd97 does it too. Two of five clocks had just been stepped back by about 2 s. All then jumped two hours ahead, and ten of ten holds of an hour were erased.
   `catches_up_with` follows a jump ahead of *any* size if the clock is over a second behind the logged time of all its groups. Those two followed within 100 ms, and the others followed them.
   Members of group 0 did not do so by themselves, probably because its logged time is old while it is idle. So two attempts to repeat it with three servers passed, and one with nine failed at once.
   The first case came about by accident: the rig had left four clocks slow. That also explains the holds that lasted up to 2 s too long later in that run.
   Some lasted up to 7 s too long, when two servers that restarted during a later jump back believed their clocks.
3. **Holds that were taken while all clocks were slow ended early once these were corrected**, ten of ten, twice. This is [a known issue](../bugs/wrong-clocks-end-holds.md). Holds that were taken after the correction were refused, or lasted.

### Outages that nobody chose

4. **At a round trip of 120 ms, the `ship` policy has most of its reads refused**, on a healthy cluster: 429 of 706, against 0 of 672 with 2d7bd97. The other policies had one refusal in 4,300.
   This is a regression, probably from [L6](../bugs/L6-paused-home-reads-stale.md): a read now waits for a round trip, and `WaitQueue::longest_wait` allows it half of an attempt's 200 ms.
5. **At that round trip a fifth of the `fetch` policy's writes end unknown** after 3 s. That is so with 2d7bd97 too (18 of 83, now 23 of 108). It was not known, and its cause was not traced.
6. **A few read errors that pass at once stop every group until a rescue.** After a power cut to all three servers, the first four reads of each one's log failed, and another time eight. No byte was bad, and the rescue lost nothing.
   Two errors did no harm. This is what remains of [L3](../bugs/L3-read-error-erases-a-segment.md): three tries in a row make a block a hole.
7. **Three waits that the documents admit**: a second failure within 5 s of the first ([H10](../bugs/H10-restart-waits-for-a-dead-server.md)), a power cut to all from which one does not return, and the loss of one of two voters. The advised remedy ended each.
   A restart beside a hung disk, which was a fourth, is now served within 3 s.

### Outages that are the price of a fix

In each of these the remedy worked and, but for finding 1, nothing was lost.

| | What happens | Until | The fix |
|---|---|---|---|
| 8 | A member has been dead for 7 s, and the other two restart together with their own disks. 14 of 50 keys were refused. 2d7bd97 serves within a second | It returns, or `--trust-disk` | [L13](../bugs/L13-lost-servers-serve-after-a-rescue.md) |
| 9 | The only voter that a rescue left is restarted with its own disk. All keys were refused | `--trust-disk` | [L4](../bugs/L4-old-disk-of-a-lone-voter.md) |
| 10 | Two members lose their disks, though the leader runs throughout; or two start once without their node stores; or each log has a flipped bit | `rescue` | [L2](../bugs/L2-two-empty-disks-set-a-group-back.md), L11, L15 |
| 11 | Holds are refused while most clocks have jumped over a minute ahead, or one member is down and the other two disagree by as much | The clocks agree | [L9](../bugs/L9-hold-after-a-correction.md), [L24](../bugs/L24-fast-clock-lengthens-holds.md) |
| 12 | With 40 MiB free on every disk, writes that add something are refused. Reads and deletes were served, and no server stopped, down to 8 MiB | Room is made | [H9](../bugs/H9-writes-fill-every-disk.md) |

### One false alarm

The fixed set called G50 broken, because `status` once said that all keys were served while 13 of the probe's 100 keys were in a stall of 8.5 s.
The record shows that the cluster did serve just then, for about half a second between two faults: 515 writes were acknowledged, some beside each of those keys. The probe's retries for the 13 missed that moment.

## What was added

On 2d7bd97, shorter runs of these faults showed L1, L4, L6, L9, L10, H8 and X4, and lost writes after log damage and after missing volumes. So they can fail. Those of a nearly full disk, of lost large packets and of a short timeout passed there too, and prove little.

| Faults and requests | At 71ba425 |
|---|---|
| Two servers, or all, start without their volumes, which then return | Refused meanwhile; then served by themselves, with every write |
| The same with only the node stores missing; two disks wiped | Findings 1 and 10 |
| A drain within a machine or a zone: while another is away, while that one is lost, and in a storm | Held |
| An old copy of a lone voter's disk; a restart of that voter | Refused, and nothing was lost; finding 9 |
| One server goes back to an old disk, and forward again | Held |
| Passing read errors, an unreadable unused block, and a flipped bit, in every log | No loss; findings 6 and 10 |
| A home sleeps with its clocks, and wakes cut off with some clients | No stale read, four times |
| Rolling restarts during jumps of two hours, with holds of an hour | Held, both ways, when the clocks had been right before; finding 2 |
| Holds before and after a correction, in a jump, and with one fast clock and one member down | Findings 3 and 11 |
| A leader loses large packets or a link, and then dies; a hung disk and a restart; a restart behind a cut link | Served within 3 s, seven times |
| A member dies, and the other two restart together | Finding 8 |
| One nearly full disk, and all | Finding 12 |
| 12,000 clients that write once; a new client for each call; a timeout of 200 ms; a link of 1 Mbit/s | Held |
| A stranger's 170,000 TLS hellos, with a restart meanwhile | No new client failed |
| Upgrades over TLS from 2d7bd97 and from 72a7bf6, with a step back, up to level 3 | Held, and no call of the probe failed |
| A round trip of 120 ms | Findings 4 and 5 |

Three blind spots of the rig were narrowed. A Python call that hangs is now noticed, and none did. A cut link counts for G42 only if keys moved meanwhile, and they did, though not known to be across that link.
And since its power cuts keep what `O_DIRECT` wrote, such writes were counted: all 3,039,428 had `O_DSYNC`.

## What was not exercised

- The promises below that say *not checked*. The project's own tests cover all but B10, and this check did not run them.
- More than nine servers, more than some 100,000 keys, or a run of over 12 minutes. So nothing here speaks of memory, long copies, or disks that the cluster's own writes fill.
- Cloned machines with running clients, overlapping rescues, and lost servers that return while a rescue's survivor is away.
- Read errors through `mmap`, disks that lie about a sync, and callers that hold a certificate and are hostile.
- A link that is cut in the very moment of a move. The rig tried, and missed it.
- Which keys an admitted outage takes, and the holds of unaffected groups while two clocks are wrong from the start: the rig excuses all.

## The list

This is what the project's brief and the documents of commit 2d7bd97 promise. **The list is fixed**: a promise that a later document weakens is a broken promise.
Quotes are exact, but for Markdown's marks and line breaks, and `…` joins two of them. *Limit* is what those documents take back; the brief takes nothing back.
*Fixed set* and *Added* are the two results, with the numbers of the findings above. A dash means that those runs did not test it.
A wrong answer counts against every promise that it touches, so finding 1 appears often, although the operator had accepted a loss there.

### The brief

| ID | Promise | Fixed set | Added |
|---|---|---|---|
| B1 | "An acknowledged insert or delete survives the crash of any one machine in the node's replica group." | held | **broken**: 1 |
| B2 | "Operations on a single key are linearizable. Once a write is acknowledged, every later lookup sees it." | held | **broken**: 1 |
| B3 | "A retried operation that carries the same request ID takes effect at most once." | held | held |
| B4 | "A range scan returns keys in order, with no duplicates, and includes every key that stayed present for the whole scan." | held | **broken**: 1 |
| B5 | "A machine cut off from its replica majority refuses reads and writes rather than serving stale or divergent data." | held | held |
| B6 | Not this failure at scale: "If every operation migrates to the root's home, that one machine absorbs 1.5M messages per second. If every caller caches the root instead, one split near the top sends invalidations to all 400 callers at once." | not checked | - |
| B7 | Nor this: "Inserts into a hot ordered range split the same rightmost leaf thousands of times a minute. Cached copies go stale faster than they pay off." | not checked | - |
| B8 | Nor this: "When a home machine crashes, thousands of continuations are still in flight. Each one can be lost, or applied twice when it is retried." | held | held |
| B9 | "An operation can pull a cached, version-checked copy of a node to where it is running, or it can send its remaining traversal as a small continuation to the node's home … The runtime chooses for each access, based on recent read and write history." | held | held |
| B10 | "Its 400 application servers share one index of 2 billion seat-hold keys spread over 120 storage machines. At peak they issue 1.5 million operations per second" | not checked | - |

### Implied

No one sentence says these, but each list of exceptions in the documents means nothing without them.

| ID | Promise | Limit | Fixed set | Added |
|---|---|---|---|---|
| I1 | No server, gateway or client exits or aborts, unless it is told to or its disk fails (the table of exit codes in `docs/operations.md`) | A bit that flips during a checkpoint | held | held |
| I2 | Once a fault has ended, the cluster becomes healthy and serves every key, with no operator | The waits of G22; `reset-time` after G31; `rescue` after G38 | held | **broken**: 1, 4, 5, 6, 10 |
| I3 | While a majority of a group is up, in touch and has sound disks, its keys are served | A second member down within 5 s of the first; a power cut to all that one does not return from; one of two voters down; a restart beside a hung disk; a member that only the leader hears; a dead leaver or chosen server; `ship` without group 0 | **broken**: 7 | **broken**: 8, 9, 11, 12 |

### docs/guarantees.md

| ID | Promise | Limit | Fixed set | Added |
|---|---|---|---|---|
| G1 | "A fault may cost time, never a right answer." | Those of the lines below | held | **broken**: 1, 2, 3 |
| G2 | Done: "It took effect once, between the call's start and its end". No: "Not found, already exists, or condition not met, at some instant of the call" | | held | **broken**: 1 |
| G3 | Bad input: "Nothing changed". Refused: "No attempt of this call has taken or will take effect" | | held | held |
| G4 | Unknown: "The write may have taken effect, or may do so later, at most once". "A read is never unknown." | | held | held |
| G5 | "A call retries by itself, whichever servers die on its way, and ends by its deadline" | A scan's or a load's counts from its last progress | held | held |
| G6 | "a load is a put for each row" | Not atomic | held | held |
| G7 | An acknowledged write "survives the loss of any one machine in its group, disk and all, and a power cut to all three" | Disks keep what they synced. Two disks lost, old or damaged at once; servers that fail together under different `--machine`s | held | held |
| G8 | Linearizability "holds for every policy, and a write that loses counts as a read of what stood in its way." | G28 | held | **broken**: 1 |
| G9 | "A retry takes effect at most once, and gets the first attempt's result … Its result is kept, also a no, through restarts, fail-overs and moves." | For ten minutes, by the group's time | held | held |
| G10 | "After that, a write with it is not run, and is unknown once its record is purged. That holds whatever the clocks do, and across roamtree reset-time." | | held | held |
| G11 | "One dated over ten minutes ahead is bad input. An ID belongs to one key: on another key it is another request, and for a different write to the same key it is bad input." | | not checked | - |
| G12 | "A client may be used on both sides of a fork(), and in every copy of a cloned virtual machine. Each copy's writes are its own." | A clone's clock must have moved by a second | held | held |
| G13 | "A group keeps 32 MiB of the library's results and 2 GiB of those under callers' IDs, at most. No result is dropped to make room." | Writes wait, and are refused | not checked | - |
| G14 | A scan "has no duplicates, and includes every key that was present throughout. Each row was that key's value at some instant of the scan. … One that fails has kept this promise up to its last row." | Not a snapshot | held | **broken**: 1 |
| G15 | "A server cut off from the majority of a group serves none of that group's keys, and never stale ones." | Right answers to reads for 270 ms; a write may be unknown | held | held |
| G16 | "An old, damaged or empty disk catches up before it votes or answers" | `--trust-disk` on an old copy; rescue | held | **broken**: 1 |
| G17 | "once a member has been dead for 5 s, another may restart, with its own, an old or an empty disk, and the group serves again with no operator." | The other two up and in touch during those 5 s; a leader of level 0; both voters restart and one is empty | held | **broken**: 8 |
| G18 | "The demoted member votes again as soon as it has caught up, or sooner; it need not keep up with the load." | | held | - |
| G19 | "Empty disks never found a new tree; only roamtree init does, and repeating one that failed never founds a second." | | not checked | - |
| G20 | When one of two voters goes down: "Nothing is lost. If the voter is gone for good, an empty server at its address ends the outage, and so does rescue." | The group stops meanwhile | held | - |
| G21 | "No promise holds across a rescue for the keys of the groups that it revives; all hold again after it." | | held | **broken**: 9 |
| G22 | Of a machine and its replacement: "At most one of the two counts in a group at any time. … Whichever machine can be reached at the address ends up serving." | Another disk lost meanwhile may lose writes; three waits that need a restart; a copy of a running process; `--trust-disk`; level 0 | held | - |
| G23 | "a key that was seen gone never returns, whatever clocks, leaders and moves do. A retry of the write neither restarts its time nor brings it back." | | held | held |
| G24 | A hold lasts "At least its time to live from the start of the call, to the millisecond" | Right clocks; with one wrong, about 20 ms less | held | **broken**: 2, 3 |
| G25 | A write finds it absent "From its expiry time on. A hold that has ended cannot be extended" | Right clocks; with one wrong, 5 s late | held | **broken**: 2 |
| G26 | It is erased "Within 10 ms and a commit, unless there is a backlog or an outage" | | not checked | - |
| G27 | No read finds it "From 100 ms after its time, under any policy. A read waits for the erasure instead, also after an outage, a pause or lost packets" | As G25 | held | **broken**: 2 |
| G28 | "reads are right while no member's monotonic clock runs more than 10% slower than another's … So no answer depends on a client's clock." | A machine frozen with its clock | held | held |
| G29 | "one wrong clock in a group, and any client's, gives no wrong answer and purges nothing early." | Holds, as G24 and G25. With another member down as well, a hold lasts longer by the clock's whole error | held | **broken**: 2 |
| G30 | "A brief jump is harmless, in either direction and on any number of servers." | Over a second, for under ten minutes and eight times its size, with no restart | held | **broken**: 2, 11 |
| G31 | "A wrong time stays in the groups that had it. … It serves reads, and other writes at the cost of a second round trip. No write is run twice and no key returns, before the reset or after it." | Holds end early or late there; holds, loads and callers' IDs are refused until `reset-time`; barred dates | held | - |
| G32 | "status names a server that is ignoring a jump. … does not say healthy if a request ID dated there would be refused." | | held | - |
| G33 | With a damaged node store, it "Serves nothing bad from it, logs is damaged, sets it aside, and rebuilds that one replica from its peers" | Found when read or scrubbed | held | - |
| G34 | With another group's or cluster's store, it "Treats it as damaged, and never deletes it." With another's log, it "Ignores another cluster's records, and catches up" | A store of level 0 that was never opened | held | - |
| G35 | With a torn log, it "Drops it quietly, and catches up". With a damaged one, it "keeps each group's entries as far as they have no gap, and catches up" | The rest of a segment with an unreadable sector is dropped | held | held |
| G36 | If a write or a sync fails, it "Acknowledges nothing that depended on it, and exits with code 5 and a sentence that names the file and the remedy" | It stops altogether | held | - |
| G37 | "damage is found within 30 s and a pass, which takes 8 minutes for each GB on the server. … it cannot become a crash loop." | | not checked | - |
| G38 | "A damaged replica is kept, with the log entries after its checkpoint, until that server has caught up again. … It gives up only the keys of leaves that are damaged in every copy, and names them, also beforehand." | Seven, under "Damaged copies": stale rows, lost retry records, a failed `fetch` write that takes effect, two copies at most | not checked | - |
| G39 | "Entries that a server salvages from beyond a hole in its log survive any number of crashes and power cuts during the salvage." | | not checked | - |
| G40 | "A server that is silent for 30 s (--repair-after) is replaced in its groups, if there is another machine to take them." | Needs leaders in group 0 and the group; each new leader counts anew; 300 s if a third are silent | held | - |
| G41 | "So is a replica that stores nothing of what its group commits for 30 s, though its server answers" | Only while the group is written, and the other two commit | held | - |
| G42 | "One cut link between two servers, in either direction or both, stops no move and no repair" | Some member must reach both ends | held | held |
| G43 | "A server receives one replica at a time, and sends at most 48 MiB/s" | Besides writes, and urgent copies | not checked | - |
| G44 | "A replica of any size is copied, however long that takes, as long as the link and the receiver outrun the group's writes. A copy outlasts an election, and 60 s of silence" | Begins again without room, or at a restart | not checked | - |
| G45 | "A new server, started with --join, takes its share of replicas and keys" | | held | held |
| G46 | "roamtree drain ADDR returns once that server holds nothing. It is refused if too few machines would be left." | Waits for a demoted member | held | held |
| G47 | "A group's three members never share a machine, nor a zone if there are three zones." | | not checked | held, after 11 drains |
| G48 | "Without one in group 0, other groups keep serving." | Not under `ship` | not checked | - |
| G49 | "roamtree status needs only one server that answers." | | not checked | - |
| G50 | "It says healthy only if no range of keys has been refusing reads or writes for over 2 s. Otherwise it names the range, the cause and the remedy" | Not overload on arrival, nor a client that cannot reach a home | called broken; a false alarm | held |
| G51 | "Safe to stop means that all the server's groups would keep a healthy majority without it." | One server at a time | not checked | - |
| G52 | "roamtree verify checks the tree's invariants, and that the replicas which are up and have a whole copy agree. It exits 1 if not, and 3 if it could not tell." | | held | held |
| G53 | "Bytes that do not parse cost only their connection" | Without credentials, anybody can pose as a member | not checked | - |

### docs/operations.md

| ID | Promise | Limit | Fixed set | Added |
|---|---|---|---|---|
| O1 | The package "never starts or restarts a server, and never deletes data." | | not checked | - |
| O2 | "its data directory will not start under another" address | | not checked | - |
| O3 | In a rolling restart or upgrade: "No operation fails meanwhile, if the other servers have the time to spare." | | held | held |
| O4 | "Old and new programs work together meanwhile, and old clients keep working afterwards. … Until the level rises, any server can go back to the old program." | Servers before clients; a server that is down holds the level back | held | held |
| O5 | A whole cluster that was stopped "serves again when all are back." | | held | held |
| O6 | `reset-time` "is safe under load and can be repeated: no write runs twice because of it, and no key returns." | Clocks within 10 s of the operator's | held | held |
| O7 | When a machine is lost: "Nothing is lost, and its groups have new leaders within a second." | | not judged | - |
| O8 | After a power cut that one does not return from, or a second failure within 5 s, `--trust-disk` ends the wait: "If you are sure that its disk is not an old copy, vouch for it once" | Not for an empty or damaged copy | held | held |
| O9 | Of a group with two members down: "If either can be started with its disk, do that: it loses nothing." | | held | - |
| O10 | `rescue` without `--accept-data-loss` "changes nothing". With it, "If it is interrupted, repeat it. … the command prints LOST: with each range that nobody held." | Loses what the last copy lacked | held | held |
| O11 | Of `orphans`: "It never deletes them." | | not checked | - |

### docs/client.md, c.md, python.md and the headers

| ID | Promise | Limit | Fixed set | Added |
|---|---|---|---|---|
| C1 | "Keys are 1 to 1,024 bytes, ordered as unsigned bytes. Values are 0 to 16,384 bytes." (`client.md`) | | held | - |
| C2 | "Nothing throws." (`client.md`) "done is called exactly once, and never from inside the call." (`client.h`) | Running out of memory aborts | held | held |
| C3 | "A Client is safe to share between threads, with thousands of calls in flight." (`client.h`) | Callbacks must not block | not checked | - |
| C4 | "A repeat within ten minutes gets the first attempt's result, previous value included, and does not restart a time to live." (`client.md`) | The same write and options | held | held |
| C5 | Of `load`: "Of two rows with one key, the later wins." (`client.h`) | | held | held |
| C6 | The destructor "Ends the calls in flight as if their deadlines had come." (`client.h`) | | not checked | - |
| C7 | "The operations, and what they promise, are those of roamtree/client.h. … Every call ends in exactly one result" (`c.h`); Python is built on it | | held | held |
| C8 | "A program that was built against this header runs with every later libroamtree_c.so.1." (`c.md`) | | not checked | - |
| C9 | After Ctrl-C or a cancellation "the client stays usable" (`python.md`) | The write may take effect | not checked | - |

### docs/gateway.md

| ID | Promise | Limit | Fixed set | Added |
|---|---|---|---|---|
| W1 | "An acknowledged write is on two disks, and no read is stale … The gateway retries through fail-overs by itself, and a write takes effect at most once." `REFUSED`: "This command has not taken effect, and never will" | Writes on a broken connection are unknown | held | **broken**: 1 |
| W2 | `RT.ONCE`: "For ten minutes, a repeat through any gateway gets the first attempt's reply and changes nothing" | | held | held |
| W3 | "Replies always come in the order of their commands, and two commands of one connection that share a key always run in that order." Under `none` and `reads`, "Others see my writes in order"; under `none`, "My reads are made in order" | | held | held |
| W4 | "After UNKNOWN, the connection runs nothing more … After REFUSED, the commands that were already waiting behind it are refused too." | | held | held |
| W5 | `SCAN` is "In key order, without duplicates. … A scan that reaches cursor 0 has had every key that stayed present throughout." | A cursor is good at one gateway, until it is forgotten | held | held |
| W6 | `RT.RANGE`: "fewer rows mean that there are no more." | | held | **broken**: 1 |
| W7 | "After a MULTI, writes are refused until EXEC or DISCARD, so a transaction is never run piecemeal." | | not checked | - |
| W8 | "At SIGTERM it finishes the commands that are running, refuses those that wait, and exits." | | held | - |
| W9 | "PING succeeds if a server of the cluster has answered the gateway within the last second, or does so within 2 s." | | not checked | - |
| W10 | It "refuses any other address unless it has TLS and a way to know its clients, or is told --insecure. … A read-only one gets NOPERM for writes" | Nothing slows a guesser who reconnects | not checked | - |
| W11 | The two tables of bounds under "Locking it": 10,000 connections, 1,100 KiB a command, 16 MiB of replies each, 512 MiB and 8,192 rows in all, 64 MiB of cursors | | not checked | - |

### docs/security.md

| ID | Promise | Limit | Fixed set | Added |
|---|---|---|---|---|
| S1 | "With credentials, every link is mutual TLS 1.3, and a certificate's role decides what may be sent over it." | A server is trusted wholly; a role is for all keys; no revocation; disks in the clear | held | held |
| S2 | "a server listens only on loopback unless it is told --insecure" | | not checked | - |
| S3 | "a relay or a forwarding server never passes on what its home would have refused." | | not checked | - |
| S4 | Somebody on the network cannot "Read, change or replay traffic, or get as far as a greeting." | Health checks and the certificate show | not checked | - |
| S5 | A client cannot "Send replication, moves, gossip or an operator's requests, and so cannot write the top branch … Send a reply, or have a server send one to another client … Pose as a server, to servers or to clients … Take the messages of a client with another name, or spoil its retries. … Move a group's time, whatever its clock says" | Callers' IDs are shared by all writers | not checked | - |
| S6 | The bounds on connections: "These hold with TLS and without." 4,096 links a host, 512 handshakes, 16 MiB a frame, 16 MiB once parsed | A flood from many hosts crowds out new links | not checked | - |
| S7 | The bounds on a turn: "Heartbeats leave at its end, so no caller may make it long." 50 ms of reading, 25 ms of admitting | A hundred links can delay other clients for 2 s | not checked | - |
| S8 | The table "What a caller can make a server keep" | Their sum exceeds `--memory-mib`; a writer can fill the disks | not checked | - |
| S9 | After the three steps that replace the authority, "the old certificates are refused." | A link outlives its certificate | not checked | - |

### Other documents

| ID | Promise | Limit | Fixed set | Added |
|---|---|---|---|---|
| K1 | A backup "holds every key that was present throughout, and each row is that key's value at some instant of the scan." (`docs/formats/backup.md`) | Not a point in time; no retry records | held | **broken**: 1 |
| K2 | "one that fails leaves the last good file." (`docs/formats/backup.md`) | | held | held |
| K3 | "restore reads the whole file before it stores anything … Then it puts each row over whatever its key holds, and leaves other keys alone." (`docs/formats/backup.md`) | | held | held |
| K4 | "An intact block with a higher one stops the server, and nothing is changed" (`docs/formats/log.md`), and likewise for every format | | not checked | - |
| K5 | "If the identity is damaged, or is missing beside node stores, the server keeps its replicas and takes the directory from its peers." (`docs/formats/identity.md`) | | held | - |
| K6 | "Files are readable by their owner alone." (`docs/formats/data-directory.md`) | | held | held |
| K7 | "Every server answers HTTP, and nothing there changes anything. … The page's data needs an operator's certificate … No metric holds a key." (`docs/monitoring.md`) | | not checked | - |
| K8 | `/readyz` is 200 only if "Each of its replicas is open, has caught up since it started, and has a leader" (`docs/monitoring.md`) | An outage leaves it alone | not checked | - |
| K9 | Of the policies: "All six keep every promise, also when clients mix them." (`docs/policies.md`) | `ship` needs group 0's leader | held | **broken**: 1 |
| K10 | A mirror, "in a client or a relay, answers a read only once the home has confirmed it, after that read arrived." (`docs/guarantees.md`) | | held | **broken**: 1 |
| K11 | The fourteen defects under "Fixed" in `CHANGELOG.md` stay fixed, among them "A server that came back with an old disk could lose a committed write" | | not checked | - |

## Since the first check

Findings 1, 2, 4 and 6 have fixes, each with a story or a unit test: see [L11](../bugs/L11-log-holes-lose-later-writes.md), [L27](../bugs/L27-a-step-back-excuses-any-jump.md),
[L6](../bugs/L6-paused-home-reads-stale.md) and [L3](../bugs/L3-read-error-erases-a-segment.md), which also say what is left of each. Finding 5 is [H26](../bugs/H26-fetched-writes-starve.md), which was fixed later.

Of the 86 original reproductions, 81 pass at 4d1d684. Three showed bugs that were still open then: L18, H10 and H14. One of L13 and one of H18 ask for what a right fix does not give, as their pages explain.
