# A busy queue is never cut

The plan counts a `take` as crossing every boundary in its range, at twice its own work.
So no cut inside a busy queue pays, and the branches that a queue has emptied are soon joined.
A surge deals out no slice whose cut would add more visits than the slice has.
Each queue begins a piece of its own, so several that share leaves can still go to different homes.
One queue is still bound by one home.

## The problem

Every `take` begins at the low end of its range, and logs a visit in each branch that it passes. The plan saw a busy tail and a busy head, and gave one of them away.
Once the rows before the cut were gone, every `take` made two visits. That added load, which brought more cuts.

## Measured

Four servers, whose loops were slowed to half their speed, and four clients that each insert at the tail and take from the head in turn. Single runs of 4 s, before queues began pieces of their own. The p99 is one client's.

| Offered | Before: served, p99, visits for a `take` | After |
|---|---|---|
| 45,000 | All, 33 ms, 1.0 | All, 9 ms, 1.0 |
| 65,000 | 49,000, 3.5 s, 4.0; some outcomes *unknown* | All, 42 ms, 1.0 |

In the stories `BusyQueues.*`, one queue made 6 and 11 visits for a `take` before, and four queues 1.8 and 2.8. They make under 1.01 and 1.1.

## The options

| Option | |
|---|---|
| Never cut inside the range of any sampled `take` | One rare `take` over a wide range would stop all spreading there. Not built |
| Count it as a scan, which crosses only the leaves that it reads | The cut that matters is one that the head has yet to reach. Not built |
| Count it across its whole range, once | Cutting off the head and a few inserts would still seem to gain. Not built |
| **Twice** | A queue has as many inserts as takes, so no part of it is then worth a cut. Where other calls in the range far outweigh the takes, it is still cut |

The first form failed the story of four queues, with 1.7 visits. One queue's tail and the next one's head share a leaf, so every boundary between leaves was inside some queue.

Passing an empty branch without logging a visit was not built. A retry must follow the same chain of records as its first attempt.
