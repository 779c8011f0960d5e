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

## The fix let `init` found a second cluster

**Found by** a tester of recovery. Every `join` named only the first server, whose disk was replaced, and two more servers were added. The first stayed out, `status` advised `init`, that founded a second cluster, and a seat was sold twice.

**Cause.** The server declined its cluster's offer, and told only its log. To a founding poll and to clients it looked like a new machine.

**Fix.** A server that a cluster calls as its member founds no other. It counts the caller among those that it has heard from, so every poll that includes it asks the caller too, and is refused. A drained server is no member. A call is remembered for 20 s.
It also answers clients with a directory of no cluster and no version that lists only itself, which older programs ignore. Commands and clients then say what to add to `--join`, and do not advise `init`.
The refusal used to advise emptying the directory of the server that it named, which would now be a sound member.

**Not done: refilling it, as 0.7.0 did.** The first server of a spare cluster on a lost address, with a `join` of itself alone, would merge into the old cluster again.

**Cost.** A new cluster cannot be founded on a lost machine's address while the old one lists it.

**That left [J6](J6-init-on-an-emptied-server.md):** an `init` that ended before the first call had come, or while the cluster was down or cut off.

**Tests.** `test_a_first_server_with_a_new_disk_founds_no_second_cluster`. `test_a_new_cluster_on_a_lost_machines_address_stays_apart` demanded that `init` succeed on the called server.
It now demands the refusal, that none of the spare servers has joined, and as before that the two clusters stay apart, once the spare has another address.
