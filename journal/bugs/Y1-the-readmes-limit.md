# Y1: the README's first program locked out a buyer who held nothing

**Status: fixed.** The example limits holds by a key that ends with them.

## How it showed

A tester who followed the manual let two carts run out. Alice was then refused for ever.

## Cause

The example added to a permanent counter for seats that expire. No step ties a share of a counter to a hold's life.

## Fix

It inserts `cart/alice` with the claim's time to live. `docs/modelling.md` explains that, and why only sales are counted.

## Test

`test_the_readmes_program_gives_a_buyer_one_cart_at_a_time` compiles the README's program, and lets three carts run out. It failed with the former program. The tester's script passes.
