# The journal

One file for each decision: the problem and how it showed, what was tried, what was chosen, and the
wrong guesses. Figures here are working measurements; those to quote are in [docs/](../docs/performance.md).
Each file tells of the code as it was then, under [the names that it had then](layout.md#old-and-new-names), and names its commits. An option without figures was judged by argument alone.

Read [the architecture](../docs/architecture.md) first. [Some words](#words) recur throughout.

| Folder | Holds |
|---|---|
| This one | The decisions in force |
| [replaced](replaced/README.md) | Designs that others have replaced, and why |
| [measurements](measurements/README.md) | Figures, reviews, and checks of the promises |
| [bugs](bugs/README.md) | One file for each bug: its cause, its fix and what that cost |

## The twenty that matter most

| Decision | |
|---|---|
| [tree-and-branches](tree-and-branches.md) | Two tiers, addressing by key, and why a move carries rows |
| [mirrors](mirrors.md) | Mirroring hot ranges in clients and relays, and choosing by cost |
| [retries](retries.md) | Request IDs, and "refused" against "unknown" |
| [abandoned-writes](abandoned-writes.md) | Cancelling a write that was given up, so that it cannot undo a later one |
| [atomic-writes](atomic-writes.md) | Several keys at one instant: the deciding home coordinates, and no abort is logged |
| [measured-time](measured-time.md) | A group's time advances only by what most members measured. This replaces late-holds and wrong-time |
| [marks](marks.md) | One instant of the whole index, with no clock and no pause |
| [consensus](consensus.md) | Raft, leases and membership |
| [old-disks](old-disks.md) | Why every restart asks both other members |
| [lost-majority](lost-majority.md) | Reviving a group from its last copy |
| [shared-log](shared-log.md) | One log a server |
| [page-files](page-files.md) | A plain file of checksummed pages, written in sequence |
| [ladder-with-page-files](ladder-with-page-files.md) | What is left of the store's cost, and failed calls in an upgrade with kills |
| [node-store](node-store.md) | LMDB, which page files replace from feature level 10, and surviving a damaged file |
| [feature-levels](feature-levels.md) | Upgrading one server at a time, when replicas must change what they apply |
| [flat-calls](flat-calls.md) | Calls on one key travel in sections, and become objects only where they must |
| [topology](topology.md) | The planner chooses a few relays for all traffic. This replaces relays-by-price |
| [one-plan](one-plan.md) | One objective for cuts, joins and moves, and paying for a move before it is made |
| [window](window.md) | What a caller may have out, and when the excess is refused |
| [few-waits](few-waits.md) | A fixed turn and one gap, and why writes starved. This replaces batching |
| [witnesses](witnesses.md) | Confirming a read in the round trip that answers it |
| [simulator](simulator.md) | Whole clusters from a seed |

## The other decisions in force

| The index | |
|---|---|
| [node-format](node-format.md) | What a node looks like, and how full leaves get |
| [retry-bounds](retry-bounds.md) | Bounding the results that a group keeps, and whom to refuse |
| [copied-clients](copied-clients.md) | Clients that are forked, or cloned with their machine |
| [travelling-operations](travelling-operations.md) | `claim`, `take` and `delete-range` as chains of ordinary writes |
| [contended-purchases](contended-purchases.md) | Writes across groups wait in the order of their keys, and share their turns at a hot one |
| [shared-prepares](shared-prepares.md) | The parts of many writes go as one, and a claim passes full leaves at once |
| [absent-keys](absent-keys.md) | `insert-any`, claims apart, and preparing keys that do not exist |
| [several-keys-interfaces](several-keys-interfaces.md) | The new operations in the command, C and Python, and what each costs there |
| [stream-of-changes](stream-of-changes.md) | Readers poll a stream that every replica derives |
| [backups-of-one-instant](backups-of-one-instant.md) | A backup is sorted patches; the folder, and the standby |
| [restore-jobs](restore-jobs.md) | Every restore is a recorded, fenced job |
| [gateway](gateway.md) | The Redis protocol: order in a pipeline, "unknown", and cursors |
| [rounds-on-a-hot-key](rounds-on-a-hot-key.md) | Which of a gateway's writes to one key keep their order, so that it has no queue |
| [gateway-transactions](gateway-transactions.md) | `MULTI`, `WATCH` and scripts as optimistic commits |
| [pipelines-as-batches](pipelines-as-batches.md) | A pipeline's commands as the steps of one `atomic` |
| [lua-scripts](lua-scripts.md) | A new, bounded interpreter for each run |
| [scan-cursors](scan-cursors.md) | Why a cursor is a random number that one gateway remembers |
| [expiry](expiry.md) | Holds that end: who erases them, by which clock, and how fast |
| [sweeping](sweeping.md) | Clearing a backlog of ended holds in spare time |
| [anchors-during-an-upgrade](anchors-during-an-upgrade.md) | Groups carry their anchors in an entry that 0.4.0 stores unread |
| [holds-gain-every-doubt](holds-gain-every-doubt.md) | No move or reboot costs a hold any time, and no stray vote dates it |
| [fair-rivals](fair-rivals.md) | How our placement had weakened the other policies, why some aims are out of reach, and what outlasts an overload |
| [security](security.md) | TLS, roles, and clients that pose as others |
| [limits-of-the-security-model](limits-of-the-security-model.md) | Which of the admitted limits of security are bugs |
| [costly-requests](costly-requests.md) | Keeping what a request costs in proportion to its size: memory, answers, time and descriptors |
| [a-standby-keeps-the-good-copy](a-standby-keeps-the-good-copy.md) | A standby keeps the good copy |
| [installing-the-client](installing-the-client.md) | Installing the client alone |
| [roles-for-a-prefix](roles-for-a-prefix.md) | Roles for a prefix |

| Replication and storage | |
|---|---|
| [twins](twins.md) | Why a machine that was replaced at its address cannot vote if it wakes |
| [demotion](demotion.md) | Why a dead member loses its vote within seconds, and what that costs |
| [model-check](model-check.md) | Every schedule of a small recovery, and the holes that it showed |
| [damage](damage.md) | Keeping damaged replicas, salvaging them, and scrubbing |
| [file-names](file-names.md) | Why every store and log record says whose it is |
| [checkpoints](checkpoints.md) | Paging, snapshots, and staying out of the log's way |
| [long-copies](long-copies.md) | Snapshots of any size, under writes, over a slow link |
| [crash-test](crash-test.md) | Cutting the power under the real log and node store |
| [memory](memory.md) | One figure, and what it covers |
| [founding](founding.md) | Creating a cluster, and its directory |
| [placement](placement.md) | Where replicas and data go; repair |
| [five-replicas](five-replicas.md) | Recovery's rules for any number of voters, and what else assumed three |
| [retiring-groups](retiring-groups.md) | How a cluster that shrinks sheds its groups |
| [few-replica-sets](few-replica-sets.md) | Placing five, and bringing scattered sets back together |
| [data-goes-where-there-is-room](data-goes-where-there-is-room.md) | Tight disks give replicas away |
| [a-zone-returns](a-zone-returns.md) | A server's return restarts the wait for its neighbours |
| [giving-disk-back](giving-disk-back.md) | Holes over LMDB's free pages |
| [status-page](status-page.md) | Seeing the cluster, at no cost while nobody looks |
| [outages](outages.md) | Saying which keys are not served, since when and why |
| [stalled-members](stalled-members.md) | Replacing a server that answers and stores nothing |
| [cut-links](cut-links.md) | Moves and repairs that go round a cut link |
| [oldest-program](oldest-program.md) | Refusing old programs, and not old data |
| [deploying](deploying.md) | What `PING` and a probe may say, where the commit comes from, and what was not tested |
| [running](running.md) | Settings, a clean stop, and the way around a home |

| Speed | |
|---|---|
| [gathered-leaders](gathered-leaders.md) | One leader for each set of members, on the machine that loses least time |
| [slow-relays](slow-relays.md) | Clients leave a slow relay within two seconds |
| [flat-client](flat-client.md) | A call is a slot at its client, and becomes an object in place |
| [cold-starts](cold-starts.md) | A few old calls are no overload, and what the fleet's failed calls had in common |
| [fair-windows](fair-windows.md) | Clients share a congested home by their queues, and one slow range refuses nothing early |
| [sampled-policy](sampled-policy.md) | Only a sample of reads is put to the policy while no mirror pays |
| [flat-waiting](flat-waiting.md) | Calls wait flat, and an overload is judged by how long they have waited |
| [sending-thread](sending-thread.md) | A second thread wrote a busy server's packets, until flat calls made it needless |
| [cost-of-a-turn](cost-of-a-turn.md) | The waits of a relayed call, links that take turns, and spinning |
| [cost-of-links](cost-of-links.md) | The cipher, copies and cache misses in a relay's loop |
| [takeovers](takeovers.md) | Followers replace a silent leader within its lease |
| [cold-clients](cold-clients.md) | Routes in linear time, which did not mend the cold start |
| [moves-on-noise](moves-on-noise.md) | Only load that lasts, and does not shrink, moves a range |
| [rare-moves](rare-moves.md) | Keys are dealt out only once, and near capacity only a server that is much fuller than most gives any away |
| [starved-leaders](starved-leaders.md) | Leaders leave a machine whose host takes 30% of its time |
| [every-server-relays](every-server-relays.md) | In a small cluster all servers relay and lead, and under load the gap grows before the relays do |
| [waiting-in-the-price](waiting-in-the-price.md) | Fixed prices for mirrors, and checks that overlap |
| [unlogged-losers](unlogged-losers.md) | A losing write needs no log entry |
| [late-seconds](late-seconds.md) | What stalled loops and commits, and what a write still costs |
| [cold-keys](cold-keys.md) | What a leaf costs that is not in the cache |
| [store-layouts](store-layouts.md) | A plain file against differences, in a prototype |
| [id-generations](id-generations.md) | Callers' request IDs in generations, and moves of ranges that have many |
| [cost-of-a-read](cost-of-a-read.md) | Descents in turn, and what did not pay |
| [passing-an-operation-on](passing-an-operation-on.md) | A relay's cost, and why the wire stays Protocol Buffers |
| [cost-of-a-call](cost-of-a-call.md) | Fewer wake-ups and instructions in a client |
| [event-loop](event-loop.md) | epoll against Asio and io_uring |
| [signal](signal.md) | The one measure of load, and the price of a process's time |
| [openings](openings.md) | Where the time of an opening goes, and what shortens it |
| [shared-leads](shared-leads.md) | A gathered leader that stays full gives half of its groups to an idle member |
| [moving-heat](moving-heat.md) | An appended tail is told from a hot range, even behind a long backlog |
| [a-lost-zone](a-lost-zone.md) | Where a lost zone's leaders and relays go, and how soon |
| [cold-start](cold-start.md) | Where a cold start's time goes, relays that went on leading, and a crowd that was not counted |
| [full-relays](full-relays.md) | A client leaves a full relay by itself, and never follows a move to a silent one |
| [busy-clients-go-direct](busy-clients-go-direct.md) | A client that fills its own packets goes past the relays |
| [whole-queues](whole-queues.md) | A boundary inside a queue costs every `take` a visit, and the plan now counts that |
| [small-clusters-spread](small-clusters-spread.md) | What limits six servers: leaders are gathered only where that saves many links |
| [three-blind-spots](three-blind-spots.md) | Demand that was cut off, loads that were priced as writes, and routes that were learnt at every timeout |
| [tail](tail.md) | Why keys that are being appended are left where they are |
| [shared-reads](shared-reads.md) | The hottest row, which no move can divide |
| [stalls](stalls.md) | What spoiled single seconds: uneven shares, stalled relays and fresh pages |
| [cold-servers](cold-servers.md) | Wake-ups and packets where there are no hot keys |
| [slow-servers](slow-servers.md) | Taking groups from a slow disk, machine or network |
| [one-machine](one-machine.md) | Where a write's time goes |
| [hot-path](hot-path.md) | The CPU that an operation costs |
| [cost-of-an-operation](cost-of-an-operation.md) | Every microsecond, kernel included, and why the encoding stayed |
| [cheap-writes](cheap-writes.md) | Changing a leaf in place, one log entry for a turn's writes, and where a write's time goes |
| [bindings](bindings.md) | A C interface with a completion queue, and Python on it: ctypes, cffi or an extension module |
| [thousand-servers](thousand-servers.md) | What grows with the cluster |
| [gates](gates.md) | One ordered list of all that a call may wait for at its home |
| [flat-home](flat-home.md) | A home runs a packet's calls as one batch, and what each step gained |
| [flat-moves](flat-moves.md) | Calls wait flat for a move, and are forwarded flat after it |
| [applying-a-batch](applying-a-batch.md) | A replica looks up a batch's writes once, a take erases in place, and why request IDs still make slices small |
| [scouts](scouts.md) | A scan or a take that meets empty branches has those ahead looked at all at once |
| [sampled-trace](sampled-trace.md) | A sample of calls is traced through client, relay and home, and no clocks need agree |
| [waking-reads](waking-reads.md) | Reads sleep until their leaf has been erased or loaded |
| [bulk-yields](bulk-yields.md) | A load or a dump yields to others' short calls |

| Testing and the code | |
|---|---|
| [checker](checker.md) | Checking histories |
| [checking-batches](checking-batches.md) | Checking histories over several keys |
| [model-of-batches](model-of-batches.md) | Every schedule of a small batch across groups |
| [simulating-batches](simulating-batches.md) | The new operations under every fault, and what the seeds found |
| [purchase-workloads](purchase-workloads.md) | Workloads that audit their own books |
| [measuring-builds](measuring-builds.md) | One script that compares builds, and tests that count packets |
| [ci](ci.md) | Where the time of the full tests goes |
| [layout](layout.md) | The folders and their names, and a table from the old names to the new |
| [simulated-costs](simulated-costs.md) | Giving the simulator cores and prices, running it at a scale, and what it predicts |
| [drop-and-random](drop-and-random.md) | Workloads that nobody tuned for, and a search for the capacity that noise cannot end |
| [stale-reads](stale-reads.md) | Racing reads against writes, so that a shared answer that is stale gets caught |
| [small-bounds](small-bounds.md) | Shrinking every bound, and what lay beyond them |
| [fault-tests](fault-tests.md) | Breaking real processes; the fuzzers |

## Words

| | |
|---|---|
| `onsale`, `browse`, `uniform` | The benchmark's [workloads](../docs/benchmarking.md#workloads). The first is the main job |
| The fleet, the peak | [100 virtual machines](measurements/figures-of-0.2.0-on-a-fleet.md#the-fleet), and 1.5M operations a second of `onsale` on them |
| The limit, capacity | A p99 of 10 ms on one machine, or 50 with a round trip of 2 ms; and [the highest rate within it](../docs/benchmarking.md#capacity) |
| The first version | The tag `first-version`, which [later ones are measured against](measurements/first-version.md) |
| Turn, pace | One round of a process's event loop, and [the time between two](replaced/pacing.md) |
| Directory, planner | The list of servers and groups; and the leader of group 0, which [edits it](placement.md) |
| Route, epoch | Which group owns a range of keys; of two routes, the one with the higher epoch is right |
| Slice, seal, adoption | The part of a branch that [moves](../src/home/move/mover.h); its source's log entry that stops serving it, and its target's that begins to |
| Hold | A row with [a time to live](expiry.md) |
| Mirror, feed, check | [A holder's copy of a range](mirrors.md), its home's list of changes, and the question that joins them |
| Patch, lease | Two earlier ways to [keep a copy of a leaf current](replaced/fetch-or-ship.md) |
| Lane, lobby | Where calls wait: [at the client](replaced/overload.md) for a busy group, and at a server for an election |
| Crowd, relay, carrier | So many callers that a home is short of packets; a server that [gathers theirs](replaced/relays.md), and one that [holds their hot slices](replaced/carriers.md) |
| Seed, story | One random run of [the simulator](simulator.md), and a test that scripts an exact schedule in it |
