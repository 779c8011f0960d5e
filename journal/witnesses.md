# Confirming a read in the round trip that answers it

A home answers a read as it arrives, and only the encoded reply waits for a majority. No read is parked.
While packets are cheap, whoever ships the read asks a follower, its *witness*, at the same time, and keeps the reply until that has spoken.
While the topology has a gap, the home asks instead, in every turn and without waiting for earlier rounds. A relay that is a voter is its own witness.
A witness saves a quarter to two fifths of a lookup's median, and costs a light client a third more CPU.
Losing writes, mirrors' checks and replies that show holds go the same way. No clock is trusted.

## The problem

[Confirmed reads](bugs/L6-paused-home-reads-stale.md) were up to half of the wait that 63f39dd added. A read was copied into a queue, waited for the round under way and then for its own,
and crossed the follower's pause and the home's each time. An idle lookup took 0.6 ms, against 0.3 without confirmation.

## The options

`onsale` under the policy `route`, with eight servers on eight cores of a busy machine. Each row is one run of 4 s, so trust the medians and the counts. CPU is µs and packets are those sent, for one operation.
The first six rows are e565fc0 with one line of `choose_witnesses` changed.

| Clients, rate | Who asks | Lookup p50, ms | Servers: CPU, packets | Clients: CPU, packets |
|---|---|---|---|---|
| 7, 600,000 | The home, promptly | 2.55 | 7.7, 0.163 | 4.2, 0.085 |
| | The client, only of a follower that it sends a packet anyway | 1.99 | 7.4, 0.138 | 4.1, 0.080 |
| | **The client** | **1.96** | 7.9, 0.151 | 4.4, 0.086 |
| 40, 100,000, 2 ms away | The home, promptly | 6.30 | 47, 1.18 | 38, 0.82 |
| | The client, only of such a follower | 5.85 | 50, 1.20 | 41, 0.81 |
| | **The client** | **3.75** | 50, 1.41 | 51, 1.28 |
| 1, idle | The home (44c0591) | 0.69 | 946, 5.0 | 189, 1.0 |
| | **The client** | **0.45** | 898, 4.2 | 232, 1.8 |

A prompt round by the home does not come close, so both are kept. Asking only where a question rides for nothing gains a dense client as much, but a light or idle one almost nothing.
Where a light client's packets matter, the planner names relays and a gap. Twenty relays that each asked a follower of forty sets would double the links, and the homes' rounds use links that entries use already.
So the one rule is the gap.

Two designs were not built. The home could have the follower tell the client, in one and a half round trips, with the links of the one way and the packets of both.
And a client whose witnesses are silent could ask the home for a round. Refusing the reads, so that they are tried again, needs no third protocol, and costs that client 50 ms once.

## Beside unconfirmed reads

Twelve servers on the same busy machine, for 4 or 5 s. The second build has the new waits and the cheaper writes too.

| Lookup p50, ms | 72a7bf6, unconfirmed | a6bdab0 | Aim |
|---|---|---|---|
| Idle, three runs | 0.26, 0.30, 0.33 | 0.38, 0.40, 0.40 | 0.3 |
| 18 clients, 850,000, four million keys, one run | 2.0 | 1.6 | 2 |

The idle aim is missed by 0.1 ms. I did not trace that. The client sends and takes two packets, and waits for the later of two servers that were asleep.

## What the prototype lacked

It compared terms alone. Reading `Raft::admit` showed three more things that a follower's reply proves, and [the model](../tools/model/witnesses.h) finds a stale read without each:

- **The witness is the process that the home counts.** A machine that was replaced at its address may run on in the old term, while its successor votes.
- **The home has not been replaced either.** A follower that knows of a later process at the home's address ignores its appends, but stays in its term.
- **The voters are the home's,** and not those of the client's directory.

So the home names each voter with the digest that it must give. The model visits 1.3 million states, with two to five voters. It takes Raft's own changes of membership as given.

For a hold, the witness is also the second clock. The home shows only holds that outlast the latest time that it knows of, and names a deadline 100 ms later on each witness's steady clock.
A write may lose only to a hold that outlasts that deadline. A majority that is 100 ms away would miss every deadline, so its reads of holds wait first as before, and so does any call that is 50 ms old.

## Would a bug be caught?

| Planted bug | Seeds that broke a promise, at first | With a new fault | Stories that fail |
|---|---|---|---|
| `believe-any-witness` | 0 of 100 | 5 of 150 | 2 |
| `believe-earlier-witness` | 0 of 100 | 2 of 150 | 5 |
| `ignore-witness-clock` | 0 of 60 | Not run | 1 |

I had expected the existing pause to be enough. But a client soon leaves a home that is silent, and does not come back when it wakes. The new fault pauses a client together with the home.
The simulator excuses a late hold by whatever time a clock has lost, so only a story catches the third.

My first version drew a question's nonce when the question was first needed. A call that began later in that turn then shared a nonce which a [copy of the client](bugs/L12-cloned-client-gets-anothers-value.md) could have too. It is now drawn last.

## What it costs

A home that is deposed refuses the reads that it has answered and not released, where it used to pass them on. Their callers try again within 4 ms.
The groups of one server choose their followers separately, so their rounds share packets, but may use the links to both followers.
