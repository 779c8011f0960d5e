# What a call costs its client

**Decision.** A client without a thread can sleep until its next packet is due (`run_until_ready_to_send`), and the benchmark does.
Behind a relay that is two wake-ups in a gap, and the largest gain: a third of a light client's CPU.
A call holds no `Result`, calls share readings of the clock, rows are unpacked in place, and routes are found in a flat index.
The benchmark checks rows in one inlined loop, and sends every 0.5 ms and not every 1.
With 200 clients a call costs 14.7 µs, against 34. A dense call costs 3.5 to 4.2, against 6.4, which **misses the aim of 2**.

All figures are for `onsale` on 1 or 2 million keys without TLS, on a virtual machine whose cores were also compiling. Runs lasted 2 to 6 s,
and differ by a tenth or more. So small changes were also counted in instructions, by callgrind, with one client in batches of 60.

## The problem

On the fleet, ten clients share four slow cores. Profiles of 44c0591 showed two different costs:

- **Dense** (7 clients, 900,000 a second): a quarter was the clients' mirrors. Without them, no function had more than 5%.
  The leaders were cache misses on a chain of four objects for each call, the clock, and `memcpy` for rows.
- **Light** (80 clients at 2,500 a second): the kernel took 43%, and half of that was sleeping and waking. Each wake-up also finds the caches cold.

## In all

These include the new waits, relays, decoder and rule for mirrors.

| | 44c0591 | Now |
|---|---|---|
| Dense, µs a call, two runs | 6.4, 6.5 | 4.0, 4.2; and 3.5 to 3.7 a little earlier, under `route` |
| Of that, the benchmark's drawing and checking | 1.15 | 0.67 |
| Packets sent for a call | 0.02 | 0.09 |
| `--row many-clients`, µs a call, one run | 34.0 | 14.7 |
| Its packets for a call; a lookup's p50 | 0.56; 16.0 ms | 0.085; 17.8 ms |

With a shorter gap, and under `route`, that row had cost 15.8 µs at a p50 of 12.8 ms.

## Each change alone

Each row is on top of the one before. The times are medians of five runs, in which all versions were clients of one cluster at once,
each at 80,000 a second under `route`.

| Change | Whose | Instructions | µs |
|---|---|---|---|
| None | | 15,780 | 4.99 |
| The `Result` is made only for the callback, which is no longer wrapped on the heap | Library | 15,090 | 4.65 |
| Calls that are launched or answered together share a reading of the clock | Library | 15,050 | 4.80 |
| Rows are unpacked straight into the result | Library | 13,800 | 4.51 |
| The check of a row is inline, and a request is moved less often | Benchmark | 12,750 | 4.43 |

Callgrind does not count the reading of a clock. In profiles its share fell from 4.5% to 2.5%.

| Change | Whose | Gain |
|---|---|---|
| The check is compiled apart for small keys | Benchmark | 240 instructions |
| A flat index of routes | Library | About 250 of a route's 550 instructions. A light client still spends 2% there, on misses |
| Records of calls are reused, and the next are prefetched | Both | One allocation. No time that could be seen: 5.2 µs with and without |
| No pauses between turns while a relay's gap is awaited | Library | 5.2 to 4.9 µs, with 20 clients at 15,000 a second and a gap of 5 ms |
| That, and `run_until_ready_to_send`, against `run_until` every 0.5 ms | Both | The same clients: 7.1 to 5.2 µs. 80 clients at 2,500 and a gap of 3 ms: 25.0 to 16.6 µs, and p50 from 12.8 to 13.5 ms |
| `--batch-ms` 0.5 and not 1, dense | Benchmark | A lookup's p50 falls from 2.12 to 1.79 ms. It costs 70% more packets, and clients and servers up to 5% more CPU |

**In comparing versions,** each is measured with its own benchmark. Of the 2.3 µs that a dense call has lost, 0.5 is the benchmark's own work.
The benchmark's new default gives a direct client 0.33 ms of latency, so give both versions the same `--batch-ms`.
The fewer wake-ups need a caller that gathers its calls. A program that begins each call at its own moment, or whose client has its own thread, does not get them.

## What failed, and wrong guesses

- **Prefetching the calls whose answers should come next** (commit cc48251 has it) moved the share of those functions from 7.4% to 6.1%, and the total by nothing
  that could be seen. A relay's answers come home by home, and so far out of order. It was removed.
- **Only telling the caller when the next packet leaves** was not built. The library's own turn would send a leftover retry in that packet,
  and the caller's whole batch would wait another gap. So the run ends *instead of* that turn.
- **`--batch-ms 0`** was no quicker than 0.5 when dense, since a busy loop turns that often anyway.
- `gnu::flatten` on a member template's definition did nothing. It must be on the declaration.
- Protocol Buffers were expected to lead the profile, and were about 5%.
- The tenth that 0.5.0 added to a call was not firmly traced. One rough count found no single cause: about 130 instructions for the benchmark's larger request, and as many in the engine's attempt.

## What is left

A call takes about 12,000 instructions. Checking its eight rows takes 1,170 and unpacking them 840; no other function takes over 330. When dense,
the kernel has 30% besides. So 2 µs needs fewer packets, which costs latency, and a third fewer instructions all along the path. Optimising
across files or by profile was not tried. With 200 clients half is the kernel, mostly for sleeping. One wake-up in a gap, and not two, would keep each answer waiting for half a gap.

[`allocation_test.cc`](../src/client/allocation_test.cc) counts a call's allocations, and [`test_bench.py`](../tests/test_bench.py) a client's sleeps.
