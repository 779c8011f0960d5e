# F3: a salvage replays before it mends

**Decision.** Each copy makes its checkpoint whole from the others, and only then replays its log (`control/mending.h`).
A donor gives rows as of the asker's checkpoint, and leaves out every key that it would have to guess.
A lost leaf is built again with its old ID and fences, so the replay is the group's own, retry records included.
Where holes remain, the dates of the writes that are left out are barred, and a load of absent keys skips lost rows.
A row that every copy would have to guess is still only named, as `DOUBTFUL`.

Testers of the operator's tools and of disks found it. With one bad byte in another leaf of each copy, sold seats became free, half of a transfer went, and a retry ran twice.
Each copy replayed on its own holed tree, and skipped whole writes. The holes were filled afterwards, which brought back neither a write's other keys nor its retry record.

| Option | |
|---|---|
| Copy whole nodes by ID | Exact, but replicas take checkpoints at different entries. Under load, no other disk has the version that is needed |
| Keep the order, and replace guessed keys at the end | Guesses spread through the whole log in every copy |
| **Rows at the asker's checkpoint** | Guesses spread only between two checkpoints |

Putting the rows into the repaired tree changes its shape, which decides where loads, claims and seals stop. That way is used only under a lost inner node, and `ReplayDoubts` stays for it.
It named the keys of every `atomic`. Now it follows which writes read a lost or doubtful row, so its story asserts both that those are named and that the others are not.

## What is left

A transfer lies between two checkpoints. The earlier copy has lost the payer's leaf, and all later ones the payee's. No leaf is lost everywhere, but the log holds no results, and no copy has the balance that decided the transfer.
`Mending.NamesARowThatEveryCopyWouldHaveToGuess` shows that the payee is named, and is expected to fail on its value.
The outcome could sometimes be read from a later copy's retry record. That was not built: a session's records go once they are acknowledged, and a record does not say which of a request's logged attempts ran.
Servers of 0.7.0 neither ask nor reply, so their copies are used in the old order.

## Tests

`tools/sim/mending_test.cc` checks rows and retries against an exact model. Also `Salvage.ARetryOfAWriteThatWasLeftOutDoesNotRunAgain` and `test_a_logged_refill_does_not_replace_the_rows_of_a_damaged_leaf`.
`Filling.*` aim a restart, read errors and a second rescue at the step Fill, which three older stories no longer reach.
The first stories spoilt the request ID table by mistake, since its lone leaf covers every key too.
