# J3: `status` advised `init` in an outage, and that founded a second cluster

**Status: fixed.** `init` needs an answer from every address that it or any `--join` names.
Commands and clients advise `init` only once every given address has said that it is in no cluster, and otherwise name the silent ones.

**Found by** a tester of the operator's tools. Of five listed servers, three had founded the cluster. Two of those were down and the third had a new disk. With the two late ones it was a majority, so `init` founded an empty cluster, which sold a seat again.

**Cause.** [The roll call](../founding.md) let a minority of `--join` stay silent. Two majorities share a server, but that one may have lost its disk.

**Cost.** At the first `init`, `--join` can no longer name servers that are yet to come.

**Tests.** `test_silent_servers_are_not_taken_for_ones_without_a_cluster` replaces the tester's script, whose own first `init` left two listed servers out. It reaches the same state by adding them later.
`ControlPlaneTest.OnlyOneSideOfAPartitionCanFound` has become `NeitherSideOfAPartitionCanFound`.
