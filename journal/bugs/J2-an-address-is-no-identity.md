# J2: whichever cluster answered first was taken

**Status: fixed, as far as addresses can decide.** Clients, commands and empty servers all choose by `routing::ClusterChoice`.
A cluster that answers and accounts for every given address is taken at once. Otherwise the other addresses are asked too,
and if they lead to two clusters, neither is taken and the message names both.

**Found by** a tester who followed the manual as a new user. A drained server's address was later used in a spare cluster, while clients and `join` still named it.
A third of new clients sold seats there, and about every second server with a new disk joined it.

**Cause.** `Discovery`, `Survey` and `Gossip` each adopted the first directory that came.

| Option | Why not, or why |
|---|---|
| Follow most addresses | Two of three may have passed to the stranger |
| Always ask every address, and wait | Every new client would dial every address, and wait for each dead server |
| **Ask only the addresses that the first directory does not list** | Costs nothing while the list is right, even if servers are dead |

For that short cut to go wrong, the stranger must have a server at one given address and still list all the others, while the right cluster answers at one of those. So addresses must have passed both ways between the two, within the hour for which a lost server stays listed.

**Cost.** If a given address is not in the directory, because it was drained or is an alias, a new client dials it too, and takes one or two round trips more. If it is silent, the client waits 0.25 s, or 1 s if the cluster does not have most of the addresses.
While addresses lead to two clusters, new clients are refused, where two thirds of them used to be right by luck. Clients that are running are not affected.

**What cannot be fixed.** Give a client `a,b,c`, where only `c` answers, for a cluster that lists neither `a` nor `b`. In one history `a` and `b` were drained from that cluster, and the manual promises that one address is enough.
In another they are the client's cluster and are down, and `c` has passed to a stranger. The client has the same input in both, for as long as it waits.
A list of former addresses in the directory would not tell them apart either, since an address may be an alias. Only a name for the cluster in the settings would, which is a new feature; separate TLS authorities do so today.

**Tests.** `ClusterChoiceTest.*` and `test_addresses_that_lead_to_two_clusters`.

**An attempt that failed.** At first a call waited out its whole timeout before it named the two clusters, and the tester's script of 120 inserts did not end. It is now refused as soon as the dispute is plain.
