# Cutting by load

**Overturned by [one-plan](../one-plan.md).** The cutting by load told here has been replaced, and the spreading of bulk loads has not.

## The problem

In `onsale`, 45% of the traffic falls on one event: 0.9 MB of rows, which the first version leaves on
one server. Twelve servers then carry little more than two would ([first-version.md](../measurements/first-version.md)).

The runs below were single runs on a 32-core machine that other jobs shared, with 12 servers, 100
clients and a 2 ms round trip. Trust their counters more than their latencies.

## What was chosen

Every 50 ms a server weighs its load. If it is over 60% busy, it lends the hottest slices of its
homes to groups on idler servers, several at once, by the ordinary move. A slice that has cooled for
two looks goes back to the branch on its left. The planner only supplies the names of idle groups.

**Busy says whether, work says how much.** The first idea was to compare servers by the share of time
that they are busy. But at 600,000 operations a second all twelve were about 70% busy, almost all of it
on packets, and at 1,500,000 they were little more: a paced loop just fits more into each packet. So
busy time is only the trigger, and servers are compared by the work of their homes, with a write
counted as three lookups.

**The target has a veto.** The planner's word on who is idle is up to a quarter of a second old, and
after an event opens every home has the same few names. So the question that begins a move states the
slice's traffic and the source's, and the target agrees only if it would still be better off than the
source is, counting what it has just promised to others.

**Heat is a sample of keys, not a counter on each leaf.** 256 keys a round, sorted, answer "which
range of at most one slice has the most work, up to this much" directly, and cost one addition for each
operation. A range must be hot in two rounds running. We thought that this would also leave appends alone, but
[it took a rule of its own](../tail.md).

## What went wrong

**Cuts fell inside the hottest rows.** A cut at a sampled key is most likely exactly where the traffic
is densest, and then scans cross it. Homes served 0.524 scan chunks for each operation against 0.4 scans,
and 13% of all operations were shipped on. With cuts only at leaves' fences that fell to 0.404 to 0.42.
A single leaf is divided only when its server has been saturated for a second ([carriers.md](carriers.md)), and the taker has [under half its work](../fair-rivals.md#does-a-cluster-stay-bad-after-an-overload).

**Servers never learned routes.** Corrections went straight to the caller, so a server that carried a
scan on with a stale route did so for ever: 1.15% of operations backed up, in steady state. A corrected
reply now goes back the way it came if any server's hint was wrong, and that fell below 0.02%.

**Starved servers passed their keys around.** With 520 processes on 32 cores, every server looked busy,
and there were 1,300 moves in eight seconds. A server that is busy with less than 20,000 lookups' worth
of work a second has some other trouble, and now keeps what it has.

## Bulk loads

A load of 200 million keys in 320 streams onto 120 servers left one server with 75.6 million, against a
mean of 5.0. All the streams begin in the one empty leaf, and a group handed on one of them for each
streak, with streaks that grew with the group. Measuring streaks by the mean group gave 12.9 million.
But with 50 million keys the first group still kept 24.3 million, because its moves queued behind the
very chunks that they were meant to send away. So a load is now handed on *before* it is stored, and a
group that is far ahead takes one chunk at a time. The same load then left 2.0 million on the fullest
server, against a mean of 1.25, before the planner had evened anything out.

## Commits

624257d built the lending. a68977c cut between leaves and sent corrections back along the path, and 62d2da5 spread
loads before they are stored. The figures were recorded in 49923ee.
