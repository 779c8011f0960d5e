# The cost of an operation

**Half of an operation's CPU is the kernel's, and is paid for each packet, wake-up and sync. The encoding is a tenth at most, so Protocol Buffers stay.**
What changed: a scan's rows share one buffer, and a packet's messages are parsed one at a time. [TLS records that bypass OpenSSL](replaced/tls-records.md) were built and removed.
Optimisation at link time gained 2% and was dropped. With a profile it gained 7%, and produced a program that did not work.
**The aim was half, and these changes alone come nowhere near it.** The rest lies in fewer packets, wake-ups and syncs.

## The account

`onsale` on 4 million keys and 12 servers, at 4ba65c2, on one 32-core virtual machine (AMD EPYC) that was shared with compilers. `perf` sampled stacks for 4 s, and each sample went to
its innermost frame that names a line. `scripts/account` does the same. These are single runs, in µs an operation, with the servers summed.

- **Dense** is 20 clients at 600,000 a second, in the clear. The load average was 26.
- **TLS** is the same with TLS. The load average was 36, which made packets fuller and everything else dearer.
- **Sparse** is like a fleet: 100 clients at 3,750 a second each, with TLS, and with relays forced. The load average was 51. Its totals are close to the fleet's 18 and 19.

| Paid for each | Line | Dense: client | servers | TLS: client | servers | Sparse: client | servers |
|---|---|---|---|---|---|---|---|
| packet | Kernel: sending, which on loopback includes the receiver's TCP | 2.21 | 2.09 | 1.60 | 1.95 | 1.46 | 5.13 |
| | Kernel: receiving | 0.77 | 0.91 | 0.73 | 0.56 | 1.00 | 0.92 |
| | TLS | | | 1.08 | 1.03 | 1.65 | 1.74 |
| | Frames, links and the transport | 0.48 | 0.45 | 0.46 | 0.48 | 0.85 | 0.96 |
| wake-up | Kernel: sleeping, waking and `epoll` | 1.18 | 0.34 | 0.71 | 0.24 | 3.36 | 0.43 |
| | The turn's own work | 0.22 | 0.20 | 0.14 | 0.26 | 0.53 | 0.27 |
| sync | Kernel: the disk, and switching to its thread | | 1.77 | | 1.62 | | 2.81 |
| operation | The benchmark's own work | 1.03 | | 1.37 | | 1.99 | |
| | The engine | 1.04 | | 1.73 | | 2.54 | |
| | Rows for the caller | 0.45 | | 0.58 | | 1.07 | |
| | Finding the route | 0.27 | 0.01 | 0.42 | 0.01 | 1.07 | 0.01 |
| | The walker, with its history and copies | 0.42 | 0.03 | 0.78 | 0.03 | 1.15 | 0.23 |
| | Reading the clock | 0.37 | 0.11 | 0.35 | 0.09 | 0.56 | 0.13 |
| | Protocol Buffers, with packets' headers and Raft's messages | 0.69 | 1.25 | 0.74 | 1.35 | 1.53 | 2.23 |
| | Admitting, at the home or the relay | | 0.28 | | 0.28 | | 0.42 |
| read | The tree, at the home | | 0.74 | | 0.83 | | 0.96 |
| write | Proposing and answering, at the home | | 0.24 | | 0.28 | | 0.31 |
| | Applying, on three replicas | | 1.23 | | 1.42 | | 1.52 |
| | Raft and the log, on three replicas | | 0.65 | | 0.69 | | 0.85 |
| | Kernel: interrupts, page faults and the rest | 0.42 | 0.55 | 0.35 | 1.71 | 1.31 | 1.40 |
| | Unnamed frames, mostly the allocator's | 0.16 | 0.45 | 0.55 | 0.79 | 0.88 | 1.28 |
| | **Total** | **9.7** | **11.3** | **11.6** | **13.6** | **20.9** | **21.6** |
| | Packets sent | 0.32 | 0.30 | 0.20 | 0.21 | 0.12 | 0.41 |
| | Packets received | 0.26 | 0.35 | 0.18 | 0.23 | 0.19 | 0.34 |

- **A packet** costs 7 µs to send and 3 to receive. In the sparse run sending cost 12, since most packets wake somebody. TCP adds 15% of bare acknowledgements, in both runs.
- **A follower** pays a third of applying and of the log. A fifth of operations are writes, so that is about 3 µs for each write, and then its syncs.
- **A relay** was not profiled apart, since every server is also a home. The sparse run relayed 86% of operations. Its parsing, transport, admitting and walker were 1.8 µs dearer than the dense run's, and its sending 3.
- **The same code costs a light client two to four times what it costs a busy one.** It wakes for two or three operations, and finds nothing in its cache. So its profile is flat,
  and what helps is running less code, not quicker code.

These runs sampled the processes, which adds to each wake-up. `scripts/account` samples the whole machine instead. Doing so, four sparse runs of 40 clients spent 4.2 to 8.3 µs in the kernel,
against 7.4 and 8.5 in two that sampled the processes, so the effect is within the noise.

## What was tried

Two builds ran side by side on the same cores, each with 6 servers and 40 sparse clients, as in [hot-path](hot-path.md). Each cell has two rounds, as before → after.

| | Clients, in user space | Servers, in user space | |
|---|---|---|---|
| Link-time optimisation, with Protocol Buffers, jemalloc and xxHash linked statically | 14.1 → 13.6, 14.9 → 13.9 | 11.0 → 10.8, 11.7 → 11.3 | Dropped |
| That, and guided by a profile of the same workload | Did not work | 10.0 → 8.6, 10.4 → 8.9 | Dropped |
| TLS records | 16.3 → 14.3, 12.8 → 11.2 | 11.2 → 9.8, 10.2 → 9.8 | [Removed later](replaced/tls-records.md) |

No commit holds the first two, which were only flags: `-flto -fno-plt`, and `-fprofile-use`.

**The guided build of the benchmark hung,** without ever opening a connection. In its machine code, the loop's virtual call of `Process::turn` had become a direct call of `Admin::turn`, though the process was a client's
engine. That looks like a fault of GCC 12.2, but was not reduced to a small case. A guided build also compiles everything twice, at 20 CPU-minutes each, and would be tuned to the workload that trained it.
Plain link-time optimisation runs the same passes over the whole program, and 2% of the total did not seem worth that risk.

**Rows as views** (`roamtree/rows.h`). A key of 16 bytes is one too long for a `std::string` to hold without allocating, so a scan made an allocation for each row. Views into the reply itself are not possible, since
packed keys leave out what they share. So the rows are unpacked into one buffer. A `RowView` converts to a `Row`, so loops that were written for the old type still compile.

**One message at a time** (`net/parse_packet.h`). A packet was parsed into lists of messages, which were cleared, filled and then read, each time from a cold cache. Now each continuation or reply stays in
the packet's bytes until its turn. The wire is unchanged, and so is the screening of roles.

## Afterwards

4ba65c2 → d42c7f1, side by side on the same cores, with 6 servers each: the mean of two rounds. Dense is 4 clients at 120,000 a second, and sparse is 20 at 75,000.
**The load average was 90, and p50 was 14 to 29 ms in both builds,** so packets were far fuller than above, and nothing can be said of latency. At higher rates both builds were overloaded.
The later build also has mirrors, and cheaper writes. The lines in bold are those that this entry's changes aimed at.

| Line | Dense: client | servers | Sparse: client | servers |
|---|---|---|---|---|
| Kernel: sending and receiving | 1.58 → 1.55 | 3.52 → 3.78 | 3.45 → 2.65 | 5.06 → 3.25 |
| Kernel: sleeping, waking and `epoll` | 0.12 → 0.10 | 1.03 → 1.07 | 3.21 → 2.60 | 0.38 → 0.53 |
| Kernel: the disk, and switching threads | 0.01 → 0.01 | 3.35 → 3.27 | 0.18 → 0.52 | 4.20 → 3.42 |
| Kernel: the rest | 0.09 → 0.12 | 1.04 → 0.58 | 0.81 → 1.11 | 1.27 → 0.75 |
| **TLS** | | | 2.18 → 0.50 | 1.77 → 0.86 |
| **Unnamed frames** | 0.23 → 0.21 | 0.64 → 0.49 | 1.02 → 0.42 | 1.68 → 0.68 |
| **Rows for the caller** | 0.45 → 0.34 | | 0.93 → 0.55 | |
| **The engine,** which frees the rows | 1.52 → 1.32 | | 3.18 → 2.74 | |
| **Protocol Buffers, frames, links and the transport** | 0.75 → 0.74 | 1.98 → 1.72 | 2.64 → 2.60 | 3.70 → 2.88 |
| The route, the clock and the turn | 0.53 → 0.49 | 0.56 → 0.55 | 2.15 → 2.12 | 0.78 → 0.70 |
| The walker, with its copies or its mirror | 0.56 → 0.93 | 0.06 → 0.27 | 1.17 → 7.89 | 0.12 → 0.53 |
| Admitting and reading, at the home | | 1.59 → 1.30 | | 1.75 → 0.65 |
| Writes, on three replicas | | 3.03 → 2.69 | | 3.54 → 3.07 |
| The benchmark's own work | 1.29 → 1.52 | | 2.41 → 2.71 | |
| Total | 7.1 → 7.3 | 16.8 → 15.7 | 23.4 → 26.4 | 24.3 → 17.3 |

Parsing one message at a time gained a client nothing that could be measured. The servers' gain on that line is shared with batched log entries and mirrors.
**The sparse clients ended up dearer:** the servers were starved of CPU, so the clients mirrored the hot range, and a light client pays several cache misses for each change that it replays.

One client at 500 operations a second, with TLS and before mirrors, in one run on the same busy machine: a lookup's p50 was 0.32 ms before and 0.29 after, and a write's 2.0 and 2.5. Its memory was 12.5 and 13.5 MiB.

## What was not built, and why

These were judged by the account and by argument.

- **A flat encoding.** The first guess was that this would be the large gain. Its whole line is 7% of a client and 11% of the servers, and that includes headers and Raft's messages, which would stay. Against perhaps 4%
  stand a second parser, a second screen of roles, and a translation for older programs at every hop.
- **Submitting the log's writes from the loop,** with io_uring. A disk without forced unit access needs a flush after the write, which the kernel then does on a worker of its own. The cost would mostly leave the process's
  account, and not the machine. For sockets, io_uring [won nothing](event-loop.md).
- **Overlapped descents.** Descending is 0.4 µs of the servers' 11.3, and hot reads are now answered from mirrors.
- **A denser table of routes** would save a light client about 0.5 µs, and **reading the clock once a turn** about 0.2. These are the next to try in user space.
- **Datagrams** would avoid TCP's acknowledgements and let one system call serve all peers, but would need their own retransmission, congestion control and TLS.

## Commits

Rows are 93cd892, parsing c8b7b66, and TLS d42c7f1. 0959fc2 added `scripts/account`.
