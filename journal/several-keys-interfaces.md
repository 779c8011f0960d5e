# The operations on several keys, in the command, C and Python

**Decision.** The command reads steps and spans with the reader of rows, and turns the library's "Step 3" into a line number. `claim` prints only keys, unless asked.
Whatever removes a range refuses an empty bound, in the command and in Python. C reuses its options for writes, and refuses those that a call does not take.
`explain` finds an operation's groups by lookups, and never runs it. Python returns one result for each step.
The worst cost in any interface was a check that compared every step with every span. Sorting the steps took the largest claim from 15 ms of the caller's CPU to 1.1 ms.

## The command

| Question | Chosen | The other way, and why not |
|---|---|---|
| A last line with no newline | Accepted | `load` refuses it, as perhaps cut short. But steps are typed, or joined by a program, and a file that is cut at a line's end passes either way. The reference warns against piping from a program that may die |
| An `atomic` with no step | Bad input | The library says done. Then `generate \| roamtree atomic - && ship` would ship after `generate` had failed |
| `--from ''` or `--to ''` when removing | Bad input | Open, as for a scan. One unset variable would then empty the index |
| What `claim --with` prints | The keys; the steps' rows with `--print-steps` | Always both. A script that reads a key from each line would take a counter for a seat |
| Output that cannot be written | Exit code 4, with the request ID | Death by SIGPIPE, or a message with no ID. The rows of a `take` would be lost for good |
| Checking a step | The library's `steps_error`, with its number mapped to a line | A second set of checks in the reader, which could drift. Spans are checked in the reader, since the library does not say which span passes a total |

Both files were tried as spreadsheets and editors save them, in 97 variants. None was misread, except that text which had been changed, as by another Unicode normal form, is stored as the bytes that it is.
Quoted verbs and numbers such as `1E+03` or `5,000` are refused by their line. The messages about spans did not show the word that was wrong, and now do.

## explain

A trace that travels with the write itself would show what really happened, but then `explain delete-range` would delete. So it uses lookups. One for each key would be 8,192 for the largest claim,
and would miss the groups in the middle of a range. A traced lookup therefore brings its branch's ends, which a reply already had a field for. That makes it one lookup for each branch.

## Costs

The caller's CPU in microseconds for one blocking call, with three servers on a machine that was heavily loaded. Differences below a factor of two are noise.

| | C++ | C | Python | The command |
|---|---|---|---|---|
| `put`, for comparison | 62 | 54 | 111 | 17,000 |
| `add` | 56 | 61 | 167 | 14,700 |
| `touch` | 59 | 59 | 83 | 15,000 |
| `atomic`, 4 puts | 61 | 110 | 234 | 13,700 |
| `atomic`, 1,000 puts of 1 MiB | 3,600 | 2,100 | 3,800 | 20,000 |
| `atomic`, 1,000 gets of 1 MiB | 3,000 | 1,700 | 4,700 | 23,500 |
| `claim`, one span | 65 | 94 | 154 | 14,600 |
| `claim`, 4,096 spans | 550 | 620 | **5,100**, then 1,800 | 16,300 |
| The same with 1,000 steps | **15,300**, then 1,100 | **24,000**, then 1,400 | **29,700**, then 2,700 | **39,300**, then 18,300 |
| `take`, one row | 68 | 115 | 245 | 15,700 |
| `take`, 1,000 rows of 1 MB | 560 | 460 | 710 | 17,800 |
| `count`, 10 and 200,000 rows | 51, 680 | 55, 160 | 57, 430 | 18,300, 14,400 |
| `delete-range`, 10 and 200,000 rows | 130, 1,100 | 130, 970 | 250, 890 | 14,500, 19,600 |

Two changes gave the second figures:

- The check that no step names a key of a span made four million comparisons. It now looks each span's range up among the sorted steps. That alone is the gain in the columns for C++, C and the command.
- Python checked each span with four calls of its own. A span of plain integers now passes one test. That alone is the gain in the row without steps.

The guess had been that reading a megabyte of text would be the command's worst case. It adds 6 ms. Nearly all of its cost is starting: `roamtree --version` takes 11 to 14 ms when measured in this way, in release 0.4.0 too. That was left alone.
