# Every attempt meets the same obstacle

Five seeds of [an earlier batch](calls-refused-after-faults.md) had a call refused for 10 s. They had four causes, and three are fixed.
A server's own fetch of routes now comes back the way it went, and goes round a silent leader as its other requests do.
A member that refuses a misdirected call names its leader. A home keeps confirmed replies through a turn that has no room for them.
The fourth is open: a call waits for a cancellation that a full table of request IDs refuses.
The stories are `RefusedCall.*`. Each fails without its fix.

## How they were traced

A throw-away build printed every continuation and reply of the ten seconds. In each seed the client made a hundred attempts, and nothing that it could vary mattered.

| Seed | What each attempt met | Outside the simulator |
|---|---|---|
| `lasting-one-way-cut` 3830027 | The key was pinned. Its home had a stale route for the deciding key, and was cut off from the leader of group 0. Its fetch went round by a member, but the leader answered over the dead link | Yes, for as long as the cut lasts |
| `passing-faults` 3827825, `staggered-restore` 3830096 | Under `ship`, the leader of group 0 had an old hint. The call ran out of hops at the former leader, and only an answer corrects a hint | Hardly: the bound was 3 hops, and is 12 |
| `passing-faults` 3825192 | Two homes on one server each kept a chunk of a scan. The later chunk was released first and filled the transport, so the earlier was dropped | A retry, in a turn with 32 MB of answers |
| `slow-clock` 8100244 | The client had a write in doubt on that key, and its cancellation was refused: the table of request IDs was 170% full, of cancellations with keys of 700 bytes | Yes, during that outage, which `status` names |

## A wrong guess

For the first seed we blamed the second level of the top branch, thinking that each answer made the leader seem within reach again. The top branch was one leaf. The trace showed what was sent, and we had taken that for what arrived.

## The open one

A cancellation already has room beyond the table's limit, and that room must be bounded. Without one, the write in doubt could run once there is room, after the read. So the read must wait.
Barring the write's date would need no room, but would refuse other callers' writes of that date, and more as barred dates are merged. Keeping such cancellations among the sessions would only move the bound. Neither was built.
Either would change what replicas apply, and so needs a feature level. `RetryRecordsTest.ACancellationFitsHoweverManyCameBeforeIt` shows the refusal, as an expected failure (U12).
