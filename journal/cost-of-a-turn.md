# Where a relayed call waits, and what a turn costs

**Decision.** The three gaps of a relayed call stay out of phase. A timetable that no fleet could better gained 1.5 ms of 21, and a shorter gap gains two thirds of that for the same packets.
A turn polls its clients just before it reads them, and sends to replicas first. A relay finds a mirror's range through a flat index.
Checksums clear the vector registers after them, and so nodes and the log can use the quick form too.
Those are small gains in a flat profile. Near a fleet's ceiling it helped more that links take turns, and that a busy loop keeps its core.
The larger gains were [a thread that sends](sending-thread.md) and [a bound that was met in error](bugs/a-busy-link-looks-clogged.md).

## The budget

For a lookup with a gap of 5 ms. The first column is reckoned from the rules and from the turns' measured lengths, for 24 servers on one machine with TLS and a round trip of 2 ms.
The second holds the medians of traced calls on a noisy fleet at 2M a second, where a hop includes the wait for its receiver's turn. Medians do not add up.

| Wait, ms | One machine | A fleet |
|---|---|---|
| For the client's packet | 2.5 | Not traced |
| To the relay, and for its packet | 1 + 3.2 | 3.8 + 2.4 |
| To the home, and for its turn | 1 + 1.3 | 3.8 |
| To a follower and back, and for the home's turn | 2 + 1.7 | 6.3; for a write 7.5 |
| To the relay, and for its packet | 1 + 3.2 | 3.8 + 2.2 |
| To the client, and its work | 1 + 0.5 | 2.7 |
| The measured median | 19.7 | 28 without the first row |

A write that wins misses the packet of the reads that came with it, and takes the next, one gap later.

A packet leaves in the first turn after its gap, so a fleet's relays send every 6.7 ms and not every 5. That is no loss by itself, since it saves as many packets as a longer gap would.

## Keeping the gaps in phase

Processes on one machine share a clock. So a trial build (0bd9615) gave each relay a timetable: its clients send, it sends to all homes just after their packets have come, and it answers at a set time after that.
Real machines would have to find those times. Single runs of 3 s, with 4 relays at 100,000 a second each, which kept them 40% busy:

| | Lookup p50 | Write p50 | Segments a second |
|---|---|---|---|
| No timetable | 20.9 | 23.2 | 67,000 |
| Five timetables | 19.4, 19.7, 19.7, 20.6, 20.9 | 21.8 to 23.2 | 73,000 to 74,000 |
| No timetable, a gap of 4 ms | 18.8 | 21.5 | 80,000 |

Half a gap is 2.5 ms, so we had hoped for 4. But in phase, a call waits for all that came with it to be read and sent, which takes a good part of the gap. And the homes' answers are spread over two of their turns.

## Links that take turns

In another trial (f113fa4), a link that had heard nothing since its last packet waited half a gap longer. A client then wakes once in a gap, and a slow machine is sent fewer packets.
In two pairs of runs with 10 relays, it saved 6% of the segments and 13% of the clients' CPU. It added 0.3 ms to a lookup's median, and 1 to 4 to its p99.

## Keeping the core

On a fleet, stolen time is mostly a short delay in each waking of an idle core. So a loop may yield through its pauses instead of sleeping.
A fleet of 100 machines switched between these ways every 3 s within one run. The figures are the medians of the seconds' p99, in ms. The floor's was 43.

| | 2.5M | 4.5M |
|---|---|---|
| As it was, with the sender's thread | 58.5 | 152 |
| Without that thread | 55.5 | 225 |
| Links take turns | 57 | |
| Loops keep their cores | 55 | |
| **Both** | | 99 |

Both were kept. The differences at 2.5M are small beside the noise, and at 4.5M the two were not measured apart. In that trial every server that paused kept its core.
Now only one does that is over 35% busy under a gap of 3 ms or more, and it sleeps again if its turns begin late. Those conditions were chosen by argument.

On a machine that was full of compilers, with two relays at 150,000 a second, three runs each gave a p50 of 24 to 26 and a p99 of 52 to 195. Without it they gave 25 to 32, and 60 to 233.
So that shows no harm, and little else. The row `many-clients` was not run on a quiet machine afterwards. Its servers are pinned, and so never spin.

## Small changes

None of these shows in a whole run by itself. The figures are their shares of a profile, or reckoned.

| Change | Aimed at |
|---|---|
| [An index](../src/routing/interval_index.h) of mirrors' ranges | 7.5% of a dense relay, and 5% of a dense client |
| A relay notes no witnesses for groups that it is not in | 1.3% of a dense relay |
| Clients are polled again after the head start | About a third of a turn's work, for each call |
| Packets between replicas leave first | About six packets' writing, for each call |
| A cold leaf's keys are compared as numbers | Under 2% of a leader |

## Checksums

Frames had come to use xxHash's dispatching form, which [was known](node-format.md#a-faster-checksum-that-made-everything-slower) to leave the upper halves of the vector registers in use. `xgetbv` confirmed that they then stay so.
[One function](../src/base/checksum.h) now clears them. We hoped for a large gain, and found none: 5.1 and 5.6 µs an operation before, and 5.2 and 5.7 after. Other processors may differ.

## Left alone

- **A lightly loaded leader.** On a fleet all leaders are about 64% busy, with 7,600 operations a second or with 210,000, and the light ones seem to be the slow machines.
  Of their time, 40% is in the kernel. By adding up symbols, cold leaves take about a quarter, and a round's messages for each of twelve groups under a tenth.
- **Releasing confirmed replies early in a turn** would gain about 0.5 ms, for a second flush in each.
- **Replies by way of the follower** would spare reads one hop. Writes would not gain, and their p99 is the higher.
- **Bare acknowledgements** are 8 to 14% of the segments.

## One machine

- **Idle,** a lookup takes 0.36 ms, and 72a7bf6's takes 0.30. The client writes a second packet, to its witness, and spends 41 µs more.
- **Twenty clients** were measured on nineteen cores, to spare the one that takes the disk's interrupts. Those take about a sixth of it, and a client at 1.7M a second needs 60%. So each client was given a core, which was [taken back](measurements/bad-seconds-on-fleets.md). A comparison of the two ways was spoiled by its host.
- **At 1.7M** on twelve servers, each is over 90% busy, whether it serves 55,000 a second or 260,000. Each sends 17,000 packets a second, and its syncs take about a fifth of its core.
  The median was 2.7 / 4.2 ms under `route`, but the p99 was over a second. A gap of 1.5 ms without relays brought that to 30 ms, with a median of 6.3 / 8.5, on a noisier host.
