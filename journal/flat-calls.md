# Calls travel flat

**Decision.** A lookup, a scan or a write on one key is a few bytes in a [section](../src/net/section.h), whose header says once what its calls share.
A flat call is only another spelling of a continuation. A server that cannot finish one as it is [inflates](../src/walk/flat_calls.h) it there, and no call is sent back to be made again.
The first server [checks](../src/server/intake.h) a section in one pass. A relay then [stamps and copies](../src/walk/section_relay.h) it, passes the answers back unread, and keeps nothing.
Holds, conditions, callers' request IDs, long keys and retries all travel so. It needs feature level 9.
At one shape the servers' cost fell from about 4.5 µs a call to 3.1, and the library's from 2.7 to 1.1. Those are 2.2 to 2.6 times the limit, and 1.7 to 2.0 times.

## The problem

[On a fleet](measurements/where-the-time-goes.md) the loops of leaders and relays were full at 4.5M calls a second. The cost was spread over all that was done for each call: three encodings and decodings, twenty hash look-ups, and for a scan's answer 25 copies.
Two rounds of tuning had gained nothing. A prototype with flat operations, real TCP, AES-GCM and synced logs cost about a quarter as much, and is the limit here.

## The options

| Question | Chosen | Not chosen |
|---|---|---|
| What happens to a call that cannot be finished flat? | The server inflates it, and an ordinary reply comes | The trial *declined* it, and the client sent it again. That costs a round trip in every move and election, and a declined write must be shown to have had no effect. With inflation, corrections of routes, outages, offers of mirrors and long scans needed no flat form at all |
| Which calls? | All on one key, and scans either way | First attempts with short keys and no holds, as in the prototype. Real sales would have missed that path |
| Where is the session? | In the header, so a certificate's alias is put in once and the calls are copied untouched | In each write, as in the log. A relay would have had to patch each |
| Whose epoch? | The least of the calls' routes. One that is too low costs at most a look at the server's own routes | One for each call, which is 8 bytes that only a move reads. Or a section for each route, which would shrink sections further |
| Fixed fields or varints? | Fixed. A header is one copy, and a call's head another | Varints would save bytes of the requests, which are only a fifth of the traffic |
| How does a relay merge? | It appends sections to the home's packet, and the home runs all of a packet's sections as one batch | One section for many callers, which needs a return address in each call |
| A call that breaks a limit or a prefix | The whole section is inflated, so the refusal and its log line are written once | A flat refusal for each rule |
| A section that cannot be read | None of it runs, and the calls before the fault are answered `MALFORMED` | Closing the link, which is kept for a header that cannot be read |

Those were judged by argument. The header has room for three priorities, a sampled trace and grants of calls. Nothing acts on those yet.

## Figures

Three servers on a core each, 5M keys, TLS, 20 clients, one relay, one home, and `onsale` under `route` at 300,000 a second, which puts about 130 calls in a packet. Runs of 6 s, in turn.
The figures are µs of CPU for a call. The machine's other cores were compiling, and figures drift by a tenth. The relay is also a follower.

| Three runs each | Client library | Home | Relay | Follower | Servers |
|---|---|---|---|---|---|
| 9b24df91 | 2.40, 2.72, 3.08 | 2.16, 2.29, 2.56 | 1.70, 1.66, 1.91 | 0.56, 0.51, 0.68 | 4.44, 4.51, 5.19 |
| Flat, ce83e449 | 1.27, 1.14, 1.07 | 1.51, 1.46, 1.39 | 1.15, 1.06, 1.09 | 0.53, 0.54, 0.49 | 3.17, 3.10, 2.97 |
| The prototype | 0.63, 0.66, 0.63 | 0.53, 0.62, 0.58 | 0.47, 0.56, 0.54 | 0.20, 0.22, 0.21 | 1.21, 1.40, 1.32 |

That includes the changes at [the home](flat-home.md).

With small sections a relay costs more. Eight servers with spread leaders and 40 clients, at 150,000 a second of `uniform`, put 35 calls in a client's packet, for two dozen groups or so.
The relay's process then took 2.1 µs: the kernel 37%, TLS 15%, and all of `net`, `walk`, `routing` and `server` 20%.

## Copies

A packet's encoded fields go to its link without first being joined to its header. Its other fields are parsed where they lie. Buffers begin at the size that they will need, large ones for provisional replies are kept, and a frame that TLS has authenticated is not hashed again.
These were not timed alone. In the relay's profiles `memmove` fell from 0.22 µs to 0.12, with sections and these together.

## What was not built

- **One Raft message for all the groups that two servers share.** It had been estimated to save 0.3 µs. But those messages already share a packet, and all of Protocol Buffers is 0.6% of a server with three servers and 4% with eight.
- **TLS records made by hand,** with only the cipher from OpenSSL. With 3 calls in a packet, `libssl` was 3% of a relay and `libcrypto` 7%, and the kernel 53%. So it could gain a twentieth, for cryptographic code of our own.
- **A larger cache for each thread in jemalloc,** for the buffers of packets. The allocator had 2.3% of the servers without it, and 2.5% with it.
- **No checksum inside TLS** at the sender too. It would save about 0.02 µs a hop, and needs a new greeting.

## The spinner and the sending thread

We had expected to delete both. Three servers shared five cores, with a round trip of 2 ms and a gap of 5 ms. Each cell lists its runs, which were taken in turn.

| Calls a second | | Servers' µs a call | p50, ms | p99, ms |
|---|---|---|---|---|
| 450,000 | Both | 4.4, 4.9 | 28, 33 | 39, 62 |
| | Without the spinner | 3.5, 3.8 | 29, 32 | 65, 95 |
| | Without either | 4.1, 3.9 | 41, 34 | 84, 123 |
| 550,000 | Both | 3.9, 3.9, 3.8 | 441, 29, 29 | 3,020, 72, 87 |
| | Without the spinner | 2.9, 3.1, 2.9 | 29, 31, 29 | 84, 72, 103 |
| | Without the thread | 3.8, 3.7, 3.9 | 29, 28, 30 | 99, 71, 100 |
| | Without either | 2.9, 3.3, 3.1 | 29, 39, 33 | 50, 123, 135 |

The one run that collapsed was not traced. The thread stays: it costs no CPU that shows, the median was lower with it in four of five pairs without the spinner, and [a fleet](cost-of-a-turn.md#keeping-the-core) showed its gain too.
The spinner costs three tenths more CPU, of cores that were idle. It seemed to shorten the tail in the first series, and hardly in the second. It is meant for machines whose idle cores are slow to wake, so it stays until a fleet has run without it.

## What stands in the way

A follower costs 0.3 µs more than the prototype's, and all three replicas pay that, so it is half of the servers' excess.
With full packets a relay's own logic is about a twentieth of its time. The rest is the kernel, the cipher and copies, and the follower that it also is.
With eight servers and 0.05 packets a call, the servers took 10 to 12 µs though every call was flat. The kernel had 29% of that, the tree 13%, `home`, `group`, `replica` and `raft` together 24%, and no function over 5%.
Batches are small there, so each turn, packet and sync serves few calls, with cold caches. Only fewer leaders, relays and packets can cut that.
