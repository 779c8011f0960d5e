# A read-only client could stop a gateway for a minute, or have others' connections closed

**Status: fixed.** A gateway shares its time, its budget of rows and its memory between owners, as a server does. An owner is a host together with the holder of a certificate.

## How it showed

Found by a tester of the ports. 200 connections each sent `COMMAND` 8,000 times, and another client's `GET` took 57 s. And while 1,990 connections each held 262 kB of an unfinished command, another client's large `MGET` lost its connection. No answer was wrong.

## Cause

Only strangers had a share of a turn. Every other connection that was due was served in the same turn, until it had 16 MiB of replies. When memory ran short the fullest connection was closed, whoever held the rest.
A third of the kind was found while fixing these: connections waited for the budget of rows in one line, so a client with many put all of them ahead of another's.

## Fix

Connections that are due wait in a [`FairQueue`](../../src/net/fair_queue.h) of owners, which has 10 ms of a turn, and each runs at most 256 commands at a time. Those that wait for the budget are in another, which counts rows. The owner that holds the most memory loses its fullest connection.

## Cost

A reading of the clock and a few operations on the queue each time that a connection is served, which was not measured. Clients that share a host, and have the same certificate or none, can still hold each other up.

## Tests

In `test_floods.py`: `test_a_gateway_runs_few_of_a_floods_commands_before_anothers`, `test_a_gateways_budget_of_rows_is_shared_between_owners` and `test_a_hoarder_costs_nobody_else_a_connection_to_a_gateway`. `gateway_fuzz` now also breaks off between commands.

## Attempt to break it

Hundreds of read-only connections flooded a gateway in four ways: `COMMAND`, unread large `MGET`s, scans and unfinished commands. Another client on the same host lost no connection, and had no command fail. Beside the large `MGET`s its slowest command took 4.7 s on a heavily loaded machine, and otherwise 1.8 s.
