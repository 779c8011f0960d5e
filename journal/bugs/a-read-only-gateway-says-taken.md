# At a read-only gateway, phpredis took every free seat for taken

**Status: fixed.** A gateway whose own credentials are read-only refuses writes with `NOPERM`, for which phpredis throws.

## How it showed

Found by a tester of the connectors. `set(..., ['nx'])` of a free seat returned `false`, just as for a taken one. Nothing was written or lost.

## Cause

The library refused the write as bad input, which has the code `ERR`. phpredis turns that into `false`, as [after a `MULTI`](multi-sticks-in-phpredis.md).

## Fix

The gateway refuses the write itself, as it does for a client whose certificate is read-only.

## Cost

A program that looked for `ERR` there finds `NOPERM`.

## Tests

`test_real_clients_over_tls_to_a_cluster_with_tls` fails without the fix.

## Replaced tests

That test required the code `ERR`, which is the cause. It now requires `NOPERM`, and is otherwise the same.

## Attempt to break it

phpredis threw NOPERM for a conditional write at a read-only gateway (one run). The changed test was read, and is as strict.
