# One read-only link to each server had every other client's calls refused

**Status: fixed.** Each limit that a flood can fill has a reserve, which only callers that ask less than the others may use.

## How it showed

Found by a tester of the ports, who attacked them afresh after the fixes of X1 to X8. A read-only client streamed plain lookups on one link to each of three servers. Nine of ten calls by another client ended after 10 s with "The cluster is overloaded". No answer was wrong.

## Cause

[The time for reading](many-links-starve-other-clients.md) was shared between owners, but admission was first come, first served, and ran out sooner. One read of a link holds more than a turn admits, and the flooder's link was always listed first.
The queues in which operations wait, and the room for a turn's answers, were filled in the same way.

## Fix

Reading the least served first would not have been enough. A flood also reaches a home by way of other servers, whose links are read before any client's, and a read is answered in a later turn than it arrives in.

So the first server that an operation reaches writes a hash of its owner into it, which a client cannot set. Each server counts rows against owners, in [`RecentDemand`](../../src/net/admission.h), and finds an operation *modest* if its owner has lately asked for less than the average, or for hardly anything.
A modest operation may go beyond each of those limits by half.

With that alone, calls still took seconds, and some failed. The flood that servers passed on, and its answers, made queues of many megabytes on the links between them, and every read and write needs a round trip there.
So an operation that is not modest is refused, and not passed on or answered over such a link, while 256 KiB waits for that link or its round trip is 100 ms over twice the usual.

## Cost

Two fields in a continuation, which are nine bytes between servers, and one lookup in a table for each operation. That was not measured. The fields are no part of what replicas apply, and an older server ignores them.
At worst a turn admits operations for 37 ms in place of 25, and a server keeps half as much again of waiting operations and of answers.
A busy client that is alone is not modest. While a link between servers has a queue, what it sends that way is refused, where it used to wait. It tries again, without its relay.

A flood still slows others down, since it makes turns long. The reserve was at first open to all modest callers alike, so [two floods could take it](two-floods-take-the-reserve.md). The simulator's links have no owners, so it does not exercise the reserve.

## Tests

`test_a_flood_of_reads_has_no_modest_call_refused` floods every server with lookups, large values or scans, and allows another client no refusal at any of them. `RecentDemand.*` show who is modest, and `TransportTest.OnlyAModestCallerMayAddToAQueueBetweenServers` what counts as a queue.
In the original reproduction every call now succeeds, in 0.2 to 0.4 s on a busy machine.

## Attempt to break it

It was attacked earlier, which showed that two floods could take the reserve. After that was mended, under six mixes of floods from two to four hosts (stranger, read-only, read-write, operator; steady and paced), no call of four honest library clients failed. The slowest took 4.3 s on a heavily loaded machine. Refusals that the library retried were not counted.
