# One signal

Every server and client measures [one signal](../src/flow/signal.h) of its own load, and states it in its packets a hundred times a second at most.
It holds the share of time that the loop works, the part of that which is packets, how long work waits and where, and what each kind of work costs.
One function turns it into the price of that process's time: (1 + delay in ms) / (1 - busy)².
[Batching](replaced/batching.md), [windows](window.md), [relays](replaced/relays-by-price.md), mirrors and moves are all steered from it.
The signal is faded65. It replaced the gauge, which held "busy" against a threshold for each decision.

## The problem

"Busy" told two lies. A paced loop spends whatever time it has on thinner packets, so [a server that carried nothing was as busy as one that did](replaced/how-many-carriers.md).
And on virtual machines most of a packet's cost is a tunnel in user space, so [a stalling machine showed 48% and a quick one 43%](replaced/carriers.md).

## The options, by argument

| For | Option | |
|---|---|---|
| Packets against work | Count packets, and assume a cost | It differs tenfold between machines |
| | **Time what is not the handling of messages** | Includes system calls and TLS, and works in the simulator |
| A machine short of cores | Read `/proc` | Misses stolen time, and is not in the simulator |
| | **How late timed wake-ups come** | The loop sleeps on timers all the time anyway |
| A queue in the tunnel | The kernel's round trip for each socket | Blurred by delayed acknowledgements |
| | **Echo a stamp, and take what two thirds of the round trips exceed** | A queue on this machine is on the way to everybody. The pauses that both ends chose are taken off, or a longer pace would raise the price and so the pace |
| A slow disk | Add it to the price | Longer gaps and narrower windows would not help it |
| | **State it apart** | |

## What went wrong

The first meter read the clock before and after every packet. In `Crowd.NorDoesOne...`, where each reading takes 100 µs, turns passed 100 ms and a leader
was deposed, for 7 of 200 seeds. Now the reading that a packet needed anyway begins its stretch, and one gap in eight between packets is timed. One of those 200 seeds
still failed when the signal was added; none of the 16 that are run does.

## What is left

The [detector of slow servers](slow-servers.md) gives the signal its figures for the disk and for a distant network, but still takes its own samples for handing groups over.
It tells a starved process from an overworked one by processor time, which the signal does not hold.
