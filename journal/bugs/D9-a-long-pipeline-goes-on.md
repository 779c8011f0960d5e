# D9: a long pipeline went on after a refusal

**Status: fixed.** A refusal ends a connection whose input has not all been read.

## How it showed

A tester of the gateway sent 100 large writes and a last one while the servers were down. The first 64 were refused, and the rest were done.

## Cause

Only the commands that had been parsed were refused.

## Fix

Nothing shows where a pipeline ends, so `Conversation::refuse_all_that_wait` closes the connection.

## Test

`ConversationTest.ARefusalEndsAPipelineThatHasNotAllBeenRead`, which was not run on the old code. The tester's script fails there, and passes now.
