# J1: a new cluster on a lost machine's address merged into the old one

**Status: fixed.** A server with no identity took the first directory that listed its own address. That now counts for nothing.
It joins a cluster that its `--join` addresses lead to ([J2](J2-an-address-is-no-identity.md)), whose replicas are on its disk, or that it has agreed to found.
A server that has an identity no longer exits because other clusters have its `--join` addresses.

**Found by** a tester who followed the manual as a new user. A spare cluster got the address of a machine that the main one had lost within the hour.
The main cluster greeted that server, which joined it and drew in the other two. A drill of `restore --replace` on the spare erased real sales.

**Cause.** `is_meant` in `Gossip::receive` held for any directory that listed the server, whoever offered it.

**Fix.** `Gossip::is_meant_for`. An offer from a server outside `--join` is taken only if its directory lists every other `--join` address, those are at least two, and no other cluster answers there.
That case must stay, or a large cluster whose first three disks were all replaced would have three servers that advise `init`.

A reader of the code saw the same mistake in `check_join_server`: a sound server exited, and advised emptying its directory, if strangers had most of its `--join` addresses. It now warns, and serves.

**Cost.** A server with an empty disk whose `--join` names only itself, or only servers that are gone, used to be found by its cluster. It now waits and says what to add.
It has the same settings and hears the same packets as the first server of a new cluster at that address, so no rule can serve both.

**Tests.** `test_a_new_cluster_on_a_lost_machines_address_stays_apart`, `ClusterChoiceTest.AnOfferIsTakenOnlyIfItListsEveryAddress`, and `ControlPlaneTest.AServerStaysInItsClusterWhoeverHasItsJoinAddresses`.
That one and `test_a_directory_that_belongs_to_another_cluster` demanded the exit. They now demand that the server serves its own cluster, and still that the other is untouched.
In `EverythingRestartsWithOneDiskEmptyOrDamaged` the emptied server now has a whole `--join`; the one with a damaged identity still names only itself.
