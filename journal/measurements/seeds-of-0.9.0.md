# The seeds of 0.9.0

**Result.** Of 10,000 new seeds on d67c05cc, 9,995 passed. None of the five failures showed a loss or a wrong answer.
Two were new bugs: keys that stay sealed ([E42](../bugs/E42-a-cache-miss-drops-a-question.md)), and a `verify` that never ends ([E43](../bugs/E43-verify-outlasts-its-timeout.md)). Each was seen only in the simulator, with a bound far below any real one.
One is E11, and two are faults of the simulator.

## Batches

Each begins at seed 95000000.

| Kind | Runs | Failed |
|---|---|---|
| `passing-faults` | 3,200 | 95003103 |
| `five-pairs` | 2,000 | 95001122 |
| `five-replicas` | 200 | 95000064, 95000198 |
| `two-bad-disks` | 200 | 95000105 |
| `grow-and-shrink`, `changing-replicas`, `shared-machines`, `after-a-rescue`, `lost-servers-return`, `staggered-restore`, `wrong-clocks`, `followed-jumps`, `brief-jumps`, `slow-clock`, the four other kinds with five replicas, and the eight lasting faults | 200 each | None |

## Failures

Each was replayed in a debugger. Where a row says that the run passes, its memory was changed only after it had got stuck.

| Seed | At fault | What happened |
|---|---|---|
| 95003103 | The product; new | Group 2 had sealed keys for group 5, which then retired, so it asked group 0 for the move's fate. `Receiver::tell_fate` drops the question if a node of the top branch is not in memory, and does not look again when that has loaded. The cache, of 1 KiB, had evicted the node again by each of some 1,300 repeats, so the keys were refused for two minutes, until the run ended. `status` blamed group 5, which it no longer listed. The run passes once the cache keeps the node, as `note_abandoned_wait` would make it. By reading, `tell_fate_without_leader` has the same fault |
| 95000064 | The product; new | `verify` ran for ten minutes on a healthy cluster. With `max_control_time` at zero a server takes one of a link's control messages in a turn, so the audits crowded out the questions for its status, and 92 of 200 surveys missed a server. Its groups were then audited again, group 0 about 150 times, and each audit counts as progress and puts the timeout off. The run passes with the usual 5 ms. By reading, a server that keeps missing surveys for any reason could do the same |
| 95001122 | E11, from a third fault that the kind draws by accident | One server was lost, and another replaced at its address. The partition that came with the old machine's waking had a third, sound member of group 5 demoted, while the lost one still had its vote. Two of the four voters' disks were then bad, so the group waited, as in [88000285](../bugs/E11-members-never-caught-up.md) |
| 95000105 | The simulator's operator | It ran `verify` while the planner moved a replica of a group that had three healthy ones. The copy went at about 30 KB a second and took 37 s. `verify` waited 15 s and refused, as [the manual](../../docs/failures.md) says. The run passes if it waits on |
| 95000198 | The simulator's check for late holds | An `atomic` put a hold of 2 ms, and read it in its next step. Its group's time was a steady 5 ms behind the true time, which [is allowed](../../docs/time.md), so the hold's `expires_at` was 1 ms before the call began. The check does not leave out a row that the call wrote itself. Why that group was behind was not traced |

The history of each run was checked as far as it went. 95001122 never got to its final reads, so nothing shows what group 5 still held, and 95000198 stopped before its last writes and `verify`.
