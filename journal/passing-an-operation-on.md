# Passing an operation on

**The bytes and the types stay Protocol Buffers'. A relay passes replies back as bytes, and one small reader takes all other fields in place.**
A relay's work on an `onsale` operation and its reply fell from 0.69 to 0.35 µs, with no allocation. Every rule is still written once, on the generated messages.
An encoder of our own was built (c1d1721), gained 4%, and was removed. No flat format was built, since the objects were only two fifths of the cost.
**The aim of 0.6 µs with TLS and sockets was not shown.** On a crowded machine a real relay spends 1.8 µs in all, and over half of that is outside its logic.

## The problem

With hundreds of clients every call passes through one of about 20 relays, each one thread. At 6M a second that is 300,000 each, which on slow cores leaves
about 0.6 µs of this machine. A request and its reply had been timed at 0.62 µs in Protocol Buffers and 0.03 flat, so a flat format seemed to be the answer.

## Method

`tools/cost/cost_bench` sends batches of 300 through production servers in a simulated cluster, with a certificate's role, and times the servers' turns.
It has no sockets or TLS, one home, and warm caches. The machine had 30 to 60 runnable threads on 32 cores, and single runs differed by up to 1.8 times.
So each figure is the least of 25 alternating runs, each of which is the median of 2,000 batches.

The profile was flat: no function had 5%. By adding up symbols, a relay spent about two fifths of its time in parsing, encoding and clearing objects.
The rest went on finding fields through `CodedInputStream`, checking roles through it, looking the same peer up many times, and copying.

## What each change gains

In nanoseconds for an operation. A home's figure includes the tree and the log.

| | Relay: lookup | Relay: `onsale` | Home: lookup | Home: `onsale` | |
|---|---|---|---|---|---|
| Before | 427 | 690 | 569 | 1,161 | |
| Replies as bytes, `FieldReader`, `Decoder`, and the last peer remembered (3f86879) | 221 | 341 | 550 | 1,055 | Kept |
| Other work meanwhile: witnesses, corrections at relays, reads and losers answered on arrival | 241 | 403 | 360 | 822 | |
| The loop that reads a long number unrolled | 223 | 352 | 337 | 778 | Kept |
| Our own encoder | 217 | 338 | 321 | 750 | Removed |
| And the library linked statically | 224 | 336 | 323 | 746 | Dropped; only a flag |

The four changes of the second row were timed only together. The profile taken before them suggests this order: the replies, about two fifths of the gain; then the reader, the decoder and the peer.

A real relay had 10 clients, 6 other servers, TLS and a gap of 5 ms, at 300,000 a second under `route`. These are `perf`'s samples, as nanoseconds for an operation, in two runs each.
The machine was as crowded, so the same logic takes twice as long as above.

| Part | At 3f86879 | Now | The change |
|---|---|---|---|
| `Server::receive` | 720, 740 | 680, 650 | |
| Reading the clock, mostly within that | 59, 50 | 13, 12 | A home's silence is counted to the latest packet |
| The kernel | 540, 530 | 370, 350 | None here; waits were changed meanwhile |
| OpenSSL | 350, 380 | 340, 320 | None. About 220 is the cipher, on 600 bytes |
| The C library, mostly copies | 210, 200 | 160, 160 | Links' buffers and TLS output are reserved, and do not grow in steps |
| The allocator | 110, 100 | 75, 75 | The same. Fewer packets may explain a part of both |
| Checksums | 78, 72 | 20, 20 | xxHash's dispatching form: 256 ns for 16 KB, against 1,156 |
| **The whole thread** | 2,270, 2,250 | 1,880, 1,760 | |

## The designs

- **A flat section that both ends agree on.** Release 0.4.0 must run beside this one, so both forms would be kept, with roles checked in each. It would leave the kernel, the cipher and the copies as they are.
- **Continuations as views.** Admission, aliases, limits, mirrors and corrections would all need a second form. And a home closes a link on a malformed message,
  so a relay that copied a client's bytes would have to be exactly as strict as the library, or one client could cut a link that all share. By the profile it would save a tenth of a real relay's time.
- **Replies as views, and the objects filled cheaply. Chosen.** Replies come from servers, hold four fifths of the bytes, and meet one rule, which needs only their path.
  The decoder knows the common fields and leaves the rest of a message to the library, so a forgotten field is slow and not wrong. It keeps the members of oneofs, which `Clear` frees.
  A test draws messages from the schema and compares it with the library. `operation_fuzz` does the same, and found nothing in 13 million inputs.

protozero was read and not used. It throws at bad input, and accepts tags and lengths of up to ten bytes, which the library's parser refuses.

## What failed, and wrong guesses

- We expected the decoder to help homes much. It took 20 ns from a lookup, since a home then moved each continuation into a queue, which allocates anyway.
- jemalloc's `tcache_max` at 256 KiB saved 7 ns of the allocator's 75, and nothing that showed in the whole.
- A packet is copied three times between its encoding and the cipher. Each copy is under 1% of a relay's time, so `Network::send` was left as it is. A link already makes one write in a turn.
- Link-time optimisation was not tried again: [it gave 2% before](cost-of-an-operation.md).
- Bare acknowledgements are 13 to 14% of the segments on loopback, so there was little to win by avoiding them.

## What remains

The cipher runs at 3.8 GB/s in OpenSSL 3.0 on the crowded machine. A relay that follows a hot group also applies its writes, which was 3 to 7% of its thread.
