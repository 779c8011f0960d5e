# Retries

## The problem

A write whose answer was lost must be safe to send again, to whichever group owns the key by then,
and must get the first attempt's result. There are two kinds of ID. The library's own come at the
full write rate and are needed for milliseconds. A caller's may be retried from another process, so
nobody can say when it is finished with, and it must be kept for ten minutes: at the peak of 300,000
writes a second, that would be 180 million records.

## What was chosen

**The library's IDs are sessions in memory,** as in RIFL. Each write carries the lowest sequence
number that its client may still retry; the group drops records below it and keeps only the mark. A
group holds about one record for each client, and saves them whole with each checkpoint.

**Callers' IDs are rows of a second tree in each group, the ledger,** keyed by the written key and
then the ID. The options were:

| Option | Why not |
|---|---|
| In memory with the sessions | Unbounded, and saved whole at each checkpoint. A cap would turn a common use into refusals |
| Beside the user's rows in the same leaves | Every scan of a hot key would wade through ten minutes of its records |
| Their own LMDB table | A second path for caching, checkpoints, snapshots and moves |

The ledger reuses all of those paths. It is paged, it is cut out by key range for a move, and old
rows are found through the earliest expiry that each inner node keeps. The price is a second leaf
changed for each such write, and that a slice is limited by its ledger as well as its rows, so a key
with more than a slice of records cannot move until they expire.

**Every write is logged, also one that loses,** and is judged when it is applied: first ownership,
then the record, then the ID's age, and only then the row.

**A client dates its IDs by the cluster's time,** which it hears with the directory, and not by its
own wall clock. The first idea was to retry under a new ID after "too old" or "from the future". That
is unsafe whenever an earlier attempt may still be on its way, and unnecessary once the client's clock
plays no part.

**A load's chunk has an ID too,** anchored at its first key. A load looks idempotent, but a delayed
duplicate of a chunk would overwrite a later write. Its record holds how far the chunk got, since a
home stores only the rows in its own branch.

**A slice carries what its keys need, and no more:** their records, the marks of the sessions that may
have written them, the source's time, and the source's retention if that is shorter than the target's.

## Refused or unknown

"Refused" promises that no attempt ever takes effect. The client keeps the set of attempts that are in
doubt. One joins it when it leaves the process, and leaves it when a server turns it away or its link
turns out never to have connected. At the deadline the call is unknown if the set is not empty, and
refused if it is. This rests on a continuation being in one place at a time: servers never copy one,
and TCP never delivers one twice.

Two things had to be added to make that true and useful. An attempt that is still waiting for a fetch
when its call ends must not be shipped afterwards, so the walker asks the engine first. And the engine
makes no retry so late that its answer could not come back, which would turn a clean refusal into
"unknown".

## Commits

0fbeadf built the records and 8d53f74 the client's side; 1fd45de trimmed what a slice carries. The other options were
not built, and so not measured. Dating IDs took [several
attempts](bugs/bugs-found.md#a-healthy-cluster-answered-a-new-write-with-unknown).
