# D21: a given-up pipeline with unread replies undid sales after a cut

**Status: fixed.** While a client's socket is full, a write to a used key needs a packet from it that came after that use.

## How it showed

A tester of [D14](D14-a-pipeline-in-a-cut-undoes-a-sale.md)'s fix cut the link under a long pipeline of redis-py, which reads nothing until it has sent all.

## Cause

With the client's window shut, nothing was on its way, and that passed for all being acknowledged.

## Fix

A socket that is closed with input unread is reset at once, so any packet shows that it was open.

## Test

`SequencerTest.AClientWhoseSocketIsFullMustHaveBeenHeardSinceTheKeyWasUsed` fails without the fix.

## Cost

If such a client sends nothing for a second, its write to a key that another has used meanwhile is refused.
