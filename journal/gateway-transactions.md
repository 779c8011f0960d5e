# Transactions in the gateway

**Decision.** A command is written once, as calls and a way to render their results. Alone, its calls go to the cluster.
In `EXEC`, a script or a pipeline they run on a view of the keys, and one `atomic` commits the writes and expects what was looked at.
Transactions on the same keys wait in one lane of their gateway, and share a commit.
Two new steps, at feature level 6, keep a key's expiry time and expect one.
No speed has been measured: neither that of joined pipelines, nor that of the Unix socket.

## The problem

Rate limiters, locks and session stores need `INCR`, `EXPIRE`, `MULTI` and scripts. And a connection that carries unrelated requests ran one at a time: 117 holds a second, against 7,419 without order.

## The options

Only the chosen ones were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| A time to live that was read | A step that expects the expiry time | Comparing only values lets two `EXPIRE ... NX` both win |
| `KEEPTTL` | A put that keeps the expiry time | Writing back the time that is left lengthens it at each write, so a busy limiter's window would keep growing |
| Many workers on one key | One lane, whose waiting transactions share a commit | With plain retries, n workers make about n²/2 commits |
| Order in a pipeline | Join the waiting commands, which then happen at one instant | Overlapping them lets others see writes out of order |
| `MGET` at one instant | An `atomic` of gets, which is logged and needs the right to write | Reading twice misses a value that changes and changes back |

## What failed

A call first told whether it had one key or several by whether its one key was empty. `DEL "" k` then named a key that its view lacked.
