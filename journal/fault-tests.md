# Breaking real processes

**The problem.** The simulator runs no sockets, threads, LMDB or command line. Those need real
processes under faults, in tests that pass on any machine, however slow, and need no privileges.

## Choices

| For | Chosen | Not, because |
|---|---|---|
| Partitions | A relay in the test, reached through `--advertise`. A cut holds bytes and a heal delivers them late, or they can be dropped | Namespaces and nftables need root, and a skipped test holds nothing. The price: a new connection succeeds across a cut, and then hears nothing |
| Clocks and failing syncs | One small preloaded [shim](../tests/shim.cc), whose dials are a shared file. It also gives each process its own source address, by which the relay knows it | libfaketime would do only the clock |
| A full disk | A real tmpfs where one can be mounted, and `ENOSPC` from the shim everywhere | |
| Load | The benchmark at 3,000 operations a second with a quarter of the keys recorded, until the test says stop; and two callers that run the command and repeat old request IDs | A run of fixed length ends too soon on a slow machine, and wastes a fast one's time |

Every test ends the same way: the cluster heals, serves again, both histories pass the checker, and
`verify` holds. The 31 tests took 388 s one after another on two cores.

**They can fail.** The hard case was run once with a lie: B came back with its old disk and
`--trust-disk`, and A was wiped. The benchmark reported 20 wrong answers, the first a lost write.

They found [two bugs](bugs/bugs-found.md), both outside what the simulator runs. They do not measure
latency during a repair, and a kill loses no unsynced data: only the simulator cuts the power.

## Tests that were themselves wrong

- **A refusal was demanded too soon.** With A down, B was killed and restarted, and a read was
  answered. B's restart had taken less than C's lease, and no log grew afterwards. The test now waits
  until no group has a leader, and then demands the same refusals.
- **Damage that was none.** A node store was cut short once its file had grown, but its first
  checkpoint had not committed, so nothing was lost. The test now reads the count from LMDB's meta pages.
- **A wrong answer that was right.** A caller's key sorted after the benchmark's, and a scan off the
  end of the index met it.

The store's `ASpoiledCopyLeavesTheOldStoreAsItWas` once swapped two chunks that were identical, and
was given a blob that varies. It fails if the receiver stops checking the nodes' order, their sum, or
the record's checksum, and now asserts that every spoiled copy differs from the good one.

## Fuzzing

Ten minutes each, from an empty corpus, under the address and undefined-behaviour sanitizers, at low
priority on a busy machine. None found anything.

| Fuzzer | Feeds | Executions |
|---|---|---|
| `frame` | Streams, and the packets in them | 5,242,506 |
| `node` | Nodes | 8,214,319 |
| `rows` | Packed rows | 8,068,998 |
| `log` | Damaged logs, to recovery | 203,928 |
| `server` | Clients' and operators' messages, to three live simulated servers, which must still serve and verify | 53,001 |

Messages between servers are not fuzzed: servers trust each other.

## Repair under load, on separate machines

At 5e1ad47: nine machines of 4 cores with two servers each, a 2 ms round trip, 200 million keys, and `onsale` at
100,000 a second for 150 s from a tenth machine, with every call on 0.5% of the keys recorded. One run.

| At | Fault | Slowest operation |
|---|---|---|
| 15 s | A machine is cut off, then loses power | 0.57 s |
| 45 to 57 s | Its 24 replicas are rebuilt elsewhere | 67 ms; under 0.05% over 50 ms in every second |
| 88 s | All machines lose power, and start 3 s later | 5.4 s |
| 113 s | One can send but not hear, for 8 s | 1.1 s |
| 131 s | One is paused for 5 s | 0.59 s |

No operation failed. `roamtree-check` passed the 1,156,827 recorded calls, and `verify` the tree. These power cuts keep
direct writes, which the log uses, so only the simulator can show a missing sync of the log.

## Commits

The tests are 19f72a0, and 01bb082 put off the demand for a refusal. The fuzzers are 9727ccc, 71fa084, 5a3b476 and
2c2795e. The counts of tests and executions are as of adfe991; the gateway's fuzzer came later.
