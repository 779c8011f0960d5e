# Hot keys move without the records of their request IDs

**Decision.** From feature level 11, a hot range whose records would not fit in one slice [leaves them where they are](../src/group/former_owners.h).
The keys carry a list of their former owners, each with the latest date of an ID that it has. A write whose ID is that old is logged only with what those groups [have found](../src/home/move/record_finder.h).
Any other write runs as before. Replicas do not run a write that lacks findings, so a path that forgets to ask costs time, and never runs a write twice.
**The price:** an old ID needs its former owners to be up, a rescue makes its outcome *unknown*, and a group that has left records is retired up to ten minutes later.

## The problem

On a fleet at 5M calls a second with holds and IDs, an opening failed 456,000 calls, at 56 moves a second and with no loop full.
The hottest row then takes about 58,000 writes a second, which is nearly 4 MB of records. A slice carries 1 MiB. So such a row moves a few keys at a time, and scans cross all the cuts meanwhile.
After about a minute its hottest key has more than a seal allows, and cannot move at all.

## The options

These were judged by argument.

| Option | Verdict |
|---|---|
| Larger slices, or a copy before the seal | After a minute the row has over 200 MB. Relief would take many seconds |
| Only leaders move, and keys stay | Three choices for each group, and no way to divide one |
| [Only closed generations stay](applying-a-batch.md#request-ids-and-slices) | The open one alone is twelve slices |
| The last second's records travel, so that IDs in flight need no question | That is four slices, and the source would have to scan for them |
| The write itself goes by way of its former owners | Nothing would wait at the home, but each former owner adds two hops |
| The records that are found are stored at the new owner | A write could then fail for a missing node after it had changed the table |
| **All records stay, and a write is logged with its findings** | Chosen. Nothing is scanned or copied at a move |

So the IDs that are in flight at a move each cost a question, and those writes leave the flat path. Questions are not batched.

## What could make a write run twice

| Danger | Answer |
|---|---|
| The keys move on between the question and the write | Findings name the latest epoch that they cover |
| A former owner has purged or lost the record | It answers that the ID may have been dropped |
| A deposed leader answers | A question is a read, which a majority confirms |
| The keys come back to a former owner | It leaves the list, and finds its records as its own |
| A rescue has a former owner give up the range, with its records | Every settlement turns the list into barred dates |
| A claim goes on to another key with the same bytes | Findings name their key and their ID |
| A wrong time dates an entry a year ahead | A purge turns it into barred dates |

A group with an ID dated over 2 s ahead copies its records as before, since every new write would otherwise need a question.

## Measured

Six servers on a core each, eight clients, 2 million keys and a round trip of 2 ms, with holds and IDs. The rate stepped up for 7 s after 17 s at a low one. One build ran at each level in turn, beside other work. No answer was wrong.

| Step, in thousands a second | Level 10: slowest call in ms (moves) | Level 11 |
|---|---|---|
| 120 to 650 | 50 (11), 59 (16) | 340 (24), 80 (11) |
| 150 to 950 | 296 (44), and **4,040 (102), with 259 failed calls** | 262 (39), 42 (8) |

**That shows no more than a direction.** The one collapse was at level 10, but level 11 was slower in both runs of the smaller step, which was not traced. The writes that wait for findings may be the cause. It has not run on a fleet.

In the simulator, 256 seeds passed as they are. With every move made to leave its records, 384 further seeds passed, in which 90,799 slices did so and replicas answered 20,832 times from findings.
Under that setting seed 255 failed: a watch's token ended though every change was kept. That was not traced. With the findings ignored, four of the five new stories fail.
