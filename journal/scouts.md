# Scouts cross empty branches

**Decision.** Once a scan or a `take` has found three branches in a row empty, its client sends [scouts](../src/client/scouts.h): ordinary scans for one row, to 32 routes for each empty branch so far, all at once.
The call does not wait for them. It skips what they have found empty when it gets there.
A `take` only tells its next home how far to skip. That home logs the skip as the visit's result, so every attempt still follows one chain of records.
In a story with 80 empty branches, a scan takes under 16 round trips and a `take` under 12 visits. Those do not grow much until there are thousands.
It needs feature level 9, and no new message. **The aim of a round trip or two was missed,** since the first few branches are still crossed one by one.

## The problem

A `delete-range`, a drained queue or holds that end leave empty branches, which are joined only in time. A scan took a hop for each, and a `take` a logged visit.

## The options

These were judged by argument.

| Option | |
|---|---|
| The top branch knows which branches are empty | Every first insert would have to tell group 0 before it was answered |
| A group passes all its own empty branches at once, as for `delete-range` | With hundreds of groups, few of them share one |
| A home sends the scan on to many homes | One call would become thousands at a server, past every window. A refusal from a far group would fail a scan that never needed it |
| A `take` begins at the first branch that has rows | An earlier attempt, or a retry under the same ID, could take a row from a branch before that, and one of the two rows would be lost |
| Scouts from the first empty branch | Each look at the head of a busy queue might cost dozens of calls |
| **Scouts after three, in proportion** | |

## What it costs

Scouts are calls, so the metrics count them as scans. A client scouts only the routes that it knows, and learns more as its call gets to them.
A `take` that skips is logged in an entry of its own. A `count` sends no scouts.
