# Choosing among absent keys: `insert-any`, claims apart, and prepared spans

**Decision.** The library sends an `insert-any` as one step for each key of its span, so every step still has one key.
If a cut divides the span, the parts are asked in the order of their keys, and each is told how many keys are still wanted.
A claim apart notes in its place the absent keys that it finds. One visit inserts them if it found them all, and otherwise the caller does, in one `atomic`.
`prepare --spans` sends up to 256 samples of the keys, and homes divide those as they would rows.
None of this has been measured for speed.

## The problem

A counter cannot limit holds, since nothing lowers it when one ends. With six keys for each buyer, a scan and an insert, 4,275 holds cost a tester 3,863 retries.
A claim said *sold out* for two tickets of standing room with 500 free, and `prepare` did nothing for an unsold event.

## Options

| For | Option | Judgement |
|---|---|---|
| `insert-any` | One step with a range | Routing, pins, fences, prefixes and resolutions all go by a step's one key, and each would need a second case |
| | The library scans, and retries | That is what the tester did |
| | A step for each key | Chosen. Only the evaluation knows of it. The cost is that each key counts toward the 1,000 steps and the 1 MiB, and that all are pinned |
| Claims apart | A claim for each key | Not all or none |
| | Always an `atomic` by the caller | Rivals would all choose the same keys |
| | Only when the keys lie in several visits | Chosen. If one of them has been taken, the search goes back to the first |
| Spans | A piece for each span | A hall's 4,096 rows would be 4,096 moves |
| | Samples | Chosen. A cut may fall inside a row, where claims are slower |

A salvage cannot tell which keys an `insert-any` chose if one of them is lost, so it names them all as doubtful.
`roamtree-check` knows claims apart. The simulator also sends those of one span as an `insert-any`, and has them judged as claims, which promise less. `tools/promises` judges both by its own books.

## A prepare that said no on a healthy cluster

One test's `prepare` exited with 1, three seconds after its cluster was made. That did not recur in 150 runs, though a few of those waited a whole second for one piece.
The passes that were to outlast such a moment did nothing if only one piece was stuck: its home remembered for two seconds that it had given up, and the passes followed each other at once. Two declined moves also used a try up within milliseconds.
Each pass now gets a fresh second, with a move every 100 ms, and there are five. `APreparedPieceIsTriedAfreshInEachPass` fails without that.

A trace of every move in 217 later runs, on a machine with a load of 60 to 200, shows the likely cause. The test's rows had just been loaded, so the balancer was still spreading them. In three runs it had just moved a piece out of the very group to which the prepare then offered it.
That group keeps its sealed branch until it has logged the end of its move, and until then refuses the offer. It has agreed first, since it does not know the keys when it is asked. Two such refusals used up the old try. All three pieces went at their second offer, and none stayed in any run.
No move was declined or given up. The failed run itself has no such trace, so this is not proved of it.
