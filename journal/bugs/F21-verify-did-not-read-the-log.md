# F21: `verify` did not read the log

**Status: fixed.** `verify` has each server read, past the page cache, all of its log that a start would replay (`replica/log_scrubber.h`).
If a block is bad, every replica writes its records again from memory, and the old ones are released.
No replica of that server is sound until a later pass finds nothing wrong.

**Found by** a tester of recovery, who spoilt a recent write in each server's log in turn. `verify` passed each time, and after a power cut the write was gone.

**Cause.** `verify` asked only for a pass over the node stores.

| Option | Why not, or why |
|---|---|
| Write the records again, or make a checkpoint, without reading | It proves nothing about a disk that spoils writes, tells the operator nothing, and needs room |
| **Read, and write again only after damage** | A sound disk is only read |

Writing the records again is not enough by itself. A start replays from the release that the last batch states, and a batch never states one that depends on its own records. So an idle server writes one batch more.

**Cost.** `verify` reads each log once, in steps of 256 KiB whose checksums are computed on the loop's thread.

**Tests.** `SoundReplicas.VerifyMendsEachDamagedLog`, `SoundReplicas.NoneIsSoundWhileItsLogCannotBeReadBack` and `test_verify_finds_and_mends_damage_to_the_log`.
