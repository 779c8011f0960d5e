# F3: a salvage replays before it mends

**Decision.** Each copy makes its checkpoint whole from the others, and only then replays its log (`control/mending.h`).
A donor gives rows as of the asker's checkpoint, and leaves out every key that it would have to guess.
A lost leaf is built again with its old ID and fences, so the replay is the group's own, retry records included.
Where holes remain, the dates of the writes that are left out are barred, and a load of absent keys skips lost rows.
From feature level 8, a later checkpoint says how each write ended, so an earlier copy need not guess (`control/guided_replay.h`).

Testers of the operator's tools and of disks found it. With one bad byte in another leaf of each copy, sold seats became free, half of a transfer went, and a retry ran twice.
Each copy replayed on its own holed tree, and skipped whole writes. The holes were filled afterwards, which brought back neither a write's other keys nor its retry record.

| Option | |
|---|---|
| Copy whole nodes by ID | Exact, but replicas take checkpoints at different entries. Under load, no other disk has the version that is needed |
| Keep the order, and replace guessed keys at the end | Guesses spread through the whole log in every copy |
| **Rows at the asker's checkpoint** | Guesses spread only between two checkpoints |

Putting the rows into the repaired tree changes its shape, which decides where loads, claims and seals stop. That way is used only under a lost inner node, and `ReplayDoubts` stays for it.
It named the keys of every `atomic`. Now it follows which writes read a lost or doubtful row, so its story asserts both that those are named and that the others are not.

## Writes between two checkpoints

A transfer lies between two checkpoints. The earlier copy has lost the payer's leaf, and all later ones the payee's. No leaf is lost everywhere, but no copy has the balance that decided the transfer: a payer that ends with 40 may have paid 60, or been refused. So no salvage of the old format can be exact.

| Option | |
|---|---|
| Read a later copy's retry record | A session's records go once they are acknowledged, and a record does not say which attempt ran |
| Log each result | An idle group would need one more sync, and a crash would lose the last results |
| **Keep the outcomes in the group's state** | The later checkpoint has exactly those that the earlier copy needs |

An outcome says whether a write ran, whether its steps passed, and which keys it chose. Each row then follows from itself alone. If the result told of a lost row, the retry record says only that the write ran.

Random damage at first gave right rows but named some as `DOUBTFUL`, in 9 of about 190 seeds. A donor kept ended holds that the group had erased, in a failed write or in a leaf of another shape, so the mended leaf did not match its parent. The replay now erases those too.

**Cost.** Up to 1 MiB in each group's memory and checkpoint, and 80 KiB after two minutes. The time on the path of a write was not measured.

**What is left.** Below level 8, or if the outcome has been forgotten, the row is named as before. If a record is lost in all the copies that had it, and its inputs in the others, a retry is *unknown*.
If the latest copy has lost an inner node, its last claims and takes are named, though they came out right in every run. Leaves that are old, and not lost, are [F44](F44-old-leaves-beside-lost-ones.md).
Servers of 0.7.0 neither ask nor reply, so their copies are used in the old order.

## Tests

`tools/sim/mending_test.cc` checks rows and retries against an exact model. Also `Salvage.ARetryOfAWriteThatWasLeftOutDoesNotRunAgain` and `test_a_logged_refill_does_not_replace_the_rows_of_a_damaged_leaf`.
`Filling.*` aim a restart, read errors and a second rescue at the step Fill, which three older stories no longer reach.
The first stories spoilt the request ID table by mistake, since its lone leaf covers every key too.
`RandomDamage.*` loses leaves of three different checkpoints, under atomics, claims, takes, delete-ranges, loads, holds, moves and retries. It passed 200 seeds of each of its three kinds, and keeps eight.
`Filling.*` now run at level 7, since at level 8 their rows are mended before that step.

## A failed write was replayed with its decision

A write that had failed on a lost row is replayed as reads of its keys, which pass. They kept the write's decision.
From feature level 10 that may say that the write is [only to fail](../contended-purchases.md), so the reads were held up, and the salvage named their keys as `DOUBTFUL`. `RandomDamage.ToRecordsTooCostsOnlyResultsThatNoCopyHas/4` failed for 4 of 5 story seeds.
By reading, reads that passed with any other decision also stored a commit record for the failed write's intents. They now go without the decision, and only to the keys that the group itself had read.
