# U16: `ping` succeeded long after every server had died

**Status: fixed.** An answer counts as contact from the last turn before it was read.

## How it showed

A tester of the libraries let a client with no thread of its own rest while an answer lay in its socket, killed the servers, and called `ping`.

## Cause

`Discovery` dated an answer by when it was read.

## Fix

Each turn reads the sockets first, so an answer came after the turn before. Dating it by its question was rejected: a client whose round trip is over a second could then never ping.

## Test

`EngineTest.AnAnswerThatMayHaveLainInItsSocketSatisfiesNoPing`.
