# Where the time of the full tests goes

**Decision.** `scripts/test` makes unity builds, and runs all that only computes from one queue, as many jobs as there are cores.
The tests that use real clocks have a second queue, and a quarter of the cores to themselves. Every job has a limit, and its own processes, mounts and temporary folder.
The first failure ends the run and is named last. Free disk is checked before the run and during it.
No fault test lost a seed, a fault or a limit. [The last section](#at-release-090) has the reasons; those before it tell how the run grew.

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

## At release 0.9.0

A run was ended after 90 minutes. In its log, `store` aborted under the address sanitizer, and under the thread sanitizer its plain writes failed for 30 minutes.

### What filled the disk

Only a part of the log is left, so this is inferred.

- The lanes began 20 s into the run, and the build for races took another 20. So the compiler's cache was warm: the machine had been used for development, and still held whatever that had left.
- From that cache, five ordinary builds were written within a minute. The writes began to fail then, and half an hour later ruff's installation ended after one second.
- The first guess was a test that fills the disk, since the failures begin at `HeldRoom`. That was wrong. It holds a few segments, and fails by itself once less than 1 GB is free.
  Every test that fills a disk mounts a small one first, and `fill_up` now refuses any other. The unit tests use a limit on the size of files.
- The tests of real processes hold up to 7.8 GB at once, with nine workers. A failed one kept its files, and nothing stopped the others, so a full disk stayed full.

Each step now declares its disk. The run refuses to start without the sum, ends when 2 GB are left, and prints the most that it used.

### Ways to hang or grow

| Way | Now |
|---|---|
| No step had a limit, and a failure stopped nothing | `scripts/ci/runner.py`, with `tests/test_runner.py`. A job that passes its limit has its processes listed |
| A test of real processes could wait for ever | After 900 s, its worker prints every stack and ends. An exception would only wait again for the child |
| Two tests loaded rows until a refusal came | They fail after 500,000 rows |
| An orphan could hold the output's pipe open | Output goes to a file, and a job's processes end with it |
| Nearly 300 jobs could run at once, some at the lowest priority and with limits by the clock | One queue, whose jobs all have one priority |
| A planted bug that was missed ran 2,000 seeds with any memory, and so did the next | 8 GB a seed, and no further bug is tried |
| Installations and fuzzers had no limit | They are jobs like the others |
| Lint's base was three releases old, and two old releases were built before the tests of real processes | One constant names the last release for both. It is built beside the rest |
| The compiler's cache missed in another folder | It hashes relative paths |

### Time

These are processor times on a crowded machine.

| Option | Result |
|---|---|
| Unity builds, twelve sources a unit | Taken. The server and simulator took 20 minutes in place of 56, and the stories 9 in place of about 61 |
| lld | Taken. 0.6 s in place of 2.8 for the simulator |
| clang-tidy on units | Taken. 22 s for twelve sources of `home`, where one alone takes 20. `misc-unused-using-decls` looks only at a unit's own text, and so is lost |
| Parsing each source of the programs alone | Taken, since a unit hides a missing include, and users make ordinary builds. It costs 79 s for twelve sources of `home`. Tests are left out |
| Dealing out the tests of real processes one at a time, to 13 workers | Taken. They last 155 minutes in all at a load of 110. In runs of up to thirty, the last percent took minutes |
| The tests of installing, with the same units as the build | Taken. They find its objects, and take 20 and 14 s in place of 643 and 478 |
| Fixed numbers of inputs for the fuzzers | Taken. Each gets what it ran in about twelve seconds of a core |
| Sharing Raft's 300 seeds among jobs | Not needed. They take about 330 s with the address sanitizer, and start first |
| One build with Clang for sanitizers and fuzzers | Not taken. It runs a quarter faster, but the same seeds then make other runs |

### Why sanitized seeds had other trace hashes

Two of eight seeds differed. Their packets were the same, until an event came 30 ns sooner, which is what one reading of a simulated clock costs.
The statement was `others_[from] = {.since = leaving_since(from), ...}`, in `GracefulShutdown`. C++17 evaluates the right side first. GCC 12 does so with the sanitizer of undefined behaviour, but made the map's entry first without it.
`leaving_since` then found an entry, and read the clock to see that it was old. The value is now computed before.

### Under load

At a load of 110 on 24 cores, 1,091 tests of real processes passed. Three of the status page failed, because Chromium's own start page logged that its fonts were slow. They now leave that page first.

`test_a_slow_disk_is_relieved_of_its_groups` once failed at a load of 160, and that output is gone. It passed in the run above.
A server hands a group over only to a member that has not itself waited 20 ms or more in the last minute, and at such a load all may have. That is a reading of the code, not a trace. The test is unchanged, and now has cores of its own.

### The first whole run

It passed in 35 minutes, from a nearly cold cache. For its first 15 the machine had a load of 80 from other work. Its jobs took 733 minutes of processor time, which is 23 on 32 cores. The builds took 13 GB.

| | Processor minutes |
|---|---|
| Builds: address, plain, thread, fuzzers, planted bugs | 81, 49, 30, 24, 15 |
| Unit tests and stories: address, thread, plain | 181, 35, 22 |
| Seeds: plain, address, planted bugs | 77, 10, 15 |
| Real processes: plain, thread, address | 70, 35, 22 |
| Each source alone; clang-tidy | 36; 26 |

A warm cache saves the builds and the parsing of each source, 235 minutes. The tests of real processes took 507, 183 and 159 s, one after another. Both put a warm run at about 16 minutes.
In its last three minutes, only three or four jobs ran: one story takes 582 s with the address sanitizer, and `check` and `replica` over eight minutes with the thread sanitizer. Those now start first.


## At release 0.10.0: failures by chance

Three of four full runs had failed, each in one test of real processes.

| Test | Cause | Fix |
|---|---|---|
| An old decider saw holds half ended | Seen again in 1 of about 800 pairs of holds, so in 2% of the test's runs. The call took 4 ms, and nothing had moved. The decider, of 0.8.0, found its own hold gone and the new part's standing, which is the open part of T20. The test asserted what is not promised | Stories that set the groups' times 12 ms apart, and fail without each guard. The real processes must still keep a hold for its time, and end it |
| A server ran on with a disk that was full beforehand | Seen again twice in about 90 starts. It had deleted a segment of its log before its first tick, and saved both copies of its identity in that room. That is right | The test holds the files open, so deleting frees nothing. In about 370 starts it always stopped, three times after such a deletion |
| A slow disk was not relieved | Not seen again. Its peers must not have waited 20 ms in the last minute, for a core or for the disk that builds share | Its servers have disks in memory, and the next row gives them cores |
| Calls were refused in two tests that allow no error | At a load of 110, servers waited 50 ms for a core and marked their replies, so the client's windows closed. Linux shares the cores among sessions first, and `nice` counts only within one. All the tests' servers together thus had the share of one other program | A timed job has a session of its own, with 28 times the usual weight |
| Five tests under sanitizers timed out | The same. Their servers did not bear 500 calls a second | The same |
| A server whose log was deleted never said that it lacked room | Its log shows that it put the files back, on a disk with no room. It must have let other files go | The test holds those open, as above |

The first guess for the holds was a stall or a move that the test's excuses missed. Pausing servers at random for up to 60 ms showed no case in 970 pairs.

Reading found that a pause was taken to have acted once one thread had stopped, or at once. Tests now wait for every thread.

### Two seeds of 4,096

Any change to the packets deals every seed anew, so each release meets the rarest faults afresh. Neither of these came from flat calls.

- **A load skipped a row that had not ended.** Two members of three had been paused for a second, with their clocks. The home relabelled the time, which moves every anchor, while a round of anchoring was still open. The clocks' logged lead is not renewed during a round, so it then vouched for the vote of the third member, and the time moved by that second again. No hold with a time to live ended early, but the group stayed a second ahead.
  A group whose clocks are synchronised is now relabelled forwards only between rounds. `PauseOfTwoMembers.IsNotBothRelabelledAndVouchedFor` fails without that.
- **An `atomic` found a hold after its expiry time.** A group was replacing a dead member, had demoted it and the newcomer, and then one of its two voters rebooted. Two of four clocks are not most, so the outage of 437 ms counted as nothing. A later hold lasted just its time, but was named by a time that was so far behind. [The manual](../docs/time.md) allows both, and the simulator's check did not.
  It now excuses the lag that such a group logs, after a reboot, and up to a second. To let two of four clocks vouch was not taken: it would trade a late hold for the risk of an early one.

### A fuzzer

`node_fuzz` made a leaf with a right checksum, whose row was marked as expiring, with a time of zero. Packing its rows copied that byte too. No writer is known to make such a row. The packer now goes by where the value lies.
The fuzzers have a fixed seed, but any change to their code takes them elsewhere, so each was also run with five other seeds, and passed.

### Runs

All were on a machine with a load of 80 to 150.

| Run | Result |
|---|---|
| The whole, before these fixes | Three tests of real processes failed, five under sanitizers, two seeds and a fuzzer |
| `processes` and `plain_timed`, twice | Passed, in 504 and 515 s |
| Real processes with the thread sanitizer, and with the address sanitizer | Passed, in 166 and 159 s |
| `plain_units`, `tidy`, `other_seeds`, `scripts/demo` | Passed |
| `processes`, with the sampled trace | No failure in 1,140 tests. It was then stopped from outside, at 99% |
| `processes`, with the fixes of the seeds and the fuzzer | Passed, in 509 s |
| The tests of `open_bugs` | Passed. One lacked a Node package, and was skipped |

`crowded` has not been run. Its busy programs share the tests' session, so the two tests that allow no error may fail there as they did above.

With the machine to itself, the next whole run failed 7 seeds, all from [one new wait](bugs/F10-disks-of-different-ages-and-unnamed-stores.md), and was stopped. Without that wait the whole passed on 4fdc7e07, in 1,302 s and 599 CPU minutes, from a partly warm cache.
The stories under the address sanitizer take 176 of those minutes, and end last.

## At release 0.11.0

| Run | Cache | Seconds | CPU minutes | Result |
|---|---|---|---|---|
| 22332d3d | Cold, but for most of the plain build | 1,855 | 848 | A unit test kept a pointer across a sweep, and a journal entry was missing |
| 80e43467 | Warm | Stopped | | Two tests of real processes that had passed before: [a `prepare` said no](absent-keys.md#a-prepare-that-said-no-on-a-healthy-cluster), and a full disk gave the other of two right warnings, as it did in about half of later runs |
| d14cbdd0 | Warm | 1,239 | 569 | Passed |

Both times miss their limits, of 25 and 15 minutes. The tests of real processes take 15 minutes one after another, and the stories under the address sanitizer 176 CPU minutes.

A fourth run, in a fresh clone, failed in one test of real processes at a load of 59. There the builds write 13 GB from the compiler's cache in the first minutes, just as those tests begin, and the run took 26.6 GB of disk.
Timed jobs now begin after the last build. That the builds' writes caused any one failure is not shown. No test's limit or load has changed.

Each worker kept its last 256 claims of ports, and a fleet needs 48 in a row. With about 25 workers on one machine, half of the 12,000 were claimed, and workers searched for minutes. Claims now end with their test.
A test that lets a command run for 5 ms at a time could itself wait for a core meanwhile, and so let it finish. It now has real-time priority for that moment.

### Full disks that did not stay full

The test that failed the fourth run assumed that a disk stays full once a file has taken all its room. The product was right. The first guess was that page files had given dead pages back, but it was the log.
As room gets tight, the log deletes its spare files, 31 MiB there. If that came while the test's file was still growing, the file took the room. If it came later, 47 MiB were free, the reserve is 40, and every store was converted. That showed in one run of four.

To find the others, both chances were forced. Servers were paused while their disks were filled, and a trial build checkpointed every 2 s in place of 30, as if the test had run slowly.

| Test | What it assumed | Now |
|---|---|---|
| A store keeps its format | That 16 MiB stay the only room | The file takes over nine tenths of the disk, so the reserve is never free |
| Another program fills all disks | That a checkpoint would find no room. After an earlier checkpoint, 12 to 15 MiB came back, and the forced run waited in vain | That program goes on writing |
| A damaged store is rebuilt in its own room | That a server which snapshots have refilled has nothing to give back. Found by reading, and not seen to fail | It is refilled until that holds |

The other tests of faulty and full disks passed when so forced, at a load of 170 to 300, but for that of the slow disk, whose peers were probably slow too.
