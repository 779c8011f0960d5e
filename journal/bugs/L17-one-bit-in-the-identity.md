# L17: one bit in the last server's identity file put all its sound data out of reach

**Status: fixed.** The identity is kept twice, and a start mends either copy from the other.

## How it showed

With two of three servers lost, the third had a flipped bit in `identity`. `status` and `rescue` found no cluster.

## Cause

A server opens no replica until it has a directory, and could get one only from its file or from a peer.

## Fix

Each save writes `identity`, and then `identity.spare`. A directory from an older program gets its spare at the next save, which an upgrade brings about by raising the feature level.
If both copies are damaged and no peer is left, the data is still out of reach, though nothing erases it.

## Cost

A save takes two more syncs. Older programs ignore the new file.

## Tests

`Directory.MendsEitherCopyOfTheIdentityFromTheOther` and `test_a_rescue_from_a_last_copy_with_a_damaged_identity`.
The second fails without the fix. The original reproduction passes.

## Replaced tests

`Directory.TellsADamagedIdentityFromANewerOne` now removes the spare first, since one damaged copy is no longer damage. It tries the same bytes, and expects the same of each.

## Attempt to break it

By reading; no loss was found. The spare can be old, after a crash between the two writes, or after going back to an older program, until the next save. If the first copy is damaged just then, the server starts from an old
directory, as after any long absence, and deletes no replica until it knows that its directory is current. Renewing the spare at every start was rejected: a misplaced `identity` would then overwrite the only right copy.
To empty a data directory, remove the spare too, or it brings the old identity back.

The replaced test is as strict: it tries the same bytes, on what is then the only copy.
