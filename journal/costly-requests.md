# Requests that cost far more than their size

**Decision.** Costs are bounded where all messages pass, and not for each kind. A packet's parse is bounded by its sender's role.
The mailroom counts every answer. Links share a turn's time by fair queueing, and a link's control messages get 5 ms of it.
Whatever is kept is counted by its memory. Connections may take only the lower descriptors, and the HTTP library sees only two
lines of a request. [The security guide](../docs/security.md#bounds) lists the bounds. It stands.

## The problem

One packet of 6 MB, from a read-only certificate, held 1.5 million directory queries. The server made 1.5 million copies of its
directory in one turn. The cause was not that message. Each limit had been written for the message that its author had in mind:

| Limit | What it missed |
|---|---|
| 20,000 operations and 25 ms a turn | Control messages; and parsing and refusing, which go on after the 25 ms |
| 8 MiB of reads a turn, added up in five places and again at relays | Copies of the top branch, leaves sent to writes that lost, old values, fence keys and traces |
| 128 MiB for a parsed packet | It was sized for a server's slices, and given to everybody |
| 100,000 operations waiting for fetches; 16,384 leases | Each may be a megabyte, or hold 2 KiB of keys |
| Waiting operations, by their size on the wire | An empty step of a trace is 2 bytes there and about 60 in memory. A field that is sent twice keeps the room of its first value |
| Logged writes, by the size of their entries | The home also keeps the operation, trace and all |

Each of the ten kinds of message in `test_costly_requests.py` was repeated to fill one packet, and sent to each of three servers with TLS. The table has
the worst rise of peak memory, and the longest wait of another client. These are single runs on a machine of 32 cores with a load
average of 40 to 60. Freed pages are reused, so later rows understate memory.

| One packet of | Before | After |
|---|---|---|
| Directory queries, 120 kB | 92 MiB, 1.3 s | 6 MiB, 23 ms |
| Directory queries, 6 MB | 2,443 MiB, 24 s | 11 MiB, 83 ms |
| Status queries, 6 MB | 1,074 MiB, 21 s | 5 MiB, 58 ms |
| The worst of the other eight, at 120 kB, 1 MB or 6 MB | 39 MiB, 443 ms | 24 MiB, 97 ms |
| 100 links that keep sending scans, and never read | 381 MiB, 15 s | 27 MiB, 458 ms |
| 100 links that keep sending empty operations: the first 4 s, and the next | 2.1 s, 2.0 s | 1.7 s, 242 ms |

## The options

| | |
|---|---|
| A limit for each kind of message | That is what failed. The next kind would have none |
| Parse and run a packet a slice at a time, and leave the rest in the socket | The best in principle, since nothing is refused. But a packet's header may come anywhere in it, and the simulated network would need back-pressure |
| Bound parsed memory by a multiple of the packet's size | An honest refusal grows twenty-fold, and an empty message sixty-fold. That is too close to tell apart |
| **A fixed bound on the parse, by role** | Chosen. Senders now divide packets at 16,384 continuations, so that the library never meets it |
| A rate for each client | It would fit one machine and one size of cluster |
| **Measure the time that each link takes** | Chosen. It needs to know nothing of messages, and costs two readings of the clock for each read of a socket |

Counting answers in the mailroom deleted two counters. Dividing a large packet used to parse it again, which was itself a way to
multiply memory; now it cuts the bytes between fields.

## What failed

**Ignoring the end of a batch.** Control messages beyond a link's time were simply ignored, since their senders ask again. With that time
and the mailroom shrunk, 42 of 200 seeds failed: `init` or `verify` never ended. A sender repeats its batch in the same order, so the same
messages were ignored every time. At real sizes, one slow step of a rescue could have starved the next group's in this way. A server now begins each packet's
control messages at a place drawn from the packet's number, and the same 200 seeds pass.

**Counting an answer late.** In one seed a scan failed for ten seconds on a healthy cluster. The first guess was that its refusals were being dropped,
so short answers now never are; that is right, but the seed still failed. A home answers with its rows and then sends the scan on, and the answer was
encoded last. So the scan's own continuation overfilled the shrunken mailroom, and its rows were dropped at every attempt. Mail is now counted in the order in which it was made.

**Ignoring the control messages of a peer with much unread.** Then a client that never read stayed just under the limit at which its link
is closed, for ever. An existing test caught that, and the condition was removed: time bounds those messages well enough.

## Descriptors

With 1,024 descriptors, 1,100 idle links left none for the next log segment, and the server had to stop. Counting would need the links, the HTTP
port, the disk's threads and LMDB to agree on one figure. But the kernel always hands out the lowest free descriptor, so a socket's number says
how full the table is. A socket above three quarters of the limit is closed at once. That needs no state, and follows a limit that is changed while the server runs.

## HTTP

cpp-httplib matches `Range` with `std::regex`, which recurses for each byte, before it calls any handler. The handler already cleared the ranges, too late.
A larger stack would only move the limit. The library now sees the request line and `Host`, and no other header. Long paths, queries and hosts
do no harm on a stack of 1 MiB.

## The gateway

Its bounds were for each connection, and 10,000 connections could hold tens of MiB each. Closing the fullest connection, as Redis does, is
right for unread replies. It is wrong for rows in flight, which must be counted at their largest, 17 KiB: a hundred honest `MGET`s would be closed for memory
that they never use. So those wait for a budget instead, in order of arrival. A `SCAN` with a long pattern over long keys could take 200 million steps
on the gateway's one thread, so a page now ends after 2 million.

## What remains

Time is shared between links, so a host with many gets many shares, and a link's first packet is read before its cost is known. The bounds are separate,
and their sum is more than `--memory-mib`.

## A third starvation

Four of 32,000 new seeds could not found a cluster. Their packets were so small that an operator's two messages travelled apart, and with no time for control
messages only the first of a turn was ever taken. The nth packet from a link now has one chance in n of having a message taken anyway. That costs a flood only a logarithm.
