# D40: a hot key queues if its `SET`s alternate with `DEL`s that wait for the budget of rows

**Status: fixed.** [Rounds on a hot key](../rounds-on-a-hot-key.md) has the fix. What follows tells of the code before it.

**Found by** a tester of the gateway, with no fault. 450 clients used one key: a third sent `GET`, a third `SET`, and a third a pipeline that ended in a `DEL`. Another 16 used up the budget of rows.

| Round trip | Now | Before that fix |
|---|---|---|
| 10 ms | A `GET` takes 0.04 s | Not run |
| 40 ms | A `GET` takes about 2 s, at a fifth of the throughput | 0.13 s |
| 70 ms | A fifth of the `GET`s time out and are refused, and about 100 writes get `UNKNOWN` | 2.3 s, but no `GET` or `SET` fails |

Nothing timed out without the `SET`s, or without the 16. Nothing was lost.

**Cause.** This is from reading the code. Only a `DEL` is spared the wait for another `DEL` that has taken its place. A `SET` waits for every earlier one, however new, since it might erase the sale. Later `DEL`s wait for that `SET` once it runs or is 0.1 s old. So the two alternate in small batches.

**Test.** `HotKeyTest.SetsDoNotAlternateWithDelsThatWaitForTheBudget` fails without the fix.
