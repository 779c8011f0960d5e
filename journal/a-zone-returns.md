# A zone that returns is caught up

When a server returns, the planner starts its count of silence again for the others of its zone that went with it.
So a zone whose servers come back within `repair-after` of each other is not copied.

## The problem

One of three zones was dark for longer than `repair-after`, and its six servers returned 8 s apart. The other five counted as lost already, so the first was given 39 to 51 replicas where it had 12. Some 130 were copied, in a zone that holds 73.
Now none is, and no server has over 13.

## Choices

- **A longer wait for a third of the servers,** as for over a third, would only move the problem to a longer outage.
- **The count itself is restarted,** and no separate timer is kept, since the count is what passes to the next planner. Group 0's leader often changes just then, when its first member returns.
- **A server that keeps restarting must not put off its neighbour's repair.** So a return counts only if the server was silent for as long as the other, or for `repair-after`. After one restart of the count, neither holds for a server that is away for seconds.

The price is that a server which never returns is replaced up to `repair-after` later than the last of its neighbours came back.
