# The tree and its branches

## The problem

One ordered index has to lie across hundreds of groups, be cut and moved under traffic, and be found
by 400 clients that each have 64 MiB. At two billion keys there are about 14 million leaves and 70,000
nodes just above them, which is 280 MB: no client can hold the inner nodes of a tree that is spread
node by node.

## What was chosen

**Two tiers.** The top branch, in group 0, maps key intervals to groups. Below it each branch is a
whole B-link tree in one group. A client needs only the top branch to reach any key in one hop, and a
split or merge never involves two groups. Both tiers are the same code: the top branch's leaves hold
rows like any others, whose values are routes.

**Between processes, nodes are addressed by key and level, never by ID.** The first plan was to do
that only between branches. Doing it everywhere removed a class of cases: there is no "that node was
merged away", no following of right links over the network, and no reason for the root to keep one
ID. A home always descends from the root of the branch that holds the key, which costs 0.39 µs for a
hot lookup, and returns whichever node is there now. An inner copy is then purely a hint: it tells a
caller which of its operations can share one fetch.

**A copy of a top leaf is unpacked into a map of routes** (`routing/routes.h`), in which the highest
epoch wins for each key. The first plan was to patch the cached node with each correction. That fails
in two ways: a fetched copy that is older than the patches undoes them, and a client holding the top
leaf from the cluster's first second would grow it without bound. With the map, copies and corrections
may arrive in any order. The top branch's own state machine uses the same merge, so a late update
cannot revive a branch that was joined away.

**A move carries rows, not nodes.** The target packs them into nodes of its own, with its own IDs and
versions, and joins the result to any neighbours that it holds. So a version cannot repeat across a
move, without any counter having to travel, and a move repacks half-empty leaves. It costs the target
one `put_sorted`, at 15 million rows a second.

**A cut happens only as part of a move,** and adjacent branches in one group are always joined. A
group's list of branches is therefore exactly its list of owned intervals, and nothing has to decide
when to tidy it.

**A bulk load hands on its tail instead of its data.** Letting a branch grow and then moving half of
it would write most rows two or more times. Instead, after a streak of loading, a home moves the gap
that the load is filling to a lighter group, and the load follows it ([hot-ranges.md](replaced/hot-ranges.md)).
Streaks grow with the groups, from 1 MiB to 16 MiB, to keep the top branch small. What unevenness is
left, the planner evens out with ordinary moves.

**The node size is logged.** It was first a plain setting. But two replicas with different settings
would split differently, hold the same rows, and give one (ID, version) pair to different contents,
so that after a fail-over a version check could wrongly say "unchanged". The first home of a group now
logs a charter, and all replicas follow that.

## Not built, and why

- *A limit on a branch's size.* With branches of at most one slice, moves would be simpler, but two
  billion keys would need over 200,000 routes, and 400 cold clients would pull gigabytes of top
  branch. This is arithmetic, not a measurement.
- *Row counts in inner nodes.* Every insert would rewrite its whole path. Inner nodes count pages,
  which change only at a split or merge, and each group keeps one total of rows.

## Commits

The tree is 2347984, the walk 8d53f74, and homes and moves 0fbeadf. The two figures for time are from
[node-format](node-format.md). No other design was built, and so none was measured.
