# Files that say whose they are

**The decision.** A store's checkpoint names its cluster and its group, and each log record names its cluster and its server.
The names are protobuf fields that older programs ignore, so no format changed and an upgrade can be rolled back.
A store with the wrong name counts as damaged: its replica is rebuilt, and the file is [kept for the operator](damage.md).
Another cluster's log records are ignored. Another server's keep their entries, but nobody can vouch for that disk.
A store with no name is checkpointed as soon as it opens, which names it.

## The problem

A store was known only by its file name. One copied over another passed every check, since it was sound. If its index was higher, its replica
had the "best" log, the other two copied it, and the group's own writes were gone. In the simulator the same happened with another
cluster's store and with another cluster's log, and `--trust-disk` vouched for another server's votes. All failed as stories before the change.

## Options

| Where the name goes | |
|---|---|
| A file beside the store | It does not travel with the file that is misplaced |
| A key of its own in LMDB | An older program takes any key that is not a node's for a piece of the checkpoint's record, and would call the store damaged |
| The log's block header | It has no spare bytes, so this would wait for the feature level, and each block would have two layouts |
| Seeding the checksums with the name | The same, and the sentence could not say whose the file is |
| **The checkpoint's blob, and each log record** | It costs 20 bytes a record, of which a group writes about one a turn. A snapshot is a copy of the store, so it is named for nothing |

To stop the server at a foreign file was weighed. It protects the file as well, but one misplaced store would then cost all of a server's replicas until somebody came.

## Details that mattered

- Node IDs hold their group's number, so even a store with no name shows its group. Only its cluster is taken on trust, once.
- A server whose identity is damaged does not know its cluster. Its replicas now stay closed until its peers have told it.
- Raft's entries are the same on every member, so another server's log is no worse than an old disk. Dropping it would have deleted writes for nothing.

## A wrong guess

The first story about another cluster's log passed with no fix: the foreign entries had been checkpointed and released, so none was left to believe.
It fails once checkpoints are rare. The simulator now also has the fault "disk holds a misplaced file".
