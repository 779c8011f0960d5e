# An outside review of the write path

**Outcome.** Somebody who had not written [the cheap writes](../cheap-writes.md), [the sweep](../sweeping.md) or the parsing of one continuation at a time tried to break them.
No schedule was found that loses or repeats a write, or makes replicas differ. Two other faults were:
the cache did not count the memory that a shrunken leaf keeps, and one badly timed erasure could stop a server's sweeps for many minutes.
Two test helpers were also weaker than they seemed. One of them lost every message between servers that a story had held back and then released.
All four are fixed.

## What was wrong

**A shrunken leaf was counted at its new size (375b725).** A leaf that is changed keeps its allocation, and a copy is as large as its original. After a value of 4,000 bytes was overwritten with one byte,
the pager counted 180 bytes and held 4,136. So shortening many wide values let the cache and the dirty nodes take many times their bounds. The pager now counts a node's capacity.
Giving the memory back at once would cost a copy, and the leaf takes no more than it did before the write. Mirrors had allowed for this already.

**The sweep's pause had no bound (0435603).** The price was capped, but the cost was not, and a meter discards outliers only once it has timed 16 pieces. A member that stalled for a second in its first erasure
stated a cost of a second. With 32 leaves at a price of 40, the home then paused for 21 minutes, for all its groups, and only a further erasure could have corrected the cost.
Answers stayed right, but each read that met an ended hold waited for a commit. A pause now lasts at most a second. `sweep_test.cc` forges a follower's signal, and tests the rule, the cap and this bound.

**Released messages were ignored (0348719).** The simulator's interceptor wraps each message that it holds in a packet of its own. That packet had the sender's wall clock but not its feature level,
so the receiver dropped it as coming from an outdated server. Stories about a late offer, outcome or append passed because the sender tried again, or because nothing arrived.
This was older than the write path. Every story still passes now that the messages arrive.

**`TestGroup` compared only the version of a leaf that was changed in place (ca506b5),** where it had compared all the bytes. It does so again.

## What holds, and why

These were checked by reading, except where a run is named.

| Question | Why it holds |
|---|---|
| Can an entry be seen before it stops growing? | Entries are written, sent and reported only in `Raft::poll` and in the answer to a request for a copy, and both close the entry first. A snapshot carries only committed entries. The log is rewritten only after a flush, which polls |
| Is a half-applied batch ever saved? | A checkpoint waits for its end, and an installation waits for the checkpoint. Snapshots, restarts and salvage all begin from a checkpoint and whole entries. An audit is an entry of its own. A read sees a prefix of committed writes |
| Can a hint make replicas differ? | It comes from a prefix of the same log, also after a rescue. A freed node leaves the pager, a load of it is discarded, and no caller asks for an ID that it has kept. So a hinted leaf that covers the key is the one that a descent finds. A salvage drops the hints |
| Can another thread see a node change? | A leaf with a stale checksum is always out of the digest, and `freeze` returns all of those first. The store's reference then forces a copy. ThreadSanitizer was not run |
| Do levels mix? | Batches and changes in place follow the group's applied level. The cheaper erasure, which has no level, gives the same bytes and uses as many versions. Fingerprints are unchanged |
| Are roles still screened? | The whole packet is screened before any of it is parsed, and a session gets its alias before the server sees it. A repeated packet loses all its continuations, and a link's buffer outlives its closing |

`CellMachine` is stricter than before: with the checkpoint's wait removed, `replica_test` fails. The forged level of 999 in `test_a_clients_clock_moves_no_time` is only in the half that shows the attack working
for a server, and a packet's level decides nothing but whether its sender is ignored.

## What is still thin

With the checkpoint's wait removed, 300 runs of the simulator all passed, although 100 runs reach that wait about 200 times. A write that is applied again nearly always meets its retry record, so the harm is rare.
Only `replica_test` shows that the wait is needed, and only `--require-probes` would notice if the real state machine stopped asking for it.

`prefetch_entries` and `apply_entries_per_turn` count entries, which may now hold hundreds of writes. A cold follower therefore looks ahead by up to 256 KiB of writes at each stall, and not by 128 writes. The cost of that was not measured.
