# `verify` called a tree sound although two groups held one key

**Status: fixed.** Keys that two groups claim now stay in dispute through a round in which one claim is sealed.

## How it showed

Found by a story, when another fix changed its timing. All the disks of a group went back to before a move, and `verify` missed the second owner in 3 of 38 seeds.

## Cause

One round of questions without two unsealed claims ended the check. The likely source of such a round is a move that seals the disputed keys for a moment; that was inferred from the rounds' results, and the fix bears it out.

## Fix

Keys are reported if they have two claims in all five rounds, and both are unsealed in two of those.

## Cost

Beside a move, `verify` may ask five rounds in place of one.

## Tests

`OneGroupRestored.IsNoticedByVerifyAndMendedByARescue` fails without the fix.

## Attempt to break it

A tester ran `verify` 114 times under load, with a few moves, and it reported no false dispute. That it catches a real one was checked only by reading.
