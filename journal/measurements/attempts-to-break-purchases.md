# Attempts to break `atomic`, `claim` and the operations on ranges

**The decision.** A home counts the result that a write may have, and not only its request, among its logged writes and its open attempts.
A client refuses an operation for want of a feature level only once a server has answered since the call began.
Those were the two faults that a review found, by reading both protocols and by trying on real processes what the simulator does not run.
It found no loss, no wrong answer and no key that stayed pinned once its fault had ended.
All figures are single runs on a 32-core machine at a load of 60 to 100, with three servers unless said otherwise.

## A short write with a long result

63 `get`s of one 16 KiB value are a request of under 1 KiB and a result of 1 MiB. The bound on logged writes counted only the request,
so 300 callers had 300 MiB of results applied at once, on every replica. With `--memory-mib 192`, in MiB on the fullest server:

| 300 callers | Before | After |
|---|---|---|
| One group, request IDs; anonymous memory until 300 answers | 544 | 215 |
| Two groups, 512-byte nodes, the library's IDs; the same measure | 216 | 188 |
| 512-byte nodes, both kinds in turn; the peak of all resident memory | 638 | 339 |
| For comparison, 8 s of losing `insert`s against a 16 KiB value, with request IDs; anonymous | | 201 |
| For comparison, 8 s of 16 KiB `put`s; anonymous | | 126 |

Now each `get`, and each row that a `take` may return, counts as the longest value, up to 1 MiB a write. That leaves room for 2,048 `get`s in a group's log at the default budget, and 1,024 in its open attempts.
Looking up the values' real sizes was not built: a `put` earlier in the log could make them wrong. What the fix costs in throughput was not measured.

That was not yet within the budget. A replica applied up to 256 KiB of entries in a turn, each of which may make a megabyte of retry records, and the bound on open attempts did not shrink with the budget.
A turn now also stops once it has dirtied a sixteenth of what nodes may take, and attempts share the bound on logged writes. In the first row's test, to 600 answers, the peak fell from 189 to 133 MiB with 512-byte nodes,
and from 150 to 144 with the usual ones. That build had already come down from 215, and I did not find out by which change.
The two-group case differs too little for a test, so the coordinator's half of the fix has none.

## An idle client after an upgrade

A client that had been idle while the last server was upgraded still had the old directory, and refused its first `add` with "upgrade every server". It now asks, and backs off until it has an answer.

## Disks with no room at all

Eight writers deleted and touched keys in three groups while another program filled every disk, until no server could log. A key of the deciding group could still be read, but one that the writers touched in another group was refused until there was room again.
A resolution must be logged, so its pin stays. That costs time and no answer, and is now a limit of promise 8. The refusal said only that the home was unavailable.

## What held

| Attempt | Result |
|---|---|
| 1 MiB of `put`s and 1 MiB of `get`s in one `atomic` over three groups; its ID again after the values changed; with other steps | Done; the same result; bad input |
| 1,000 `get`s of 16 KiB, in one, two and three groups; 1,000 `add`s on keys of 1,024 bytes | Bad input; done |
| 4,096 spans in random order over all groups, the last one free; its ID again; with another last span | Found in 0.2 s; the same key; bad input |
| 4,096 spans of 1 KiB prefixes, all too short; with 900 KB of steps too | Sold out in 1.4 s; in 3.7 to 6.9 s, since every page carries the steps |
| 23 claims of 256 keys with 1,000 steps each, along a span over all groups, each repeated | Consecutive runs, and a right counter |
| Spans that end at 2^64 - 1, or at the last possible key; `take`, `count` and `delete-range` from bounds of 1,025 bytes | Right |
| `add` past the least number, and on `+1`, ` 1`, an empty value and a line end; on `01` and `-0` | Bad input; taken as numbers |
| An `add`'s ID for a `take` or a `delete-range`; a very old ID | Bad input; unknown. A range that is empty by its bounds is done without being asked about |
| All of the above with TLS | The same |
| PREPARE, RESOLVE, a `coordination`, an outcome query or `pins_seen` with a read-write or an operator's certificate, to the home or to a relay | The server hangs up; now a test |
| An `atomic`, its repeat after another write, and a `count`, through a relay with TLS | Done once; right |
| All seven operations with three and with one server of 0.4.0 | Refused at once |
| A 0.4.0 client that keeps a key hot under `fetch`, `static`, `repeat` and `adaptive`, and gets or scans it after each acknowledged `atomic` | 1,698 reads, none stale. `adaptive` shipped nearly all of them |
| Another program fills every disk under eight writers over three groups | Nothing pinned or half applied. `delete`s in a batch, `take`, `touch` and `delete-range` work, and `claim` is refused |
| Seven servers all killed under writes of 320 KiB over three groups, twice | Every key readable within 1.2 s, and none half applied |
| Backups, `verify` and `restore --replace` beside six writers; an ID repeated after a restore | No acknowledged write missing; unknown |
| Holds made, touched, added to and made permanent in batches, and one of 1 ms; pinned by readers until their end | One end; a hold of 1.5 s failed `expect-present` after 1.504 s |

Suspicions that reading ended: a waiting read takes its `pins_seen` to another home (`Home::take` clears it); a slice brings a pin that such a read ignores (adopted pins count as the oldest);
a RESOLVE is refused on a nearly full disk, or for want of room for intents (its steps store nothing); a fetched leaf ignores pins (it does, but the `fetch` policy reads leaves through checks).

Not tried: `claim`, `take` and `delete-range` through a relay; a `take`'s memory on real servers; more than a handful of groups. The stories `LongResults.*` count the takes and attempts that a home admits.
