# phpredis turned the gateway's errors into `false`

**Decision.** The gateway answers what it can: any number of keys, in waves of 1,024, and keys that cannot exist as absent.
What Redis accepts and the gateway does not gets the code `UNSUPPORTED`, at which phpredis throws.
`ERR` stays for what Redis rejects too, and for misuse of the gateway's own commands.
An `MGET`, or another command whose error phpredis would hide, closes the connection if it fails and may be phpredis's.
A reply is sent whole, and so may be at most 17 MiB.

## The problem

`incr()`, `expire()`, `exists()` of 1,025 keys and `set(..., ['nx'])` of 20 KB all returned `false`. So a rate limit admitted everybody, and a free seat looked taken.

## What phpredis does

Each method of 5.3.7 was called against a server that answers `-UNSUPPORTED`. Most threw. 33 that expect an array returned `false`. Of those, `mget()` and `keys()` are about strings and keys.
The others are for hashes, lists, sets and streams, which cannot exist here, or are `time()`. They first kept their error, since closing costs other clients its text, and [now close too](../measurements/attempts-to-break-0.5.0-inputs-and-recovery.md#phpredis).

## Options

| Option | Verdict |
|---|---|
| `UNSUPPORTED` for every unknown command | Needs no list, but clients learn from `ERR unknown command` what a server lacks. The gateway lists Redis's commands, and a test compares that with a real server |
| An error inside an array, for `KEYS` | Not built: a client that returns such errors as elements would show one as a key |
| Stream a long `MGET` | A later wave may fail, and half a reply shifts node-redis |
| Close at an `MGET`'s own errors, and nothing else | [Tried before](phpredis-mget-says-absent.md#an-attempt-that-failed), and a nameless ioredis repeated it for ever. That remains, but only beyond 16,384 arguments, 1,100 KiB or 17 MiB of values, or before `AUTH` |

While the gateway waits to close, it now throws away the rest of an oversized command. Otherwise phpredis would still be sending, and find the connection closed as it began to read.

## Smaller differences

`SET` may repeat an option, and only the last time to live is read. An integer has one spelling, so `01000` is an error. `[a-]` is the range from `]` to `a`.
One difference stays: on x86, Redis compares the ends of a range as signed bytes, so its `[a-\x90]` matches `\x01`.

## Tests

`test_every_call_on_strings_and_keys_answers_as_redis_does_or_throws` makes each call against the gateway and a real Redis. `test_patterns_match_as_in_redis` compares 1,296 patterns.

`gateway_fuzz` allowed an `MGET` to close its connection only when refused. It now allows that for any failed call, before `AUTH`, and for an oversized command, which it checks with a reader of its own. It passed 210,000 inputs.
