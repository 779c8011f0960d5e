# Following the guides to purchases and the gateway

Somebody who wrote neither followed [several keys](../../docs/several-keys.md) and the three pages on [the gateway](../../docs/gateway.md), on six servers with 25 groups. **No write was lost and no answer was wrong.**
Each ran for 40 s on faa997bd and for 120 s on c0248ac5. A fault came every few seconds: a server killed or paused, all servers killed, or a gateway killed, stopped or paused.

| | What ran | What was checked | Faults |
|---|---|---|---|
| Purchases, from Python | 48 buyers, with 28,000 claims, 20,000 transfers and 2,600 carts. Claims were together or apart, with a counter, an order and an `insert-any` in any order. Many calls had timeouts of 3 to 200 ms, or were cancelled, and all were repeated under their IDs | The books; that the counter's sums are unique and have no gap; that a repeat gets the first answer; the accounts' total; that no hold or slot has two holders, and that a cart ends whole | 45 |
| The gateway | Two gateways, and redis-py with timeouts from 10 ms: pipelines, `INCR`, `RT.ONCE`, `EVAL`, `WATCH` and its lock. Beside it ran Redlock, redis-semaphore, rate-limiter-flexible, Keyv, connect-redis and PHP's locked sessions | A pipeline's order across groups, also once it is cut; unique counts; the accounts' total; one holder of each lock; reading what was stored | 56 |

With `--overlap all`, which promises no order, the check of pipelines failed 33 times in 12 s, as it should. The other checks had no such control.

About 45 inputs at or past a limit were tried by hand, and each got a clear answer. The one find was that `explain claim --apart` spoke of a run of keys.
The Node clients ran with resending turned off. No packets were dropped, and no disk failed.
