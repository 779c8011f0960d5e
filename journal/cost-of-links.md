# What links cost a relay and a leader

**Decision.** A packet's fields are prefetched before the transport looks through them for traced calls. That takes about 2% off a busy relay's loop.
The largest cost that is left is the cipher, a sixth of a relay. Debian 12's OpenSSL 3.0 does not use the processor's wide AES instructions.
With OpenSSL 3.6 the same program spends a tenth less in a relay, so the remedy is a newer system, and not a second cipher library.
Links are a fifth of a leader, so nothing here raises a fleet's limit by much.

## The problem

[At 9M calls a second](measurements/fleet-with-page-files.md), leaders were 88% busy and relays 83%. A relay's loop computed for 0.64 of the time, and waited for its core for 0.16.
It passed 110 MB a second each way, in packets of 23 kB. Libraries without symbols, mostly OpenSSL, had 0.15, `memmove` 0.04, and the search for traced calls 0.02.

## Measured

Five servers on a core each, of which one was the relay, served 400,000 `onsale` calls a second on 2 million keys, with TLS and a gap of 6 ms. The other cores were compiling.
Whole runs differed by a tenth, so the figures are shares of the samples of the relay's loop, in 3 s. Each is one run.

| Change | Clients | Share of | Before | After | |
|---|---|---|---|---|---|
| **Prefetching the fields** | 60 | `Transport::flush`, with the search and the copy to the link | 6.7, 6.5% | 4.2, 4.4% | Kept |
| 128 large buffers in the allocator's cache, and not 20 | 60 | jemalloc | 3.4, 3.3% | 3.9, 3.8% | Dropped |
| OpenSSL 3.6.5 for 3.0.19, by `LD_LIBRARY_PATH` | 20 | libcrypto | 17.3% | 7.7% | Not ours to choose |

Two thirds of the search's samples had been on the load of the next field's tag. The copy that follows gains too, since its source is then in the cache.

`openssl speed` on blocks of 16 kB gave 2.5 and 3.5 GB/s for AES-128-GCM in 3.0.19, and 12.5 in 4.0.1. Three pairs of whole runs with 3.0 and 3.6 did not show the gain through the noise: servers spent 5.3 to 5.6 µs on a call with one, and 5.3 to 5.7 with the other.

## Not built

| Idea | Reckoned gain in a relay | Why not |
|---|---|---|
| Intel's library for AES-GCM, as a provider for OpenSSL | 10% | Our own code would handle nonces and tags, which is why [our own records](replaced/tls-records.md) were removed |
| Preferring ChaCha20, which ran at 4.0 GB/s | 2 to 5% | It is three times slower than AES with a newer OpenSSL |
| No checksums on frames under TLS | 0.7% | Release 0.8.0 checks them |
| Encrypting a packet from where it was built | 1% | Its header lies elsewhere, and would need a record of its own |
