# After one `MULTI`, phpredis took every later write for a "no"

**Status: fixed.** `MULTI`, and the writes that are refused after it, fail with the code `EXECABORT`, for which phpredis throws.

## How it showed

Found by a tester of the clients. One request of a PHP program tried a transaction on a pooled connection. Later requests on it got `false` from `SET NX` on free seats, just as for taken ones, until the worker ended. Nothing was lost.

## Cause

[The gateway refuses writes](../gateway.md#multi) from a `MULTI` until `EXEC` or `DISCARD`. phpredis sends neither once its `MULTI` has failed, and it turns an error with the code `ERR` into `false`.

## Fix

The code is changed, and the text says how to go on. The connection still refuses writes until it is told to. To close it would be worse: a client that reconnects by itself would then run the rest of its transaction piecemeal.

## Cost

A program that looked for `ERR` there finds `EXECABORT`.

## Tests

`test_phpredis_never_takes_a_write_after_multi_for_a_seat_that_is_taken` fails without the fix. The tester's program now ends with an exception at its `multi()`.
`test_nothing_pretends_to_be_atomic` required the code `ERR`, which is the cause; it now requires `EXECABORT` in those two places, and is otherwise the same.
Somebody who did not change it has checked that it is as strict: it requires one exact code for each reply, that the `SET` after `MULTI` wrote nothing, and that the one after `EXEC` is done.

## Attempt to break it

A tester tried phpredis, redis-py and raw sequences. None wrote inside a transaction or lost its place. A `multi()` with only reads, inside a phpredis pipeline, returns an empty list and does not throw.
