# The journal

One file for each decision: the problem and how it showed, what was tried, what was chosen, and the
wrong guesses. Figures here are working measurements; those to quote are in [docs/](../docs/performance.md).
Each file tells of the code as it was then, under [the names that it had then](layout.md#old-and-new-names), and names its commits. An option without figures was judged by argument alone.

Read [the architecture](../docs/architecture.md) first. Then [tree-and-branches](tree-and-branches.md),
[mirrors](mirrors.md), [old-disks](old-disks.md) and [one-plan](one-plan.md) are the decisions that shaped the most.
[Some words](#words) recur throughout.

| The index | |
|---|---|
| [tree-and-branches](tree-and-branches.md) | Two tiers, addressing by key, and why a move carries rows |
| [node-format](node-format.md) | What a node looks like, and how full leaves get |
| [retries](retries.md) | Request IDs, and "refused" against "unknown" |
| [retry-bounds](retry-bounds.md) | Bounding the results that a group keeps, and whom to refuse |
| [copied-clients](copied-clients.md) | Clients that are forked, or cloned with their machine |
| [gateway](gateway.md) | The Redis protocol: order in a pipeline, "unknown", and cursors |
| [scan-cursors](scan-cursors.md) | Why a cursor is a random number that one gateway remembers |
| [expiry](expiry.md) | Holds that end: who erases them, by which clock, and how fast |
| [sweeping](sweeping.md) | Clearing a backlog of ended holds in spare time |
| [late-holds](late-holds.md) | Why a home believes its own clock that a hold has ended |
| [wrong-time](wrong-time.md) | Clocks that jump: ignoring them, containing them, and the way back |
| [mirrors](mirrors.md) | Mirroring hot ranges in clients and relays, and choosing by cost |
| [fetch-or-ship](fetch-or-ship.md) | The policies, and the checks, patches and leases that mirrors replaced |
| [fair-rivals](fair-rivals.md) | How our placement had weakened the other policies, why some aims are out of reach, and what outlasts an overload |
| [security](security.md) | TLS, roles, and clients that pose as others |
| [costly-requests](costly-requests.md) | Keeping what a request costs in proportion to its size: memory, answers, time and descriptors |

| Replication and storage | |
|---|---|
| [consensus](consensus.md) | Raft, leases and membership |
| [old-disks](old-disks.md) | Why every restart asks both other members |
| [twins](twins.md) | Why a machine that was replaced at its address cannot vote if it wakes |
| [demotion](demotion.md) | Why a dead member loses its vote within seconds, and what that costs |
| [model-check](model-check.md) | Every schedule of a small recovery, and the holes that it showed |
| [shared-log](shared-log.md) | One log a server |
| [node-store](node-store.md) | LMDB, and surviving a damaged file |
| [damage](damage.md) | Keeping damaged replicas, salvaging them, and scrubbing |
| [file-names](file-names.md) | Why every store and log record says whose it is |
| [checkpoints](checkpoints.md) | Paging, snapshots, and staying out of the log's way |
| [long-copies](long-copies.md) | Snapshots of any size, under writes, over a slow link |
| [crash-test](crash-test.md) | Cutting the power under the real log and node store |
| [memory](memory.md) | One figure, and what it covers |
| [founding](founding.md) | Creating a cluster, and its directory |
| [placement](placement.md) | Where replicas and data go; repair |
| [status-page](status-page.md) | Seeing the cluster, at no cost while nobody looks |
| [outages](outages.md) | Saying which keys are not served, since when and why |
| [stalled-members](stalled-members.md) | Replacing a server that answers and stores nothing |
| [cut-links](cut-links.md) | Moves and repairs that go round a cut link |
| [lost-majority](lost-majority.md) | Reviving a group from its last copy |
| [feature-levels](feature-levels.md) | Upgrading one server at a time, when replicas must change what they apply |
| [deploying](deploying.md) | What `PING` and a probe may say, where the commit comes from, and what was not tested |
| [running](running.md) | Settings, a clean stop, and the way around a home |

| Speed | |
|---|---|
| [first-version](first-version.md) | The baseline |
| [event-loop](event-loop.md) | epoll against Asio and io_uring |
| [new-control-on-fleets](new-control-on-fleets.md) | What real machines made of the signal, mirrors and relays, and why openings got worse |
| [signal](signal.md) | The one measure of load, and the price of a process's time |
| [batching](batching.md) | How long a packet is left to fill |
| [window](window.md) | What a caller may have out, and when the excess is refused |
| [relays-by-price](relays-by-price.md) | Whether to go through a relay, and which |
| [openings](openings.md) | Where the time of an opening goes, and what shortens it |
| [pacing](pacing.md) | How long to let work gather |
| [one-plan](one-plan.md) | One objective for cuts, joins and moves, and paying for a move before it is made |
| [hot-ranges](hot-ranges.md) | Cutting by load, and spreading a bulk load |
| [tail](tail.md) | Why keys that are being appended are left where they are |
| [overload](overload.md) | Lanes, the lobby, and serving on at three times capacity |
| [relays](relays.md) | Packets on a fleet |
| [carriers](carriers.md) | Where a crowd's hot slices live, and what set the tail at the peak |
| [how-many-carriers](how-many-carriers.md) | Why adding servers to busy ones made it worse, and when to stop |
| [shared-reads](shared-reads.md) | The hottest row, which no move can divide |
| [stalls](stalls.md) | What spoiled single seconds: uneven shares, stalled relays and fresh pages |
| [growth](growth.md) | Uniform traffic on a large cluster, direct and through relays |
| [cold-servers](cold-servers.md) | Wake-ups and packets where there are no hot keys |
| [slow-servers](slow-servers.md) | Taking groups from a slow disk, machine or network |
| [one-machine](one-machine.md) | Where a write's time goes |
| [fleet-earlier](fleet-earlier.md) | Runs on the fleet that later ones replaced |
| [one-machine-earlier](one-machine-earlier.md) | Runs that later ones replaced |
| [hot-path](hot-path.md) | The CPU that an operation costs |
| [cost-of-an-operation](cost-of-an-operation.md) | Every microsecond, kernel included, and why the encoding stayed |
| [cheap-writes](cheap-writes.md) | Changing a leaf in place, one log entry for a turn's writes, and where a write's time goes |
| [tls-records](tls-records.md) | Why a quicker record layer of our own was removed |
| [bindings](bindings.md) | A C interface with a completion queue, and Python on it: ctypes, cffi or an extension module |
| [peers](peers.md) | etcd and Redis, side by side |
| [thousand-servers](thousand-servers.md) | What grows with the cluster |

| Evidence | |
|---|---|
| [checker](checker.md) | Checking histories |
| [layout](layout.md) | The folders and their names, and a table from the old names to the new |
| [simulator](simulator.md) | Whole clusters from a seed |
| [simulated-costs](simulated-costs.md) | Giving the simulator cores and prices, running it at a scale, and what it predicts |
| [drop-and-random](drop-and-random.md) | Workloads that nobody tuned for, and a search for the capacity that noise cannot end |
| [stale-reads](stale-reads.md) | Racing reads against writes, so that a shared answer that is stale gets caught |
| [small-bounds](small-bounds.md) | Shrinking every bound, and what lay beyond them |
| [fault-tests](fault-tests.md) | Breaking real processes; the fuzzers |
| [rare-seeds](rare-seeds.md) | The failures that took 50,000 seeds to find, and a stricter simulated operator |
| [outside-check](outside-check.md) | The promises, checked from the documents alone |
| [outside-check-2](outside-check-2.md) | The same after feature levels, demotion and salvage; and a review of the fault tests that changed |
| [outside-check-3](outside-check-3.md) | The fault tests that changed with mirrors, windows and the plan; and a choice that flapped |
| [mirror-review](mirror-review.md) | A hostile review of mirrors, batches of writes and changes in place |
| [write-path-review](write-path-review.md) | An attempt to break batches, hints and changes in place; and the held messages that never arrived |
| [bugs-found](bugs-found.md) | What all of those found |

## Words

| | |
|---|---|
| `onsale`, `browse`, `uniform` | The benchmark's [workloads](../docs/benchmarking.md#workloads). The first is the main job |
| The fleet, the peak | [100 virtual machines](../docs/performance.md#the-fleet), and 1.5M operations a second of `onsale` on them |
| The limit, capacity | A p99 of 10 ms on one machine, or 50 with a round trip of 2 ms; and [the highest rate within it](../docs/benchmarking.md#capacity) |
| The first version | The tag `first-version`, which [later ones are measured against](first-version.md) |
| Turn, pace | One round of a process's event loop, and [the time between two](pacing.md) |
| Directory, planner | The list of servers and groups; and the leader of group 0, which [edits it](placement.md) |
| Route, epoch | Which group owns a range of keys; of two routes, the one with the higher epoch is right |
| Slice, seal, adoption | The part of a branch that [moves](../src/home/move/mover.h); its source's log entry that stops serving it, and its target's that begins to |
| Hold | A row with [a time to live](expiry.md) |
| Mirror, feed, check | [A holder's copy of a range](mirrors.md), its home's list of changes, and the question that joins them |
| Patch, lease | Two earlier ways to [keep a copy of a leaf current](fetch-or-ship.md) |
| Lane, lobby | Where calls wait: [at the client](overload.md) for a busy group, and at a server for an election |
| Crowd, relay, carrier | So many callers that a home is short of packets; a server that [gathers theirs](relays.md), and one that [holds their hot slices](carriers.md) |
| Seed, story | One random run of [the simulator](simulator.md), and a test that scripts an exact schedule in it |
