# Y5: a power cut undid the files of `certs` and `up`

**Status: fixed.** Commands write their small files by one function, which syncs the file and its folder.

## How it showed

Testers of disks and of recovery shut XFS down without a flush. The last file of `certs` was missing, and `roster.json` was empty, so `up` refused its cluster.

## Cause

Each command had its own way to replace a file. One synced no folder, and the other nothing.

## Fix

`save_file` and `make_folders` in `cli/durable_files.h`, on the `DraftFile` that backups use. `net/authority.cc` now only makes the text.

## Test

Both tests of `tests/test_power_cuts.py` fail on 0.7.0. Both of the testers' scripts pass.
