# R34: a follower or a restore of 0.7.0 keeps its faults after an upgrade

**Programs of 0.7.0 are [no longer supported](../oldest-program.md#from-level-3-to-7),** and the code that this entry tells of has gone.

Two parts are fixed: with new servers, a planned switch by the guide of 0.7.0 loses nothing, and no restore of that release begins.
Two parts cannot be fixed. An earlier version of this entry held all of it to be impossible.

- **Found by** a tester of backups, and for the restore by reading.
- **How it showed.** A follower that had run through the upgrade exited with 0 at a planned switch, and the last sale was lost, as in [R10](R10-a-planned-switch.md).

## Fixed: the operator waits for two instants

That is what the guide of 0.7.0 says. It failed because the follower may ask for a mark before it has printed the instant before. But its third poll for that mark can only be sent after the printing. So group 0 now gives it only a mark that began after that poll (the rule). At first the rule was left out at feature level 6 ([R47](R47-a-planned-switch-at-level-6.md)).

- **Test.** `MarkAtLevel.AnOldFollowerGetsNoMarkFromBeforeItHadPrintedItsLastInstant`. With the real follower of 0.7.0, a slow disk and a stalled cluster, the 17th switch lost 144 sales before the fix. Afterwards the second instant was late enough in all of 35.
- **Cost.** A backup or a watch of 0.7.0, and the first instant of a backup of 0.8.0, wait 100 ms longer for a mark, and may miss one that is under way.

## Impossible: the follower is stopped at once

Take two runs with the same last instant and a sale after it. In one the follower gets SIGTERM, and in the other the region is lost and the follower gets SIGTERM then. The old program asks no server at that signal, writes no further instant, and exits with 0. The takeover is given only the folder and the standby, and the folder has no address of the first cluster. So it sees the same in both runs. It must succeed in the second, so it does in the first, and waiting brings it nothing.

The first cluster could refuse old followers, which the guide of 0.7.0 says keep working. Or it could confirm no sale until the follower had stored it, which would stop all sales with a dead follower. The script in `tests/open_bugs/R34` shows this case.

## Impossible: a restore that began before the upgrade

A `--replace` of 0.7.0 sends loads and deletes with no fence, as `roamtree load` and `delete` do. Only its first write, which bars dates, shows that the process is a restore, and a server of 0.7.0 keeps no lasting note of who sent that. So new servers cannot tell the writes of one that wakes late, as in [R5](R5-a-restore-woke-up.md), from those of a program that must keep working.

Refusing the repeat does not help: a paused restore looks like a dead one, whose repeat must run.

## Fixed: an old restore that begins on new servers

A second reader found that the proof above fails for a restore that has yet to write, since its first write names it. So from feature level 8 a group refuses a write that begins a restore with no fence. Releases 0.5.0 to 0.7.0 then say "use a client of its version", and exit with code 2. Their feeders and takeovers have fences, and still run. A restore of 0.4.0 names itself in no write.

Letting it run, and refusing it once a later restore has its keys, would take the client's own ID in the log, and a list of superseded clients that is saved and moves with keys. That was not built.

- **Test.** `test_the_last_releases_command_begins_no_restore_that_a_later_one_could_not_stop` fails without the fix. `test_no_feeder_undoes_a_restore_by_the_last_releases_command` now holds its cluster at level 7, where such a restore still runs, and then lets it rise. `FencedJob.ManyBarNoKeyBetweenTheirRangesAlsoAfterAMove` sets its bars with a fence, as the command does.
- **Cost.** The old command no longer restores to an upgraded cluster. With `--replace` it may have ended a standby of those keys before it is refused.

## Refusing old followers

That reader also asked for this. But a follower of 0.7.0 asks for its marks with the same code, `client/mark_taker.cc`, as that release's single backups and watches of whole instants. Its queries hold nothing that says which it is, so the refusal would stop users' own programs.
