# E31: a drain beside a hung disk stops its repair

**Status: open; no fix has been tried.** No row is lost, but groups stay at two working copies. The script is in `tests/open_bugs/E31`.

**Found by** a tester of founding and members, in the fix of [E7](E7-a-drain-beside-a-dead-server.md). One disk of four hung under writes, and 10 s later another server was drained. The drain was accepted and could not end, and 90 s on, the hung replicas had not been replaced.

**Cause, by reading.** The planner's `judge` counts every server that reports. `replace_members` tries `move_to_draining` only for a member that is lost, and not for one that has stalled.

**A fix to try.** Let both treat a stalled server as they do a dead one.
