# Where the time of the full tests goes

**Decision.** `scripts/test all` builds once, starts the tests of real processes, and runs all that only computes beside them, at a lower priority.
The tests of real processes with sanitizers come last, alone. It builds one earlier release in place of two, and leaves the simulator out of the build for races.
No fault test lost a seed, a fault or a limit.

## The problem

The full run took 31 minutes on 32 cores, in three lanes. The longest lane ran the unit tests, built two old releases, and only then began the tests of real processes, the seeds and clang-tidy, one after another.

| Measured at release 0.4.0 | CPU minutes | |
|---|---|---|
| One optimised build, with tests | 60 | Of that, 18 are the simulator's stories |
| Unit tests and stories | 8 | |
| 4,096 seeds | 22 | From 16 seeds |
| Tests of real processes | 16 | They last 29 minutes in all, and mostly wait |

So it is bound by the compiler: there were seven builds, and clang-tidy parses everything once more.

## What was tried

| Option | Result |
|---|---|
| A precompiled header of the libraries | 2.8 s became 1.8 for a small file, 6.6 became 5.7 for a file of `home`, and 17.2 became 16.8 for a story. The project's own headers are the cost. Not taken |
| One of the simulator's headers, for the stories | 17.2 s became 11.0, for a file of 456 MB that clang-tidy cannot read. That is a tenth of a build. Not taken |
| Stories at `-O1` or `-O0` | 16.5 s against 20.8, of which 12 are parsing. Inline functions would then be linked unoptimised into the simulator. Not taken |
| Stored data in place of the builds of old releases | Taken. It covers four formats, where the builds covered two |
| No simulator in the build for races | Taken. Its tests were built there and never run |
| Not running [the seeds that once failed](seeds-that-failed.txt) | Taken. They replay nothing, and each bug has a story |
| Real processes only after all else | It would add their three or four minutes. A lower priority for the rest protects their timing too |
| Raft's tests with the address sanitizer first, in a lane of their own | Taken. One of them takes 645 s on one core, and began only after the whole build. The first run with the new lanes was still waiting for it at 24 minutes |
| No tests of `balance`, `group` and `raft` in the build for races | Taken. They start no thread, took up to 400 s each there, and held up the fuzzers behind them |

## At release 0.7.0

The run had grown back to 32 minutes. The aim of 20 was missed: it is bound by the processors, and the largest part is the stories under the address sanitizer, which are 9 to 12 times as slow as plain ones.
These are sums of the jobs' durations on a busy machine, so they overstate the processor time.

| | Seconds |
|---|---|
| Unit tests and stories: address sanitizer, thread sanitizer, plain | 22,200; 2,500; 2,400 |
| Builds: address, fuzzers, thread, planted bugs | 8,800; 5,600; 4,100; 2,600 |
| clang-tidy | 20 for one file of `home`, and it read all sources |

| Option | Result |
|---|---|
| `-O2` under the address sanitizer | A seed took 13.5 s in place of 14.8, and a story's file 116 s to compile in place of 77. Not taken |
| `-g0` | 76 s in place of 77. Not taken |
| Short stacks for allocations | Nothing in one trial, and 11% of a seed in another. Taken, since it finds the same errors |
| Huge pages for compilers and seeds | 5 to 9% in single trials. Not taken: compacting memory could stall the tests of real processes |
| clang-tidy only on what has changed since the last release | A third of the files. Taken; `ROAMTREE_LINT_ALL=1` reads all |
| Planted bugs in their own lane, side by side, from two seeds up | Taken. Most are caught by seed 6, and each had cost at least 32 |
| Unit tests that use real time after the lanes, not at their low priority | Taken, for their reliability |

### Failures by chance

The tests of real processes were also run in shuffled orders, once with ten at a time on four cores. That run found two things, besides three tests that overload such a machine.

- A test counted keys that another test of its shared cluster also wrote.
- `rescue` never gave up on a copy that could not be read, if each attempt lasted until the next request came: the server's "busy" counted as progress. It no longer does after a read error.

Reading found tests that had to look before a restore had ended. They now let it run only for moments between looks.
Four probes were reached in only 2 to 5 of 64 batches of 16 seeds, so any change could have lost one from the 4,096. Directed tests now require them. The fuzzers start from a fixed seed.

## At release 0.8.0

A run failed in `planted`, on a commit that had passed an hour before. The summary did not show why: it prints the first 30 lines with `FAILED`, and every caught bug had that word.
The seeds replay exactly, so they were not the cause. The script kept the IDs of 37 background jobs, and waited for them minutes later. Bash forgets a job once another child gets its process ID, and a full run goes through all 32,768 many times.
With a stub for the simulator and IDs that wrap quickly, the script failed with "is not a child of this shell", in just the lines that the summary hides. `xargs` now runs the checks, and passes there. That this was the cause is inferred, since the log is gone.

A report of a sanitizer in any process now fails the run: all write to one folder. With GCC, only the summary of undefined behaviour goes there, and only with `print_summary`.
