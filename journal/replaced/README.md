# Replaced designs

[The journal](../README.md) has the decisions in force. These have given way to them, wholly or for the most part.

| Design | |
|---|---|
| [late-holds](late-holds.md) | Why a home believes its own clock that a hold has ended |
| [wrong-time](wrong-time.md) | Clocks that jump: ignoring them, containing them, and the way back |
| [fetch-or-ship](fetch-or-ship.md) | The policies, and the checks, patches and leases that mirrors replaced |
| [batching](batching.md) | How long a packet is left to fill |
| [relays-by-price](relays-by-price.md) | Whether to go through a relay, and which |
| [pacing](pacing.md) | How long to let work gather |
| [hot-ranges](hot-ranges.md) | Cutting by load, and spreading a bulk load |
| [growing-queues](growing-queues.md) | An overload as one window's queue that has grown for three seconds |
| [overload](overload.md) | Lanes, the lobby, and serving on at three times capacity |
| [relays](relays.md) | Packets on a fleet |
| [carriers](carriers.md) | Where a crowd's hot slices live, and what set the tail at the peak |
| [how-many-carriers](how-many-carriers.md) | Why adding servers to busy ones made it worse, and when to stop |
| [openings-before-relays](openings-before-relays.md) | The first trace of an opening, in the simulator |
| [tls-records](tls-records.md) | Why a quicker record layer of our own was removed |
| [policies-earlier](policies-earlier.md) | The six policies, before mirrors |
