# A gateway made a pipeline's reads out of order

**Status: fixed.** By default a connection's commands now run one at a time, as in Redis. `--overlap` and `RT.OVERLAP` still offer the faster rules.

## How it showed

Found by the audit before this round, among the limits that the documents admitted. One client sets `data` and then `ready`. Another pipelines `GET ready`, `GET data`,
and could get the new `ready` with the old `data`, if the first read is held up. [An experiment](../gateway.md#which-commands-may-overlap) without faults never saw it. Each key was linearizable, but no Redis gives that answer, and its user had not asked for anything weaker.

## Cause

The default overlap was `reads`, which [was chosen](../gateway.md) for its speed.

## Fix

The default is `none`.

## Cost

One connection's pipelined `GET`s take a round trip each. In [the one run](../gateway.md#throughput) that compared the rules, that was 15,000 a second against 143,000; it was not measured again.
A client that puts unrelated requests on one connection, as ioredis does, should ask for an overlap.

## Tests

`ConversationTest.ByDefaultAPipelinesReadsAreMadeInOrderAsInRedis` fails without the fix. Six cases of `ConversationTest` that are about overlapping reads now begin with `RT.OVERLAP reads`, and are otherwise unchanged.
The gateway's fuzzer draws the rule at random.

Somebody who did not change those six cases has checked that they are as strict. Each now asks for the rule that it used to get by default, and no command or expectation changed. The fuzzer still covers that rule.

## What is no bug

The same audit listed clients that send their unanswered writes again after a lost connection. The gateway cannot tell such a write from a new one, and neither can Redis. `RT.ONCE` gives it an ID, and then it takes effect once.

## Attempt to break it

A tester found none of 22,278 pairs out of order through 63 pauses and kills. With `RT.OVERLAP reads`, 14 of 19,870 were.
