# J4: a sound server exited because its `--join` addresses had passed to another cluster

**Status: fixed,** together with [J1](J1-a-lost-address-draws-in-a-new-cluster.md), in 82ac169e.
A server's disk says which cluster it is in, whoever has its `--join` addresses now.
If a stranger answers at one, the server logs a warning, and serves its own cluster.

**Found by** a tester of the core, and by reading. Two of the first three servers were drained, and another cluster got their addresses. The third restarted with the `--join` that it always had, and exited with code 2, after which no unit restarts it.
Its message advised an empty directory, with which it would have joined the stranger.

**Cause.** `Gossip::check_join_server` counted the answers at the `--join` addresses as votes on whose the disk was. The servers of its own directory had no say.

**Cost.** A disk that is put in another cluster's machine, at the same address, no longer stops the server. It stays apart from that cluster, and only its log says why.

**Tests.** `ControlPlaneTest.AServerStaysInItsClusterWhoeverHasItsJoinAddresses` and `test_addresses_that_lead_to_two_clusters`.
