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

## The attempt to break it

The first fix went by which step had failed. A tester of time repeated the purchase of a sixth seat, with the counter in another group, and was told "over your limit" for a seat that was hers: a no may name any step that fails.
`buy` now reads the seat after any no (`test_a_repeated_purchase_hears_the_same_though_its_count_is_in_another_group`).
