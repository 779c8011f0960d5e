# `restore` undid later sales, and rows that had ended erased keys

**Decision.** `restore` refuses a range that holds any key. It then stores each row only if its key is absent when the group applies it,
so a sale that is made meanwhile stays. `--replace` and `--only-absent` are the two ways past the refusal. The groups list the restores that
have not finished, which lets an interrupted one run again. From feature level 4 a load skips the rows that have ended by the group's
time, and counts them; the command, C++, C and Python all give that count.

## The problem

`restore` was a load. Over a live index it gave a resold seat back to its earlier owner. A load stored a row that had ended and then erased it,
and with it whatever the key had held. So an ended hold in a backup erased the sale that had followed it, and a file with
expiry times in seconds erased all its keys and said "Loaded".

## Who decides that a row has ended

| Option | Why not |
|---|---|
| The client drops such rows | A row may end on its way, and the client's time is an estimate. It is still used below level 4, where nothing better is possible |
| The home drops them before it logs | The group's time may pass the row's before the entry is applied |
| **The group, as it applies the entry** | Chosen. The counts are in the retry record, so a retry reports the same |

The library used to keep only the last of two rows with one key. If that one had ended, it hid the earlier, but only within one call.
A first attempt sent both rows, in turn, which let readers see the earlier one. Now the library keeps the last that has not ended by the cluster's time.

The history checker took every row of a load that was done for a put, and so failed 3 of 40 seeds. Histories now carry `ended_rows`. A load that skipped all
its rows is no write, one that skipped some is treated as unknown, and skipping before the rows' time is a violation.

## How a second run knows the rows of the first

| Option | Why not |
|---|---|
| Any row that equals the backup's does not count | A live index whose only changes were deletions passes, and the restore brings released seats back |
| A file beside the backup | Backups come from pipes and read-only volumes, and a job is run again on another machine |
| A row under a reserved key | Every key is the user's. Scans, counts and backups would show it |
| **A list in each group** | Chosen. A restore already visits the branches to bar dates, so the note goes along. It does not travel with moves; losing it only refuses |

Equal rows are compared by value, and by whether they expire, since the servers may move a hold's end.

## Two things that were not planned

A rescue loses a range "except any put since the last checkpoint", so the range to refill may hold keys. Refusing leaves no way to
refill it, and `--replace` erases the newest sales. Hence `--only-absent`, which `rescue` prints for each lost range.

A backup of a range must record it. Otherwise `restore --replace` would erase all keys outside. That is version 3 of the format, which is written only for ranges.

## Python's arguments

`load({"A1": "alice"})` unpacked the key, and stored `A` with the value `1`. The same happened to a pair that was given in place of a list, and to sets
and dicts of two. Others of the kind were `ttl=True`, `if_present="false"`, `limit=True`, `end=0`, and `expires_at` in milliseconds, which
made a hold last until the year 10889. A dict is now taken as rows, and the rest raise. `expires_at=0` is a time that has passed, and is counted with a warning.

The tests are `tests/test_restore.py`, and the last three of `tests/test_python.py`. The cost of the extra pass over a load's rows was not measured.
