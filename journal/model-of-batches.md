# A model of batches across groups

**Decision.** The protocol of [`coordinator.h`](../src/home/atomic/coordinator.h) is checked in every state of five small scopes, by
[a model](../tools/model/batches.h) that shares no code with it. The scopes have three keys in two or three groups, two
requests, moves that cut an intent, fail-overs, duplicates, late messages, timeouts, expiry, a rescue and a travelling claim.
It found no hole in the rules, in 16 million states. Each of nineteen rules, when dropped, gives a counterexample.
It takes a group's log as sound, which [recovery's model](model-check.md) checks.

## Why

The simulator samples schedules. A commit that is lost only if its deciding key moves away and back between two messages is too rare for that.

## The scopes

| Scope | What it has | States |
|---|---|---|
| Retried | One request on three keys, tried twice; two moves, a fail-over, a duplicate, a timeout | 4,603,210 |
| Rivals | Two requests that each want the other's deciding key; a move, a fail-over, a duplicate | 4,418,627 |
| Write skew | Two that each read what the other writes, over three groups; the same, and an expiry | 6,194,293 |
| Claim | A claim that is sent twice, past two batches; a move, a timeout, an expiry | 216,333 |
| Rescue | A group loses its intents and commit records | 718,565 |

## Each trap, and the flaw that falls into it

| Trap | Flaw | What goes wrong |
|---|---|---|
| A claim passes a full span and succeeds in the next; its retry finds the first free | `kPassWithoutRecord`, `kRetryRecordsStayBehind` | It claims twice |
| A batch is acknowledged while its intent is unresolved | `kReadPastPins` | A stale read |
| An intent is undone while its batch commits | `kAbortOpenAttempts`, `kAnswerBeforeApplyingTheLog`, `kForgetCommitsEarly` | Half a batch |
| A stalled attempt wakes after it was called aborted | `kDeposedHomeDecides`, `kIgnoreEpochs` | Half a batch |
| A late duplicate leaves an intent again | `kNameIntentsByAttempt` | A key is added to twice |
| A cut divides an intent | `kResolveOnlyTheFirstKeysGroup` | Half a batch |
| The caller or the deciding home dies | `kNoSweep` | A key stays pinned |
| Two batches wait for each other | `kNeverGiveWay` | Both stay pinned |
| A claim passes over seats whose batch then aborts | `kPassOverPins` | It passes a key that was never present |
| What a batch read changes before it commits | `kExpirePinnedRows`, `kNoSharedPins` | It commits on a stale read |
| A key moves between an intent and its commit | `kPinsStayBehind`, `kCommitsStayBehind`, `kRetryRecordsStayBehind` | Half a batch, or a batch twice |
| A timeout says "refused" | `kRefuseLoggedAttempts` | A refused attempt takes effect |
| A rescue loses a decision | `kWaitForLostCommits` | A key stays pinned |

The protocol logs no abort, so there is none to forget too early. Its two rules in place of that are the fourth row's.

## What it found, and what it cannot

A duplicated request for an intent can pin keys that moved into its group meanwhile, and the same attempt's second part then waits for that pin until it times out. That costs only time.

"Nothing stays pinned" is checked as "some step of the protocol is always possible", so the model cannot see a livelock. [The simulator](simulating-batches.md) found one.
It has no mirrors, no clocks, and no run that straddles groups, which is an ordinary batch.
