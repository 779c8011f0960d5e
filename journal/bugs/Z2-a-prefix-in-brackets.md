# Z2: `certs --write '[a,b]'` granted the prefixes `a` and `b`

**Status: fixed.** Every value on the command line is taken as it was typed.

## How it showed

A tester of roles made a certificate for `[acme]`, and with it overwrote `acme/secret`.

## Cause

CLI11 reads brackets as a list when a flag is bound to a vector. Such a flag also took any further words, so an unquoted `--write my shop/` granted two prefixes.

## Fix

`add_repeated` in `cli/flags.h` takes one value for each occurrence. `--read`, `--write`, `--host` and the folders of `backup-orphans` use it, and no other flag of the command is a vector.

## Test

`test_certs_grants_a_prefix_as_it_was_typed`, `test_certs_never_gives_more_than_was_meant` and `test_a_folders_name_is_not_taken_for_a_list` fail on 0.7.0. The tester's script passes.
