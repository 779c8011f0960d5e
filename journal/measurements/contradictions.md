# Where the documents contradicted each other

**Decision.** A reader of release 0.7.0's documents listed 36 contradictions. Where the stronger statement could be made true, it was.
The rest are impossible, are matters of speed, or were loose wording, and now stand once. One weaker statement was kept by choice (13).

| | The two statements | Outcome |
|---|---|---|
| 1, 2 | No exception, but cut-off servers after a rescue, and two old disks | Impossible. Both are conditions of the guarantees |
| 3 | A retry runs once, but twice after a rescue | Fixed: a rescue bars earlier IDs. One that was dated ahead of the rescue remains |
| 4 | Three conditions, but more ways to lose data | The guarantees list all the conditions, and the README the open bugs |
| 5 to 7 | Damage is found before a replica counts, but could gather unseen | Fixed (F1) |
| 8 | A feeder is safe, but may replace a rescued cluster | Fixed |
| 9 | Delete an orphan, but it may be the last copy | The advice now excepts a rescue |
| 10 | A standby loses seconds, but a group that is down stops all instants | No instant exists without every group. The guide says so |
| 11 | When a hold can end early | Fixed for upgrades. A loaded row has a time, and no time to live |
| 12, 14, 28 | An `atomic` lengthened holds; a clone's two answers; reads on a full disk | Fixed |
| 13 | All promises hold after a rescue, but a write is then on one disk | Kept. To refuse writes until a second voter exists would stop the `restore` that a rescue prints, on a last server. The page now says from when the promises hold |
| 15 | An empty bound was open in the libraries | Fixed (U4) |
| 16 | A callback never runs inside its call, but does if the client could not start | With no thread, nothing else can run it. The header now says so. A thread could be started if only descriptors are short; that was not built |
| 17 to 19 | What a refusal says of earlier calls and of a token; a watcher's exit code | Wording. Exit code 3 is documented, and stays |
| 20 | A client cannot spoil retries, but a writer may bar request IDs | Wording. The first is about sessions. `restore` needs the second |
| 21 | A holder of prefixes saw other keys | Fixed (Z1 to Z4) |
| 22, 24 | What older programs can do | Released programs cannot be changed. The guides now say it |
| 23 | Programs keep working, but the C++ interface may change | Wording: the binary interface |
| 25, 31 to 33 | Rates and waits | Speed. The README has the present figures, with the worse runs |
| 26, 30 | Members that do not catch up; a longer round trip | Bugs E11 and E15 |
| 27 | Which machine at an address serves | The page names the wait, which safety needs |
| 29 | Lost servers do not disturb a watcher, but a group that is down does | Wording |
| 34 to 36 | The outside check's list had weaker limits | They are gone |
