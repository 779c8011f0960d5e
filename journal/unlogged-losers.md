# A losing write needs no log entry

**Decision.** An insert, delete or conditional put whose condition fails is answered like a lookup, from feature level 5.
A client asks for that only under a session ID, with no other attempt in doubt, and accepts such a no only while that is still so.
A write loses to a hold in this way only if the hold outlasts the latest that a majority's clocks allow.
That halves the logged writes of `onsale`, and took applying from 19.5% of the servers' time to 13.1%.
**Release 0.8.0 undoes this,** since it [gave a cloned write two answers](bugs/U13-a-cloned-write-gets-two-answers.md).

## The problem

Half of `onsale`'s writes change nothing, and in a real sale most do. Each cost an entry, a wait for two disks, and a retry record on three replicas.
The record is not idle, though. It is what stops a second attempt from winning after the first has been told no.

## The options

| Option | |
|---|---|
| The home decides alone | Wrong. It cannot know that the client has sent another attempt, which may win later, or may be the very row that this one lost to |
| Only a call's literal first attempt | Safe, but a call that waits in a window is attempted again, so the gain would vanish under load. An attempt that follows clean refusals is as good as a first |
| A flag in the reply | Not needed. The client knows which attempts it marked, and treats every no to those as unlogged |
| **Mark an attempt that has no other in doubt, and check again when its no comes** | Chosen. A second attempt, such as one through another relay, is never marked, so a logged answer always follows |
| Callers' IDs too | Wrong. A repeat must get the first result, *also a no*, and may come from any process |

No copy of an answered attempt may reach a log. That needed no new code: a refusal already promises that its attempt will never take effect, so servers only ever move a continuation, and a link drops
a packet that comes twice. Older clients never set the mark, and no client sets it until the directory is at level 5.

Three cases go to the log: a leaf that is not in memory, a key that an intent has pinned, and a hold that may have ended.

## Measured

Eight servers, seven clients, 2 million keys and 800,000 a second under `route`, on a machine that was busy with builds. One run each, with only this change between them.

| | Applying, share of the servers' time | CPU for an operation | A write's p50 |
|---|---|---|---|
| Before | 19.5% | 7.2 µs | 7.8 ms |
| After | 13.1% | 7.0 | 7.3 |

CPU hardly fell, since the loops spent what was saved on shorter turns, and a loser was then still parked and judged twice. It is now answered on arrival, as other reads are.

## What was checked

The model has one insert with three attempts, lost and late messages, refusals, writes taken back from a log, and a deposed home: 79,380 states.
Of 64 seeds, the simulator failed 2 with `accept-any-no` planted, 1 with `lose-unconfirmed`, 30 with `lose-under-callers-id` and 6 with `lose-past-intents`. No planted bug covers a loss to a hold that has just ended.

## Wrong guesses

- The first model found no harm in leaving the mark on a write that would win on arrival, and so skips confirmation. Its deposed home was frozen. A real one may still apply an entry that it had committed, and
  would then say no unconfirmed. With that step added, the rule is needed.
- Versioned writes were first marked too. But under `fetch` it is the conflict that renews the caller's copy of the leaf, so its next write met a stale one.
- Three stories used a losing insert to fill a log or a session. One failed, and two went on passing while testing nothing. They now make writes that are logged.
