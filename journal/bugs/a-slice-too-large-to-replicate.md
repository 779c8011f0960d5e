# A home logged a slice of any size, even one too large to replicate

**Status: fixed.** A home ignores an offered slice that comes within 64 KiB of the largest packet.

## How it showed

Found by a review of the fix of [X5](X5-a-nested-field-poisons-the-log.md), by reading. A slice that only just fitted in its packet would make an entry that fits in none. Its home would close its link to each follower whenever it sent that entry, and commit nothing more.

No client can bring that about. A source seals at most 1 MiB of rows, as much of callers' IDs, and 4 MiB of sessions, and the seal checks that as it is applied. It takes a faulty server, or without TLS somebody who poses as one.

## Cause

`group::is_well_formed` checked a slice's keys and rows, and not its size.

## Fix

It checks the size. The bound is no tighter than it must be, so that no slice of an older program is refused that could have been taken.

## Cost

None. A server is [still trusted wholly](../limits-of-the-security-model.md), and a hostile one has other ways.

## Tests

`Slice.OneThatOnlyJustFitsInAPacketIsNotLoggedSinceItsEntryWouldNot` fails without the fix. The stall itself was not run.

## Attempt to break it

Keys and values of the greatest size, with 6,790 callers' IDs whose results held such values, were spread and drained to a new server with no stall. The tree was sound, and 1,500 retries got their first results. A forged slice was not tried.
