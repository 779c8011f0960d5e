# Z1: an edited token confirmed guesses at other teams' values

**Decided.** A cursor is accepted only where a record begins, so no byte of a value is ever compared or taken for a record.
From level 7 each group logs a secret, and a reader gets a cursor's digest only hashed with that, by SHA-256.
Every range in an answer is cut to the reader's own. Cursors from before the secret keep their form, so tokens outlast the upgrade.
A poll costs three short hashes, and a record two more bytes of memory. No write hashes more than before.

## How it showed

A tester of roles, who held only `promo/`, put an offset and eight guessed bytes into a token. The watch came into force exactly if those were bytes of another's value.

## The cause

`ChangeLog::has` took whatever lay at the offset for a header. By reading, two more leaks lay beside that. The digest was a plain XXH3 of everybody's records, so two cursors let a holder test guesses with no server. And gaps and moves came with their whole bounds.

## The fix

See above. A secret *seed* was the first idea. It hides nothing, since each digest is the whole state from which the next is made. The secret comes from the kernel, since a server's other random numbers are from a generator whose output clients see.

## Tests

`ChangeLog.HasNoCursorWithinARecord`, `ChangeStream.CursorsDependOnTheSecretAndOlderOnesStayGood`, `WatchClaims.ACursorIsNoPlainHashOfTheChanges` and `WatchClaims.NoAnswerNamesAKeyBeyondTheRange`.

## What is left

Offsets show the sizes of others' watched changes, which the manual now says.

## A story that passed by luck

The secret's bytes shifted the simulator's timing, and `Outage.WithACauseThatNobodyForesawIsNarrowedToItsKeys` failed: the write that it expects to wait was done within 200 ms.
It assumed that a racing clock cannot be anchored. By reading, each anchor makes that vote right for a moment. The story now keeps the member from answering, and asserts the same.
Its later check of a refusal's message still fails with 3 of 40 other seeds, as it did with 2 of 36 on 0.7.0. That was not traced.
