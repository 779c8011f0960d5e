# The workloads of purchases audit their own books

**Decision.** `checkout` and `payments` have an index of their own, in which every 16th seat is loaded. A sold seat and its order hold the same ticket.
Each client checks its answers against what it has claimed and paid for. After the run the whole index is read: seats and orders must match,
and orders and counters must have changed by what the clients were told. They record no history.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Which index | Its own | The usual one is half full, and has seats that must stay free, which a claim over a row would take |
| How to find a torn batch | The books | A history needs every call on every key that a batch touches, which at these rates is all of them |
| How to match seats with orders | A map of the orders | A sum of hashes needs no memory, but cannot name the order |
| A claim's length | 250 ms | One that depends on the rate would make runs at different rates different workloads. By estimate, 40% of claims still win at 2M calls a second; that was not measured |
| Orders that a client keeps | Eight | With no bound their number is a random walk, and the hottest rows sell out |

## What it cannot see

A claim that says no though there was room, and a count that is wrong but between the aisles and the seats. The simulator's histories cover those.

## Trials

Five faults that are planted in a map are each caught (`tools/traffic/purchases_test.cc`). On six real servers, with one killed or paused every two seconds or so, for 40 s:

| Workload | Rate | Moves | Result |
|---|---|---|---|
| `checkout` on 1,024 rows | 10,000 | at least 26 | 60,512 claims, no error, and the books balanced |
| `payments --counter --request-ids` | 2,000 | at least 189 | 72,656 orders, no error, and the books balanced |
