# Attempts to break the fixes of 0.5.0 to inputs, the gateway and recovery

**Decision.** A model that had written none of these fixes read them, and tried other inputs of the same kinds on the real programs. Four attempts succeeded, and are mended.
A restore that was finished in parts could run again, and bring back released seats.
phpredis still got `false` where Redis gives the time, or an empty collection.
After an outage, a hot key was closed for 15 s, and abandoned `add`s slowed calls on all other keys.
Nothing got past the check of a cold start, and no abandoned write undid a later one.

All times are from a machine with a load of about 70 on 32 cores.

## Abandoned writes

| Attempt | Result |
|---|---|
| A client pipelines 300 or 60,000 `SET`s at paused servers and closes, so its close may be stuck behind them. 200 others then sell the keys | None undone, also with `RT.OVERLAP all` |
| 800 connections get `UNKNOWN`, on one key or on 800, over loopback | The keys were served 0.3 s after the outage |
| The same on one key, at a round trip of 70 ms | **15.1 s**, and 0.4 s for other keys. Cancellations ran 8 at a time. Each success now makes room for another, up to 512, and a failure goes back to 8: **1.7 s** |
| Thousands of `add`s end in *unknown*, and the client then reads 20,000 other keys | **17.4 s**, after 4,206 unknown. Every attempt went through every abandoned write that was not a plain one. They are now indexed by key, and those with the same range share an entry: **0.5 s**, after 20,000 unknown. That is with both changes; by itself the index makes 100,000 lookups past 16,000 such writes take under 0.06 s, in place of over a minute |
| In the simulator, an `atomic` over two groups is held before its first key, or after it; a `delete-range` is held at its second group | The later sale stayed. These are now `AbandonedWideWrite.*` |

An attempt still looks at each distinct range of an abandoned `claim`, `take` or load that begins below it, though without allocating.
An unknown `claim` or `take` that has gone on to another group is not cancelled there, as the guarantees say. That was not tried.

## phpredis

71 calls beyond strings and keys were compared with a real Redis. `time()` gave `false`, so a lock that ends at `time()[0] + 5` has always ended.
Reads of collections gave `false` for `[]`, `blPop()` gave it at once, and `subscribe()` returned.

| Option | Verdict |
|---|---|
| Leave them, since `false == []` | `count()` and `=== []` tell them apart, and the rule has no exception |
| Answer them: empty, or `WRONGTYPE` | Some 30 commands that pretend to a type which cannot be written, and none for those that block |
| **Close, as for `KEYS`** | Chosen. A nameless client that sends these in capitals loses the error's text |

The test calls each method that is named for a missing command with 18 shapes of arguments, and looks for an error that phpredis has hidden. It found `geohash()`, which the comparison had missed.

## `restore`

| Attempt | Result |
|---|---|
| Interrupt it, finish it in two halves, release two seats, and run it again | **It exited with 0, and the seats were sold again.** A finish removed only the listed restores that lay wholly within its range. It now takes its range out of each |
| A second backup over an unfinished one; then with `--only-absent`; then the first again | Refused, done, refused |
| 16 sellers race it on six servers, while keys spread over 24 groups and a server is killed | All 3,504 sales stayed, and were counted |
| `--replace` with a backup of a range and a wider `--from`; with one that 0.4.0 made; with an empty one | Right |

Two things remain, both only where the range holds nothing but rows of the backup. Running an interrupted restore again brings back a key that was deleted in between.
And by reading, a group that holds no keys when a restore finishes is not told, so its entry could let a later run pass.

## Files, names, paths and Python

26 files were loaded, among them UTF-32, UTF-16 with no mark, joined files of one or two encodings, cp1252, gzip, a closing Ctrl-Z, a quoted newline and an expiry in microseconds.
Each was right, or was refused or warned of with its line. The exceptions are valid rows, and are stored in silence: a mark that an earlier conversion had turned into `ï»¿`, a key that begins with U+200B, U+2028 as a line's end, and `KEY<tab>expires=…` with no value.

Zones and machines in Latin-1, with a surrogate, an overlong form, a code point past U+10FFFF or a control character were refused, and so were such addresses for `drain` and `rescue`.
`~/`, relative paths, `~root` and `$HOME` in settings were right or refused. A relative path is taken from the folder of a link to the settings, and not from its target's. That stays, since Kubernetes mounts files as links into folders that it replaces.

Of 28 calls in Python with odd arguments, each was right or raised, except that an `array('u')` of two letters passes for a row.

## Cold starts

| Attempt | Result |
|---|---|
| Three of six servers go back to copies from before a load had spread their keys. They start alone, and the others follow one at a time | Reads under four policies and an insert were refused at every stage. One other server was enough to name the cause. After `rescue`, all 11 sampled keys that had moved held their new values |
| A power cut, after which one of five servers has an empty disk | Served in 1.2 s |
| A power cut, after which one of three or of six stays dead | Its fellows wait for it before they vote, as in 0.4.0. With `--trust-disk` on those two alone, all keys were served in 4.4 s, so the check waits for no dead server |

With pages of 8 and of 64 KiB, a rescue of three damaged copies kept all 1,000 rows. The rescue of a stalled group was only read.

## Tests that were replaced

- **The checker's loads** are stricter if no row or every row was skipped, and weaker otherwise: the rest may then take effect at any later time. That is not simple to mend, since the checker has no write that happens within its call or never, and a load does not say which rows it skipped. It takes a load of several chunks whose rows end between two of them. The outside check has the same gap, for all holds of such a load.
- **`gateway_fuzz`** allows a close exactly where the new rule does, and still judges `MGET` by the calls' outcomes. It now also allows one for the commands above, which always fail.
- **`[restore-cut]`**, K3, `LargeWritesWaitForRoomOnTheLink` and the two tests of phpredis assert as much as before, or more. The first now runs with `--only-absent`, so no test cuts a file during the comparison that the other modes make.
- **`SourceRestored.*`** are as strict, or stricter. **Two tests of `WithoutTheTop` ask for less:** they cut the power to every server, and now only kill the survivors. That is the price of the check. After a power cut, two dead members of one data group keep all other groups waiting, where 0.4.0 served those.
