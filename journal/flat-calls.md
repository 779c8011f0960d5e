# Calls travel flat

**Decision.** A lookup, a scan or a write on one key is a few bytes in a [section](../src/net/section.h), whose header says once what its calls share.
A flat call is only another spelling of a continuation. A server that cannot finish one as it is [inflates](../src/walk/flat_calls.h) it there, and no call is sent back to be made again.
The first server [checks](../src/server/intake.h) a section in one pass. A relay then [stamps and copies](../src/walk/section_relay.h) it, passes the answers back unread, and keeps nothing.
Holds, conditions, callers' request IDs, long keys and retries all travel so. It needs feature level 9.
At one shape the servers' cost fell from 5.1 to 5.4 µs a call to 3.4 to 3.6, and the library's by half. The servers' is still 2.3 to 2.6 times the limit.

## The problem

[On a fleet](where-the-time-goes.md) the loops of leaders and relays were full at 4.5M calls a second. The cost was spread over all that was done for each call: three encodings and decodings, twenty hash look-ups, and for a scan's answer 25 copies.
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

| Two runs each | Client library | Home | Relay | Follower | Servers |
|---|---|---|---|---|---|
| 9b24df91 | 3.13, 3.04 | 2.60, 2.82 | 1.90, 1.96 | 0.62, 0.60 | 5.13, 5.37 |
| Flat, 88a96a8f | 1.40, 1.62 | 1.57, 1.72 | 1.28, 1.23 | 0.59, 0.61 | 3.42, 3.60 |
| The prototype | 0.76, 0.74 | 0.72, 0.70 | 0.56, 0.50 | 0.23, 0.21 | 1.52, 1.41 |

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

## The spinner and the sending thread stay

We had expected to delete both. Three servers shared five cores, with a round trip of 2 ms, a gap of 5 ms, and 450,000 calls a second.

| Two runs each | Servers' µs a call | p50, ms | p99, ms |
|---|---|---|---|
| Both | 4.4, 4.9 | 28, 33 | 39, 62 |
| Without the spinner | 3.5, 3.8 | 29, 32 | 65, 95 |
| Without either | 4.1, 3.9 | 41, 34 | 84, 123 |

A fleet had shown [the same order](cost-of-a-turn.md#keeping-the-core). Encrypting and sending are a larger part of a loop now than before.

## What stands in the way

With full packets a relay's own logic is about a twentieth of its time. The rest is the kernel, the cipher and copies, and the follower that it also is.
With eight servers and 0.05 packets a call, the servers took 10 to 12 µs though every call was flat. The kernel had 29% of that, the tree 13%, `home`, `group`, `replica` and `raft` together 24%, and no function over 5%.
Batches are small there, so each turn, packet and sync serves few calls, with cold caches. Only fewer leaders, relays and packets can cut that.
