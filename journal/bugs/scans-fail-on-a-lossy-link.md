# Over a narrow link that drops packets, scans and backups were refused

**Status: partly fixed.** A scan now waits out a pause in the middle of an answer. Pauses that keep falling between its packets can still make it fail. No answer was wrong.

## How it showed

Found by a tester of the connectors, as what [P3](P3-retries-fill-a-narrow-link.md) had left. Of backups, dumps and scans of 2 MB from a healthy cluster, 7 of 10 failed at 1 Mbit/s and 8 of 9 at 500 kbit/s, where the link's queue dropped packets. At 2 Mbit/s none did.

## Cause

While TCP sends a lost segment again, nothing arrives for over 200 ms. The client took that for a lost answer, and asked again. Each repeat queued another 256 KiB, which caused more loss and brought no progress.

## Fix

While a packet from a server that may be answering it is half read, a scan allows the link to stand still for 1.5 s, or a quarter of its timeout if that is less. Other calls are unchanged.

## Cost

If a server is paused or cut off in the middle of a packet, a scan turns to another up to 1.3 s later.

## Tests

`EngineTest.AScanAsksNothingTwiceWhileItsLinkPausesWithinAnAnswer` fails without the fix, and `EitherWay.TellsOfAPacketThatHasPartlyArrived` checks what it relies on in real sockets.
A test of real processes used to count the bytes. It failed on a crowded machine, whose own pauses before an answer are the known issue below. It now checks the rows, and another case in `test_narrow_links.py` shows that issue.
On the tester's links, a backup and a dump each passed at 1 Mbit/s with queues of 100 and 500 ms, and at 500 kbit/s with queues of 500 ms and 2 s, all at the line's rate. Slower links were not tried.

## Attempt to break it

Twelve dumps of 3 MB ran over a narrow link while one server was paused at a random moment. All were complete and right, within 1.7 s. Links below 1 Mbit/s were not tried.

## Known issue

On a narrow link that often stands still for over 200 ms before an answer begins, as behind a proxy that passes data in bursts, a scan, dump or backup asks again needlessly, and may be refused as unavailable though the cluster is healthy. No answer is wrong. Give it a longer `--timeout`, or run it nearer to the servers.

## An attempt that was undone (U12)

A failed server silences only itself, and a link that stands still silences all. So a scan was repeated only while the client heard some server, which it found out with directory queries; and after a needless repeat it waited as long as that answer had taken.
The known issue's test then passed, in 16 s. But seed 24 of `passing-faults` failed, with a watch's token that ended early, and passed with that rule switched off. It has not been traced.
