# What was asked of 0.7.0, and what was reached

On the fleet, 6M within 50 ms and twice 72a7bf6 were asked; [neither was shown](../../docs/performance.md). The full tests take 26 minutes, against 20.
[Watches and backups](../bugs/watchers-catch-up.md), [purchases](../atomic-writes.md), [starts](../bugs/fingerprints-outgrow-memory.md), [500 servers](../thousand-servers.md) and [the seeds](seeds-of-0.7.0.md) have their figures in their own entries.
The gateway's counters, transactions and socket (f98cad88) and its Lua scripts (1d5ec5f4) were built, but were left out since they had not been through the full tests.

## One machine

"Earlier" figures were not measured again.

| Row | Asked | Reached | Designs built and measured | Bottleneck |
|---|---|---|---|---|
| `onsale`'s capacity | 1.7M | MISSED. Earlier: 1.2M for 10 s, p99 7.4-8.1; at 1.7M no p99 under 27 | Priced waits (batching.md), fixed waits (few-waits.md), witnesses, a gap without relays (cost-of-a-turn.md), three pricings of mirrors | Every server over 90% busy, half of it packets and syncs |
| p50 at 850,000 | 2 / 3 | Not measured on 0.7.0. Earlier, at 1.2M: 2.4-2.6 / 3.4-3.6 | The same; staged turns, a second sync (one-machine.md) | Turns and the confirmation |
| Idle | 0.3; 1.0 | Earlier: 0.36 MISSED; 0.93-0.99 met (0.6.0) | The home confirms; witnesses | The witness's packet |
| 200 clients | 10 ms; 15 us | MISSED. 0.6.0: 14-16 ms; 17 us | Direct, relays, phased gaps, links that take turns, cost-of-a-call.md | The relays' three gaps |
| `adaptive` over `route` | 2; 5; 0.9 | Not shown. Earlier rates served in overload: 2.9; 2.5 | Measured prices (mirrors.md), fixed ones (waiting-in-the-price.md) | `route` itself serves 1M; no capacities found |
| Pauses | 1.5 times | Earlier: 1.03 and 1.63, at 400,000 | Takeovers only; reads by followers not built | 30 ms or more to detect a stall |
| Holds and IDs | 70%; level disk | Not shown. Six servers at 600,000: p99 217 ms against 12. Earlier, 700,000 on twelve MISSED. Disk not run | One tree; generations | Earlier: the log and checkpoints, since losers with IDs are logged |
| 30 shapes | 27 | NOT RUN by the rule. 41000-41007 at a fixed 50,000: five within 10 ms, two at 11-12, and 41004 had 22,627 errors (over twice its fair rate) | None | 41004: copying and sending rows. The others untraced |
| `wide` | Half | Likely, not confirmed. At 600,000: p99 16 against 12, and 11% more CPU; 300,000 within the limit | cheap-writes.md | None seen |
| `append` | 400,000 | MISSED. Saturates at about 230,000 | Following tails (tail.md), one-plan.md, cheap-writes.md, this fix; `route` and no moves gain nothing | One thread, 4.3 us a call, flat profile |
| A million holds | 2 s, within the limit | Earlier (cabf37d): 1.90-2.05 s; the limit in one run of three | A fixed pace (expiry.md), spare time (sweeping.md) | Every leaf is rewritten |
| Overload | 90%; quick refusals; 5 s | Small clusters, assumed capacities: 2.8-3.0 times served; refusals up to 2.3 s, MISSED; normal after 5.4 s, and 14.5 by the script (queues gone in 1 s) | By backlog, by growth, slower widening (growing-queues.md) | An overload looks like an opening for 3 s |
