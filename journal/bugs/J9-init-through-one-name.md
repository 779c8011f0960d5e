# J9: `init` through one name founded a second cluster

**Status: fixed.** A name counts for a founding just as its hosts would if they were written out.
If a server answers at an address that it does not advertise, the coordinator looks that address up, and every host must answer.
One address counts for one server, and nothing is dialled again to find more.
No message or stored format has changed, and nothing is looked up where all addresses are the advertised ones.

**Found by** a tester of founding, in the fix of [J6](J6-init-on-an-emptied-server.md). `init` and every `join` had one name for all the servers. While two of three were down, the third's disk was replaced, and two servers were added to the name. The same `init` founded a cluster, and a seat was sold twice. Release 0.7.0 does so too.

**Cause.** A name counted as answered once any of its servers had. It was dialled again until three had answered, which passed over the hosts that were down.

**Fix.** `Founding::look_up_aliases` and `find_silent`. A lookup that fails is repeated, and the founding waits for it.
A server may have both an IPv4 and an IPv6 host, and listen on one. So all the hosts of one family are enough, unless the other has more.

**Cost.** `init` waits for a host of the name at which no server runs, and says which. One load balancer's address now counts as one server, and so is not enough for `init`.

**Limit.** A name server that drops the hosts that are down no longer names them. That is as if the operator had taken them out of `init` and of every `join`, and no server can tell it from a new cluster.

**Not chosen.** To count a name as one server would have been simpler, but would have ended founding through one name.

**Tests.** `test_init_waits_for_every_host_of_a_name` fails without the fix. `test_init_needs_only_one_family_of_a_name` guards the other side. The tester's script passes, with and without its trigger.
