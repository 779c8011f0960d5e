# After a failed scan, node-redis 4 returned a wrong value and then hung

**Status: fixed.** A scan that fails by closing its connection sends no byte of a reply. A library that has named itself gets the plain error.

## How it showed

Found by a tester of the clients, and caused by the fix of [L7](L7-phpredis-after-a-failed-scan.md). After a scan had failed at a restart of the gateway, node-redis 4.7 connected again. Its next `GET` returned `1` for a key that held `holder of 1`, and no later command was answered.

## Cause

That fix sent the start of a page and stopped in the middle of a string. node-redis 4 remembers across connections how much of a string or an array is missing, so it misread the new connection.

## Fix

Nothing is sent, so there is nothing to remember. And a connection that has sent `CLIENT SETINFO LIB-NAME` with the name of one of six other libraries is not phpredis's, so it gets the error and stays open.
Any other name counts for nothing, since a PHP program may send one.

A close at once was tried first. phpredis looks for a closed connection just before it reads, and if it finds one, it opens another and waits there for its whole read timeout, which is a minute by default.
That happened in 54 of 130 scans on loopback. So the gateway waits for half a second before it closes.

## Cost

Such a failure is reported half a second later, and its text is no longer in the bytes. A PHP process that stalls for longer than that between sending and reading still waits out its timeout, as it would if the gateway died then. It then throws, and keeps its place.
One whose read timeout is shorter than the pause throws for the commands that it sends in that time too. They are not run.

## Tests

`test_node_redis_notices_that_a_scan_failed_and_keeps_its_place` fails without the fix, with the name and without. `test_a_failed_scan_gives_phpredis_time_to_begin_reading_before_the_connection_ends` fails without the pause.
There are two new cases of `ConversationTest`, and a test of `redis-cli --scan`. The original reproduction passes.

## Replaced tests

Two cases of `ConversationTest`, the test of a cursor at another gateway, and `gateway_fuzz` expected the reply that was cut short, which is the cause. They now require that nothing is sent for that scan.
The test of the cursor also requires the error's text for `SCAN` from a library that has named itself.

Somebody who did not write that change has checked it. The two cases of `ConversationTest` compare the whole output, and are as strict as before or stricter. So is the test of the cursor, which would notice a gateway that had crashed.
**`gateway_fuzz` had become less strict.** It excused a missing reply to any scan in capitals, even one that had succeeded, and could take a later error for the failed scan's reply. It now requires that the scan has failed, and that nothing follows it.

A third reader checked that tightening. It rejects all that the version before it did, and both catch a planted bug that drops a scan's reply. But it took the gateway's word that the scan had failed, and so both missed one that ends the connection after a scan that succeeded.
The fuzzer now also requires that a plain `SCAN 0` ends it only if some call has failed. That caught the bug within 10,000 inputs, and passed 1.6 million without it.

## Attempt to break it

A tester made 320 scans of phpredis fail, in five forms and with four timeouts. All threw, and no later answer was wrong. node-redis 3, 4 and 5 kept their place.
