# `status` can say NOT SERVING ALL KEYS while a group changes its leader

**Status: open.** No answer is wrong. It makes `test_safe_to_stop` fail now and then.

## How it showed

Found by CI. With one of three servers down, that test saw `status` say serving, and a moment later that a group had no leader. The machine was busy.

## Cause

After a restart, a group is handed back to its first member. `status` asks each server once, and if that falls within the hand-over, neither member reports that it leads.
The test's logs do not record hand-overs of that kind. But a loop of restarts on real processes showed 13 such reports in 24 rounds, and in the eight that were read, the group was next led by its first member. Commit 2759536 showed 15 in 25.

## A fix that is left

`status` could ask again, briefly, while a group has a majority and no leader. That has not been tried. The test is unchanged, and there is none yet that shows this every time.

## Known issue

For a moment, mostly just after a server has restarted, `status` may say NOT SERVING ALL KEYS because a group is changing its leader. Calls only wait for that. Ask again before you act on it.
