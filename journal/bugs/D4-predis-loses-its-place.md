# D4: after a transaction, Predis got each reply one late

**Status: fixed.** A transaction fails at its `EXEC`, where every client expects a failure.

## How it showed

A tester of the gateway ran an atomic pipeline in Predis. From then on a `GET` gave another key's value, and a taken seat gave "OK".

## Cause

`MULTI` and each write got an error. Predis stops reading at the first, and keeps its connection.

## Fix

`MULTI` gets OK, each command QUEUED, and `EXEC` the error. Nothing runs. A transaction that is sent all at once, and might be phpredis's, gets the errors early, since phpredis would misread one at `EXEC`. A refused `CLIENT REPLY OFF` closes the connection.

## Test

`test_a_client_keeps_its_place_after_each_refusal` sends 19 refused commands through six clients, and fails on 0.7.0. Two older tests asserted the error at `MULTI`, and now assert it at `EXEC`. The tester's script passes.
