# E12: a relay that lost large packets kept its clients

**Status: fixed.** A server that has not heard the planner's answers for eight report periods is no relay, unless most servers are so.

## How it showed

A tester under stress dropped the packets of over 1,000 bytes that were sent to one relay. It was still a relay after 30 s, and short calls kept failing.

## Cause

[Padding](H27-a-home-that-loses-large-packets-leads-on.md) makes such a server deaf to all others. But its own reports still arrived, and the planner asked for no more.

## Fix

A server that gets no answers already sends its reports by way of another too, so the planner goes by those, and nothing new is sent.
Counting lost attempts against a relay in each client was rejected: one silent home would then turn all clients from sound relays.

## Test

`ARelayThatHearsNoServer.IsReplacedAndStaysOut` fails without the fix.
