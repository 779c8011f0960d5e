# V16: in C, a polled watch of whole instants never began

**Status: fixed.** The wait for a first instant outlasts a call that is given up.

## How it showed

A tester of clients gave up each call of `roamtree_watch_async` after 50 ms. None gave a token.

## Cause

The engine kept a watch only under a token, so each call asked for a new mark.

## Fix

A watch that awaits its first instant is kept under its range. Any new watch may take it over, so it begins at that mark only if reads since its own call find no later change. Otherwise it takes another mark.
Rows must be read as a scan is. So a call that takes those over gives them as unfinished, with a token, and a new mark finishes them.
At first every watch with rows did that. Two older stories showed that programs expect an empty range's first batch to be in force.

## Test

`WatchBeginning.AWatchOfWholeInstantsBeginsThoughEachCallIsShort` fails without the fix. `ANewWatchShowsNoWriteFromBeforeItsCall` guards the taking over.

## What remains

A new watch begins after its call does. So on a range that never rests, some call must be long enough for one mark to be cut and read.
