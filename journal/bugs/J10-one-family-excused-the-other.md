# J10: hosts of one address family excused the silent hosts of the other

**Status: fixed.** `init` waits for every host of a name that stands for several machines.

**Found by** a tester of reused addresses, in the fix of [J9](J9-init-through-one-name.md). A cluster listened on IPv4, and two of its three servers were down. The third was emptied and moved to IPv6, and two more were added there. `init` founded a second cluster, and a seat was sold twice.

**Cause.** All the hosts of one family were enough. That assumed that both families name the same machines, which nothing showed.

**Fix.** That rule is deleted. Only a name with one host of each family, such as `localhost`, counts as one machine.

**Not chosen.** A server could report its machine's addresses, and so excuse those. But another server on that machine may use them.

**Cost.** If one name has both families for several servers, and they listen on only one, `init` waits and names a silent host. Have them listen on both, or list them one by one.

**Tests.** `test_init_waits_for_both_families_of_a_name_of_several_servers` fails without the fix. It replaces a test that demanded the founding. `test_init_needs_only_one_family_of_a_name_of_one_machine` guards the other side.
