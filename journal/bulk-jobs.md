# Bulk jobs on all groups at once, and copies that take what is left

**Decision.** `load` and `restore` put their rows in order and store up to 96 lanes of neighbouring keys at once. `dump` cuts its range by the tree's upper nodes, and reads a window of pages ahead.
The visits to every branch, which `backup` and `restore` make several times, go by routes and all at once. One [window](../src/cli/call_window.h) serves them all; only the rows of an instant keep [their own](../src/client/change_reader.cc), which now widens with the round trip.
A replica's copy goes at 1 GiB a second divided by the price of time at the dearer of its two servers, and never slower than 48 MiB. The planner bounds its work between two plans, and judges many drains as one set.
None of this needs a feature level, or sends a server a field that it does not know.

## The problem

With a round trip of 2 ms, 3 servers loaded 33 MB a second and 12 loaded 35. Each job was one stream, with a chunk or a page under way in a few places at most. At 30 ms, a backup spent three quarters of its time asking each branch in turn about restores.
A copy was held to 48 MiB a second on idle servers. One plan for 1,000 servers, with a tenth of them draining, held its server's loop for 3.1 s.

## Figures

All are single runs on a machine of 32 cores whose load average was 12 to 69 from other work, with one shared disk. Rows have 128 bytes, and there are 12 servers. The figures are MB a second, over the whole command.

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
| A sorted file | Copy it to `$TMPDIR`, packed | It saves the second parse, and needs as much disk again. **The file is read from many places instead** |
| Dumps | One scan for each route | Output is in order, so with branches of 16 MB only two would fit in the window |
| | Ask a home for cuts | With TLS, an older server closes a link on a field that it does not know |
| | **Fetch the inner nodes** | Chosen. Credentials with prefixes may not, and so get only the routes |
| Copies | A controller with a target for the wait | One more loop to tune. **The price is measured already,** and the copy's own work raises it |
| Planning | Another thread, from a copy | The only sure bound, but the simulator would not run what servers run, and drains are also judged outside a plan. **Bounded work** was chosen |
| A large machine | One process that starts the others | systemd already restarts and logs each. **A template and `--instance`** |

A machine's drain is one request, whose addresses have commas between. An older planner refuses that as an unknown address, and changes nothing.

## What changed for users

A load that stops still names a number of first rows that are stored. If its file had changed, it used to add that no later row was. Lanes cannot promise that, so the test of it now checks that those first rows are stored, and that every stored row is one of the file as it was checked.

## What is left

- **A load is short of eight times its old speed.** The command's own thread parses each row twice, and was busy for over half of the time. The check comes first, and nothing is stored meanwhile. Parsing on several threads, and sending packed rows, are the next steps.
- At 30 ms a restore has a third of its speed at 2 ms. It makes some dozen steps in turn before and after its rows, which is the likely cause.
- A load now fills the servers. What that does to other calls of the same owner was not measured.
- A receiver takes one copy at a time, and the planner needs about 0.3 s to begin the next. That is most of the time for groups of 50 MB.
- At 1,000 servers, a plan that grants the drains still takes over 50 ms. Real servers were not timed.
- Servers that share a disk each report all its free room. The numbers of servers in the sizing guide follow from its figures for one, and were not measured on a large machine.
