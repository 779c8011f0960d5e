# After a long error, phpredis got other keys' values

**Status: fixed.** A gateway's error is at most 1,000 bytes. A longer one loses its middle, so its code and its remedy remain.

## How it showed

Found by a tester of the clients. Keys had a common prefix of 600 bytes that were not ASCII, and two of three servers were paused. One `GET` was refused. From then on each reply was one behind, with no error,
and `SET NX` on a taken seat gave `true`. It is the symptom of [L7](L7-phpredis-after-a-failed-scan.md), by another road.

## Cause

A refusal names the outage by its two bounds, escaped at four bytes for each, so it could reach 8 KB. phpredis reads a line into 4,096 bytes, and leaves the rest in the socket for the next command.

## Fix

`reply::error`, which makes every error, cuts it. No other line can be long: statuses are fixed words, and all else that varies is sent with its length first, which clients read by.

## Cost

Such a refusal may lack part of its bounds. `status` has them whole.

## Tests

`ConversationTest.ALongErrorLosesItsMiddleSoThatItFitsInAClientsBuffer` fails without the fix. The tester's case, with real servers and phpredis 5.3, now passes.

## Attempt to break it

A tester reran the reproduction, which passes, and read that every error is cut.
