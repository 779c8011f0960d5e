# L21: an empty `--from=` swallowed the next flag, and the answer was wrong

**Status: fixed.** `--flag=` gives the flag an empty value.

## How it showed

`scan --from= --reverse`, as from an empty shell variable, scanned forwards from the key `--reverse`, and exited 0. `--if-value= --ttl=60` gave a wrong "no".

## Cause

CLI11 takes `--flag=` for `--flag`, and so takes the next argument for its value.

## Fix

`arguments_for`, in `cli/command_line.cc`, splits it into the flag and an empty argument. It leaves alone what follows `--`, and a word that is itself another flag's value.

## Cost

None.

## Tests

`test_an_empty_flag_does_not_swallow_the_next`. Without the fix the scan runs forwards. The original reproduction now passes.

## Attempt to break it

Nothing was found. An empty `--ttl=`, `--limit=`, `--timeout=`, `--policy=`, `--cluster=`, `--tls=` or `--password-file=` is refused, and is not taken for an absent flag. `--if-value=` compares with the empty value, and words after `--` are left alone.
