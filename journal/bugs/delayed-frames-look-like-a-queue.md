# A link's injected delay looked like a queue

**Status: fixed.** Under `--rtt-ms`, a frame waits in its sender until its delay is over, and was counted as the link's backlog meanwhile.
A saturated home's packet to a relay is over 256 KB, so the home then refused that relay's reads for [clogging the link](a-busy-link-looks-clogged.md).
Up to 4 MiB of such frames now count as being on the wire. Links without that option never had the fault, and are unchanged.
On `append`, refusals fell from a quarter of all calls to 2 or 3%, and errors from up to 119,000 to at most 4,000.
Its one home is still saturated at about 230,000 calls a second, so **the aim of 400,000 is missed**.

## The trace

`append` at 250,000 [had more errors than in 0.6.0](../measurements/bad-seconds-on-fleets.md#one-machine-060-against-9969007). One server was over 90% busy, and no other over 60%. Reads were the first to fail.
A print in `Transport::would_clog` showed unread bytes that were just the last packet and its header, such as 320,034 after a packet of 319,931.
A delayed frame is written only between turns, so it stayed for the whole of the next one. A refused read has already been decoded and located, and it comes again.

## Measured

Nine servers, 100 clients on six cores, `--rtt-ms 2`, 500,000 keys, a timeout of 3 s, and 240,000 a second for 5 s after a ramp of 3. Builds shared the machine. No run was within 50 ms.

| | Refusals for each call | Errors | Served, thousands a second | A lookup's p50, ms |
|---|---|---|---|---|
| 0.6.0 | 0.36, 0.31 | 3,255; 0 | 221, 225 | 593, 296 |
| 3093864 | 0.26, 0.21, 0.26 | Over 95,000; 2,698; 118,986 | 208, 239, 218 | 785, 511, 762 |
| **With this change** | 0.03, 0.03, 0.02 | About 4,000; 0; 0 | 229, 240, 229 | 230, 195, 76 |
| That, and no moves for load (`--lend-above 1`) | 0.05 | About 8,400 | 219 | 309 |

So 0.6.0 has the same fault. It probably had fewer errors only because it [began to refuse later](../replaced/growing-queues.md), which these short runs hardly reach. That was not tested.
The bound of 4 MiB was added after these runs, whose packets are a tenth of it.

## Wrong guesses, and what remains

- **Mirrors.** Under `route`, the home was as busy, and refused 0.18 for each call.
- **Moves.** Once calls queue, the tail does move from one server to another, up to 30 times a second. But the last row is no better.
- **The home's 4.3 µs for a call** is the bottleneck, and its profile is flat: applying and answering writes 35%, proposing them 10%, finding leaves 9%, decoding 8%, and system calls 5%.
  An insert descends again when it is proposed. Sparing that might gain 6%, and was not built. 400,000 needs a second thread for one group.
- Some refusals remain. The print also showed links that had carried nothing of late, and were suddenly owed 256 KB.
