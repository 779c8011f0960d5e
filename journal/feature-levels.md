# Feature levels

**Decision.** What replicas apply, and what is written on disk, changes only with a feature level. The planner raises the cluster's
level once every server offers it, each server marks its disk, and each home then logs the level in its group. A replica that
meets an unknown level or command stops its server. The entry that raises a level has a Raft entry kind which the
programs before levels refuse. [`base/features.h`](../src/base/features.h) has the protocol. It stands.

## The problem

`Group::run` skipped a command that it did not know. In a rolling upgrade an old replica would have diverged in silence, and
only `verify` could have noticed. A changed meaning is worse than a new command: bounding the retry records makes a new replica
refuse a write that an old one performs, from the same bytes in the log.

The hard part is that 72a7bf6 is already deployed, and knows nothing of this. It would skip a "raise the level" command too.

## Options

None of these is a matter of speed, so they were judged by argument.

| Option | Verdict |
|---|---|
| A new wire version, so that old and new refuse each other | It is what version 2 did. The whole cluster must stop, and every client be upgraded with it |
| A set of feature bits for each group | Any subset would have to work, and be tested. Releases come in order, so one number is enough, as in Kafka's metadata version and CockroachDB's cluster version |
| Each leader raises its own group as soon as its three members are new | It was the first plan. But a slice moves between groups with its retry records, and a replica moves to any server, so one old server anywhere matters to every group |
| **A level for the cluster, which each group then logs** | Chosen. The log is still needed, because replicas must switch at the same entry, and the directory reaches them at different times |

## Keeping an old program out

A server can offer the level and be rolled back a moment later, or come back with an old program on an empty disk. No check before
the raise can exclude that, so there are three guards after it, and each uses something that 72a7bf6 already does.

- It refuses an identity, a checkpoint or a log record with a higher format number. So these numbers rise with the level. A
  server uses a raised directory only once its identity is on disk.
- It refuses a Raft entry of kind 3, which was unused. The entry that raises the level has that kind, so an old replica's log can never get past it.
  Without this, a leader that had not yet heard from the old program would have sent it entries, which it would have applied by
  the old rules, and kept for the day when it was upgraded.
- It does not state a level in its packets, so the new servers ignore it, and log why. Clients are exempt.

Marking the disk at the first start of the new program would have been simpler, but would have ruled out going back
in the middle of an upgrade, which is when operators want to. `--feature-level` keeps that way open for as long as they like.

## What a review found

- **The directory listed each server's level.** Adding a field seemed harmless, since an old program keeps it and never reads it. But
  `rescue` sends the directory, and over TLS a server hangs up on an operator who sends a field that it does not know. So a cluster that had tried the new
  program and gone back could never have had group 0 rescued. Now a server states its level only when it describes itself, and a directory of level 0 has no new field.
- **A home looked at the cluster's level every two seconds,** when it purges. A slice from a group that had risen was ignored by one that had not, and
  stayed sealed meanwhile. Now a home logs the level in the turn in which it hears of it.

## A wrong guess

The first test expected all three replicas to stop at an unknown command. Only two do. Each leader stops as it commits the entry,
before it has told anybody, and the last replica cannot be elected alone. It never applies the entry either.
