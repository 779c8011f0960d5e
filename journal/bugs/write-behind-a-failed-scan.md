# A write behind a failed scan took effect with no reply

**Status: fixed.** No write starts behind a scan that may end its connection, until that scan's reply has been made.

## How it showed

Found by a review of the fix of [L7](L7-phpredis-after-a-failed-scan.md). In a pipeline of `SCAN 7`, `SET k v`, the cursor is invalid, so the gateway closes the connection. But it had started the write.
A client that sends unanswered commands again then wrote twice, with no fault of the network.

## Cause

A scan fails by closing only when its reply's turn comes. Later commands could start before that: always if the scan failed at once, and otherwise with `--overlap all`.

## Fix

`Pipeline` counts the started jobs that may fail by closing, and starts no write while there is one.

## Cost

With `--overlap all`, a write waits for the scans in capitals that are before it.

## Tests

`ConversationTest.NoWriteStartsBehindAScanThatMayEndTheConnection` fails without the fix. The gateway's fuzzer now sends such scans, and allows replies to be missing only from such a scan on.

The change to `gateway_fuzz` was checked by somebody who did not write it. It was as strict as before for every stream with no failed scan, and rightly gave up one reply for each command after one.
But it would have accepted that ending for any command. It now requires that the first command without a reply is a scan in capitals.

## Attempt to break it

216 pipelines were run twice, under each `--overlap`, with invalid scans, scans and `MGET`s in an outage, slow readers and half-closed connections. No write before or behind the failed command took effect without its reply.
