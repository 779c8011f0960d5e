# What each interface adds to an operation

**Decision.** Long scans were the worst gap: four to six times the library's time in Python, the gateway and the command.
Python now makes a `Row` without its constructor, the gateway appends to one string, and the command escapes by runs.
The library grows a long scan's buffer in long steps. Those save from a tenth to a half of the CPU; the gap is smaller, and not closed.
Single operations were left alone, since no library or gateway adds more than 0.25 ms to one.
The command's 10 ms or more is the start of its process, which `--version` takes too.

## Before

Three idle servers, one call at a time, medians in ms. The machine was also compiling, and a second run differed by up to a factor of three.
Keys have 16 bytes. Each cell is for values of 20 bytes / 16,000 bytes.

| | C++ | C | Python | Gateway | Command |
|---|---|---|---|---|---|
| get | 0.11 / 0.14 | 0.14 / 0.15 | 0.17 / 0.16 | 0.22 / 0.28 | 23 / 18 |
| insert | 0.53 / 0.68 | 0.50 / 0.73 | 0.66 / 0.82 | 0.74 / 0.92 | 30 / 30 |
| put | 0.46 / 0.68 | 0.48 / 0.65 | 0.62 / 0.71 | 0.67 / 0.93 | 10 / 18 |
| delete | 0.44 / 0.82 | 0.46 / 0.62 | 0.58 / 0.78 | 0.65 / 0.79 | 28 / 21 |
| touch | 0.53 / 0.77 | 0.53 / 0.59 | 0.55 / 0.56 | | 14 / 28 |
| add | 0.46 | 0.52 | 0.56 | | 11 |
| atomic, two puts | 0.58 / 0.95 | 0.53 / 0.85 | 0.60 / 0.68 | | 12 / 14 |
| claim of two | 0.62 / 0.98 | 0.60 / 0.81 | 0.68 / 1.02 | | 15 / 16 |
| take | 0.53 / 1.07 | 0.50 / 0.84 | 0.63 / 0.76 | | 15 / 19 |
| delete-range | 0.59 / 0.86 | 0.64 / 0.77 | 0.66 / 0.74 | | 31 / 14 |
| scan of 20 | 0.80 / 0.51 | 0.42 / 0.45 | 0.29 / 0.29 | 0.19 / 0.52 | 10 / 15 |
| scan of 1,000 | 0.58 / 27 | 0.61 / 29 | 0.86 / 36 | 0.52 / 51 | 28 / 68 |
| scan of 200,000 / 2,000 | 24 / 111 | 36 / 83 | **128** / 119 | **143** / 111 | **99** / 121 |
| count of those | 3.6 / 14 | 3.3 / 15 | 4.4 / 15 | | 40 / 38 |
| load of 100,000 / 500 | 96 / 74 | 146 / 101 | 166 / 90 | | 143 / 65 |
| 100,000 gets, 256 at a time | 531 | 754 | 700 | 2,303 | |

In the last row the gateway had 256 connections with one command on each. The kernel had 69% of its time, for a packet each way, so that was left.

## The changes

The CPU of the calling process in ms, its start included for the gateway and the command. Medians of five alternating runs, or nine for the last.

| Change | Scan | Before | After |
|---|---|---|---|
| Python makes rows with `tuple.__new__` | 200,000 small rows | 147 | 106 |
| The gateway appends each row | The same | 146 | 103 |
| The command escapes by runs | The same | 84 | 74 |
| | 1,000 large rows | 119 | 56 |
| The buffer grows eightfold, from 128 KiB to 32 MiB | 1,000 large rows, in Python | 83 | 52 |

The last gains nothing clear in the command, which has jemalloc. All three still ask for a page only when they have finished with the one before;
asking ahead was not tried.
