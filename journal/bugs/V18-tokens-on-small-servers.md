# V18: a token ended early on servers with little memory

**Status: fixed.** The streams' bound is in proportion to the whole of `memory-mib`, as the manual says. That takes up to 3.5 MiB more.

## How it showed

A tester of the promises wrote 14 MiB with `--memory-mib 256`, where 16 are promised.

## Cause

`scale_bounds` first took off a server's fixed memory.

## Fix

It no longer does for that bound.

## Test

`Memory.StreamsShrinkInProportion`. The bound was 12.8 MiB before.
