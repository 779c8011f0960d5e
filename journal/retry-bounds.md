# Bounding retry records

**Decision.** A group keeps at most 32 MiB of session records and 2 GiB of ledger. A session may hold a quarter of what is still free,
and a write that would exceed that is answered "overloaded" when it is applied. No record is dropped to make room. A client keeps
writes to a stuck group in a session of their own, so that other groups can go on forgetting.
[`retry_records.h`](../src/group/retry_records.h) has the invariants. It stands, and amends [retries](retries.md).

## The problem

A client acknowledges its results with one number: its oldest write that is still open. While one write waited for a dead group, every other
group kept all of that client's later results, and the result of a losing insert holds the value that it lost to. Through the
stock gateway, 144,000 losing `SETNX`s of a 16 KiB value made 2.3 GB. Protocol Buffers cannot encode 2 GiB, and
`SerializeAsString` then returns an empty string. That was checkpointed on all three replicas, and an empty state meant a new group.
After a rolling restart the cluster "holds 0 keys and is healthy".

So there were four faults in a row, and each is now closed: the pinning, the lack of a bound, the unchecked encoding
([`base/serialize.h`](../src/base/serialize.h)), and an empty state that was taken for a new one (it is now damage).

## Whom to refuse

| Option | Verdict |
|---|---|
| Drop the oldest records | Safe if the mark is raised, but a retry then gets "unknown" for a write whose result was promised. The caller that hoards would harm the others |
| Refuse at the home, before logging | It needs no feature level. But a result's size is known only when it is applied, and 20,000 writes in the log could add 320 MB. A refused write must also still deliver its acknowledgement to all three replicas |
| A fixed bound for each session | Too small for a gateway, or too large for 400 clients. A count of callers would be built into it |
| Spill to the ledger on disk | Every write would have to search the ledger, and what spills stays for ten minutes, so the same flood fills the disk instead |
| A session may hold as much as is free | The first draft. A client that exits leaves its last records for ten minutes, so two such clients would have taken three quarters of the room |
| **A session may hold a quarter of what is free, its new record included** | Chosen. It is Choudhury and Hahne's rule for a switch's shared buffer. After 50 sessions have hoarded all they can, a small write still runs |

A session's oldest open write is charged only for itself. Otherwise a full session could never end the one write that frees it.

The ledger's records have no owner, so there the size decides: the largest results are refused once it is half full, and
the smallest only when it is full. A group that is past either bound also refuses slices that bring more.

## Not pinning in the first place

The bound alone turns one dead group into refusals by all the healthy ones, for every busy client. That is the main job's usual fault.

| Option | Verdict |
|---|---|
| List the open writes in each acknowledgement | With a group down there are thousands |
| A session for each group | Marks travel with slices, so a hot group would collect the marks of 400 clients times 20 groups, and carry them in every move |
| **Leave a session to the group that has held it up for a second** | Chosen. It changes nothing on the wire, and costs nothing until something is stuck |

| One stuck group, 10 s, 20 losing inserts of 16 KiB a second, in the simulator | Kept by the healthy group |
|---|---|
| One session | 3.3 MB, and growing |
| A second session | Under 0.41 MB |

On real processes, the gateway's flood that had erased a group (six servers, two of them killed) now has all 144,000 `SETNX`s answered, and the largest
server stays at 191 MiB. All 200,000 rows are there after a rolling restart.

## What failed

At first a refused write kept its number while it backed off, and so held back the acknowledgements that would have made room for it. Of 600
writes sent at once to a group with a 4 MiB bound, only 271 were answered before their deadlines. Now a write gives up its number whenever
no attempt is in doubt, as it already gave up its date, and all 600 are answered.

## What is left

Every client costs a group about 300 bytes for ten minutes, so about 100,000 new clients in that time fill it, and
then its sessions are all refused until some are purged. Shortening their retention under pressure would need a horizon
that travels with moves, which is how a wrong time used to spread. Short-lived programs should use request IDs, as the command does.

A purge of many cold records is one entry, which begins again whenever a node is missing. It asked ahead for leaves, but not when it was a merge that lacked one, so
one seed in 51,200 ran out of CPU time. It now asks ahead there too. That seed still takes 16 s, with about a hundred tries for each purge.
