# P11: `down` on a copy of a directory stopped the original's servers

**Status: fixed.** The roster names its directory.

## How it showed

On a copy of a running cluster's directory, `up` said that servers were serving from the copy, and `down` stopped the original.

## Cause

The roster held process IDs, but not the directory that they serve.

## Fix

It holds that directory's path and inode. If both differ, the roster is a copy, and none of its servers counts as running. `up` then fails while the ports are taken.

## Cost

Two more fields in `roster.json`. An older roster is believed until a server is next started from it.

## Tests

`test_a_copy_of_a_directory_does_not_own_the_originals_servers`. Without the fix `up` exits 0. The original reproduction now passes.

## Attempt to break it

Nothing was found by reading, but that a copy which is put at the original's own path is taken for it, as the fix says.
