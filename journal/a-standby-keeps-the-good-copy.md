# A standby keeps the good copy

**Decided.** `restore --follow` begins no standby in a cluster that has ever been one, so a supervisor cannot undo a takeover.
Only `restore --replace --new-standby` begins again, and that command does not keep running.
A standby stops at the last instant before a rescue of the first cluster, and so does a takeover.
A fence holds the standby's era, so a rescue of the standby stops every earlier feeder.
[`cli/standby.h`](../src/cli/standby.h) tells the protocol, and [a model](../tools/model/restores.h) checks the fence.

## The problem

[Three losses were known](measurements/attempts-to-break-the-stream.md), and the manual only warned of two. A restarted `restore --follow --replace` erased all that had been written since a takeover. A standby erased its copy of the writes that a rescue had lost. A group that came out of a rescue could lack the fence.
There was a fourth: plain `--follow` brought the old rows back, if the range had become empty since the takeover.

## The options

These were judged by argument.

| Question | Not chosen | Chosen |
|---|---|---|
| What shows a takeover | A list of folders in group 0. It needs a bound, and is lost with that one group | The groups' fences, which are kept anyway |
| `--follow --replace` | To forbid it. Going back to the first cluster would always take two commands | It replaces only a cluster that was never a standby, and carries on with its own folder's |
| How to begin again | A flag of the feeder. It would end up in a supervisor's command, as `--replace` did | A command that exits, and excludes `--follow` |
| Who stops at a rescue | The follower. The rescued cluster would then have no backups | The feeder. The follower counts *rollbacks* in each instant: a new era, or a mark whose number has not risen |
| A fence after a rescue | The rescue hands it on. The survivors may never have had it | A group refuses fences of earlier eras than its keys' |

## The model

Three feeders and a takeover may pause between any two steps, beside moves and a rescue. No late write runs in its 255,006 states, and one does without any one of five rules.
One rule is for a feeder that finds no fence, sleeps through another's whole standby and takeover, and then makes its record. Its own writes are refused, but the next feeder would believe that record. So a record whose fence is below a group's is dropped.

The model leaves out a feeder that starts after a rescue. If that rescue lost every fence, `--follow --replace` takes the cluster for one that was never a standby.
No test starts all of the first cluster's servers from old disks, and enough new marks before the follower's next instant would hide that.
