# Bulk jobs on all groups at once, and copies that take what is left

**Decision.** `load` and `restore` put their rows in order and store up to 96 lanes of neighbouring keys at once. `dump` cuts its range by the tree's upper nodes, and reads a window of pages ahead.
The visits to every branch, which `backup` and `restore` make several times, go by routes and all at once. One [window](../src/cli/call_window.h) serves them all; only the rows of an instant keep [their own](../src/client/change_reader.cc), which now widens with the round trip.
A replica's copy goes at 1 GiB a second divided by the price of time at the dearer of its two servers, and never slower than 48 MiB. The planner bounds its work between two plans, and judges many drains as one set.
None of this needs a feature level, or sends a server a field that it does not know.

## The problem

With a round trip of 2 ms, 3 servers loaded 33 MB a second and 12 loaded 35. Each job was one stream, with a chunk or a page under way in a few places at most. At 30 ms, a backup spent three quarters of its time asking each branch in turn about restores.
A copy was held to 48 MiB a second on idle servers. One plan for 1,000 servers, with a tenth of them draining, held its server's loop for 3.1 s.

## Figures

These are from `scripts/measure-bulk-jobs`, on an idle machine of 32 cores, with 9b24df91 and 63482ed4 in turn. Rows have 128 bytes. All servers share one disk, which writes 1.6 GB a second, so three replicas could take 530 MB of rows.
A range is of three runs, and any other figure of one. The first table is in MB a second over the whole command, with 12 servers.

| Rows | Round trip | Program | `load` | Shuffled | `restore` | `dump` | `backup` |
|---|---|---|---|---|---|---|---|
| 0.2M | 2 ms | 9b24df91 | 32 | 20 | 24 | 31 | 18 |
| | | Now | 61 to 76 | 48 to 53 | 41 to 51 | 135 to 202 | 77 to 87 |
| 2M | 2 ms | 9b24df91 | 35 to 37 | 4 | 23 to 25 | 33 to 35 | 31 to 33 |
| | | Now | 104 to 108 | 76 to 86 | 100 to 114 | 236 to 302 | 227 to 274 |
| | 30 ms | Now | 49 to 56 | 43 to 48 | 41 to 43 | 119 to 125 | 59 to 66 |

| With a cold cache, after scattered writes | Rows | Restart until healthy | The disk's time | `verify` | The disk's time |
|---|---|---|---|---|---|
| 9b24df91 | 2M | 2.6 s | 0.24 | 6.6 s | 0.60 |
| Now | 2M | 0.8 to 0.9 s | 0.24 to 0.28 | 0.8 to 0.9 s | 0.54 to 0.71 |
| Now | 20M | 2.1 s | 1.83 | 6.7 s | 3.76 |

The gains in that table are those of [page files](page-files.md). The writes were those of 10 s of `uniform` at 40,000 calls a second, so they reached few of the larger size's leaves.

A repair of 180 MB, beside 10,000 calls a second, **gained nothing**: 65 MB a second before, and 65 to 69 now. Its groups have about 15 MB, so the planner's steps take the time.
The writes' p99 rose from under 4 ms to 135 before, and to 83 to 152 now. In every run, nearly all the slow calls were in the repair's second second.

### Earlier figures

These are of the design that read a sorted file from many places. All are single runs on a machine of 32 cores whose load average was 12 to 69 from other work, with one shared disk. Rows have 128 bytes, and there are 12 servers. The figures are MB a second, over the whole command.

| Rows | Round trip | Program | `load` | Shuffled | `restore` | `dump` | `backup` |
|---|---|---|---|---|---|---|---|
| 0.3M | 2 ms | 9b24df91 | 31 | 17 | 18 | 27 | 18 |
| | | Now | 69 | 49 | 66 | 183 | 51 |
| 1M | 2 ms | 9b24df91 | 33 | 11 | 27 | 35 | 30 |
| | | Just before this change | 41 | | 25 | 34 | 28 |
| | | Now | 77 | 89 | 108 | 145 to 256 | 217 |
| | 30 ms | Now | 46 | | 31 | 79 | 42 |
| 3M | 2 ms | 9b24df91 | 22 | | | 30 | 27 |
| | | Now, on ten cores | 81 | 63 | 118 | 302 | 312 |
| | 30 ms | Now | 63 | | 41 | 139 | 69 |

At 30 ms, 9b24df91 had loaded 5.5 and dumped 3.6 in an earlier measurement. A second load of the same file, which needs no move, made 158 at 1M and 117 at 3M.

The command's own memory was 23 to 41 MB. It is now 33 to 101 MB, and about the same for 1M and 3M rows.

| The repair of one server of four, beside 10,000 calls a second | MB a second | Writes' p50, before and during | Their p99 |
|---|---|---|---|
| 9b24df91, 624 MB | 72 | 3.0 and 7.0 ms | 31 and 135 ms |
| Now, 620 MB | 233 | 2.2 and 2.2 ms | 6 and 164 ms |
| Now, 358 MB, begun just after the kill | 96 | 2.6 and 4.6 ms | 8 and 106 ms |

So the p99 is not shown to be at most doubled, by either program. The client was started while the server was dead, and leaders change during a repair. Which of those or the copies made the tail was not found out.

| The planner, in the harness of `ManyDrains` | 300 servers | 1,000 |
|---|---|---|
| The longest plan while a tenth drain | 22 ms | 129 ms; it was 3,085 |
| All their requests in one turn | 13 ms | 13 ms |
| The same two, on cores that others were using too | 91 and 30 ms | 528 and 78 ms |

## Options

| For | Option | |
|---|---|---|
| Loads | More batches of the file in flight | Neighbouring batches are in one group, so it does not grow with the servers |
| | Cut the range first, and install sorted nodes as snapshots | The quickest, but it changes what replicas apply |
| | **Lanes, which the homes hand on as they do any load** | Chosen. No server changed |
| A shuffled file | Sort each batch alone | Every batch then writes to every leaf. It is kept for when `$TMPDIR` has no room |
| | Read its runs as a backup's patches | Those keep only a key's last row, but a row that has ended must leave the earlier one |
| | **An external merge sort** | Chosen |
| A sorted file, or a backup | Copy all of it to `$TMPDIR` during the check | It saves the second parse, and needs as much disk again |
| | Read it from many places at once (5c455fd5) | It needs no room. But once a change is found, later lanes have stored rows, so it broke the promise that exactly the first rows are stored |
| | **Read it from its start on another thread, and let each lane wait in `$TMPDIR`** | Chosen. It keeps that promise, in at most 800 MB. The two designs were not timed side by side |
| Dumps | One scan for each route | Output is in order, so with branches of 16 MB only two would fit in the window |
| | Ask a home for cuts | With TLS, an older server closes a link on a field that it does not know |
| | **Fetch the inner nodes** | Chosen. Credentials with prefixes may not, and so get only the routes |
| Copies | A controller with a target for the wait | One more loop to tune. **The price is measured already,** and the copy's own work raises it |
| Planning | Another thread, from a copy | The only sure bound, but the simulator would not run what servers run, and drains are also judged outside a plan. **Bounded work** was chosen |
| A large machine | One process that starts the others | systemd already restarts and logs each. **A template and `--instance`** |

A machine's drain is one request, whose addresses have commas between. An older planner refuses that as an unknown address, and changes nothing.

## What is left

- **A load has three times its old speed, and a restore four and a half; the aim was eight.** The check comes first, on one thread, and nothing is stored meanwhile. A load of 2M rows took 2.2 s of the command's CPU in 2.4 s, and no function had over 6% of that. Checking on several threads, and sending rows packed as they wait, are the next steps.
- At 30 ms a restore has two fifths of its speed at 2 ms. It makes some dozen steps in turn before and after its rows, which is the likely cause.
- A load now fills the servers. What that does to other calls of the same owner was not measured.
- A receiver takes one copy at a time, and the planner needs about 0.3 s to begin the next. That is most of the time for groups of 50 MB.
- At 1,000 servers, a plan that grants the drains still takes over 50 ms. Real servers were not timed.
- Servers that share a disk each report all its free room. The numbers of servers in the sizing guide follow from its figures for one, and were not measured on a large machine.
