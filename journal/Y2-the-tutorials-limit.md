# Y2: the tutorial's box office sold past its limit, and one seat under two spellings

**Status: fixed.** Every sale includes the one step that counts it, and the service takes only the names that it lists.

## How it showed

A tester who followed the manual bought four seats by `sell` and four by `hold` and `buy`, with a limit of six. `A/1` was then sold beside `A/01`.

## Cause

`buy` was a conditional put that never added to the counter. Any path was taken for a key.

## Fix

`buy` is an `atomic` with `within_limit`. Events and seats are listed, which also keeps callers off the keys of counters and orders.

## Test

Two tests of `tests/test_seat_service.py` failed with the former service, and a third lets a hold run out. The tester's script passes.
