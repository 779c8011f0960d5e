# One list of gates before a home

**Decision.** All that can keep a call from running at its home is one ordered list, in `home/gates.h`: the ends of holds, the
majority, a mark, a move, and what the run itself meets (pins, cold nodes, a full log). Each gate answers two questions: whether it is
open to every call, and if not, whether it holds this one. The first can be asked once for a batch. `home/` keeps what a call passes,
and the leader's other jobs are in its subfolders. Behaviour did not change.

## The problem

A home had five wait queues for this, and their order was a rule of safety that only a chain of functions stated: `take`, `confirm`, `serve`,
`serve_cleared` and `run`, with a `release_…` for each. Every question was about one call. So there was no way to ask whether a whole
packet may run, and a trial that ran reads in batches had to copy the conditions.

## The options

| Option | Why, or why not |
|---|---|
| An enumeration, and one `switch` for each question (chosen) | The order and every rule fit on two screens, and the compiler names a gate that a question has left out |
| An interface with a class for each gate | Five classes of three lines, an indirect call for each question, and the order visible only where they are constructed |
| Libraries of their own for time, moves, atomic writes and streams, below `home` | They are not below it. Atomic writes log through the `Writer`, the balancer reads all homes, and a dozen files reach a group through its state machine, which owns the home. Breaking those cycles gains a call nothing, so they are subfolders of one library |

## The evidence

The simulator's hash covers every event's time and every packet's bytes. Seeds 1 to 200 (4,335 simulated seconds, 289 of 293 rare paths) gave
`cd67b38de1619041` before and after. The first attempt did not: it read the clock once more while a logged hold was near its end, and in the simulator each reading takes 30 ns.
Nor did the second, which handed back a deposed home's waiting calls in another order.
