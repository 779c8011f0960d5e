# Reads that wait for ended holds

**Decision.** A leaf that a read waits for is logged in the same turn, 128 leaves to an entry and four entries at a time. Each such leaf has a number, and the read sleeps until
the erasures have reached it. A read that waits for a node likewise sleeps until a load has completed. A sweep takes up to 128 leaves where it took 32.
When three million holds ended together beside 300,000 calls a second, the slowest call took 67 to 164 ms, where it took 373 to 1,437 without this.
A row is still there until its erasure has been applied, so nothing changed in what a read may see.

## The problem

A read that meets a row which ended over 100 ms ago waits for its erasure. A group erased 32 awaited leaves in an entry, and had one entry in its log at a time: about 2,000 leaves a second, if a commit takes 15 ms.
The list of awaited leaves was as short, so the other reads had to be run again in every turn, in order to get onto it. That took 31% of a server, and erasing 11%.

## The options

| Option | Result |
|---|---|
| Call a row absent once the group's logged time has passed its end | Not built. A move, a pin or a reset of the time could bring such a row back, so it needs a logged mark that survives those, and every reader of a leaf, mirrors too, would have to filter. The figures below leave little for it to gain |
| One entry of 1,024 leaves | An entry stops after 4 MB of work, about 340 leaves, and the rest would be asked for again |
| Several entries of 128, logged at once (chosen) | A read waits for one commit, and for the work ahead of it. Writes wait behind at most 512 leaves |
| A queue of its own for each cause | A read that passed from one queue to another would begin its timeout anew, and might never be rejected |
| One queue, in which each call has a counter and a value to wait for (chosen) | A turn in which no counter has reached the least of them costs three comparisons |

Waits for a pin or for room in the log are still tried in every turn. Either can end with any entry, and a busy home applies one in nearly every turn, so a counter would spare nothing when it matters.
To gain there, a wait must name its key.

## Measurements

Four servers with a core each, four clients, 4 million keys, and `roamtree-bench hold --holds 3000000 --spread 1` ending in the middle of ten seconds of `onsale` at 300,000 a second. Other work shared the machine's other cores.
No call failed, and no answer was wrong.

| Program | The slowest call of each run, in ms |
|---|---|
| 9b24df91 | 765, 265, 79 |
| With flat calls | 373, 1,437, 1,207 |
| With flat calls, and this | 67, 77, 164, 67 |

The runs alternated. The first of the last row was made before the last few changes to the batch. Larger entries and the waking were not measured apart.
9b24df91 did well in one run. My guess is that its sweep happened to stay ahead of the reads.
