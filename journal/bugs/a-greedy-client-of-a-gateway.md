# One greedy client of a gateway got the others refused

**Status: fixed.** Jobs of several rows share a window, which narrows while reads take over a second (`gateway/row_budget.h`).

**How it showed.** Ten connections of one address repeated an `MGET` of 1,000 values of 16 kB, over a link of 100 Mbit/s from the servers. Another address read one small key.

| In 40 s | Large reads served | Refused | Small reads served | Refused |
|---|---|---|---|---|
| 0.8.0 | 2 | 631 | 28 | 75 |
| With the window | 28 | 0 | 55 | 0 |

**Cause.** The gateway shared its 8,192 rows fairly, but gave them all to one library client. That was ten seconds of the link, and the library refuses the head of a queue that spans three.

| Considered | Why not |
|---|---|
| A second library client for large jobs | A write that is given up keeps its order only within its own client |
| A smaller fixed budget | It would cap a far cluster at that many rows for each round trip |
| Narrowing the whole budget | Commands on one key always run, and in an overload they alone would keep it spent |

**What remains.** A small read still waits behind one large job, here for half a second on average. Thousands of connections that each read one large value are not held back. Nor is the first second of a flood that follows much quick bulk work.

**Test.** `RowBudget.OverANarrowLinkTheLibrarysQueueStaysShort`, in simulated time.
