# J6: `init` on an emptied server founded a second cluster

**Status: fixed.** A founding needs three servers that the operator has *named*, and that are all empty.
Either `init` is given three, or every founder's `--join` leads to three.
So repeating `init` founds a second cluster only if three named servers have all lost their disks.
An empty server whose `--join` names only itself is still not refilled, and cannot safely be.

**Found by** a tester of recovery, in the fix of [J1](J1-a-lost-address-draws-in-a-new-cluster.md). Every `join` named only the first server. Its disk was replaced and two servers were added, while its peers were paused. `init` founded a cluster, and a seat was sold twice.

**Cause.** Only a call from its cluster told the emptied server that it had one, so silence was taken for "no cluster". The other two founders had merely made themselves known, which says nothing about the server that they name.

**Fix.** `Founding::find_unvouched`. It counts the servers that answer, and not the addresses, so another name for the first server does not pass. A name that stands for several was dialled again until three had answered, which left [J9](J9-init-through-one-name.md).
To wait longer for a call would not do, since the cluster may be down for any time.

**Cost.** If every `join` names only the first server, `init` must now be given three addresses. The manual's way, and `serve --help`, always had all of them in `join`.

## Why that server is not refilled

Take an empty server at `a`, with `--join a`, which a cluster lists and calls.

- In one history its disk was replaced. Later the operator adds two servers with `--join a`, and sends clients to `a`.
- In another the machine was lost, and `a` is the first server of a spare cluster. Later the operator starts two more with `--join a`, and sends a drill to `a`.

Each of the three has the same disk, settings and packets in both, for any length of time. A rule that brings `a` back in the first puts the main cluster's rows on the spare in the second, and lets the drill erase them, which is J1.
To take replicas but turn clients and newcomers away would still copy the rows to a stranger's machine, and count it as one of their three copies.
Staying out costs one replica until the operator adds an address, which the log and `status` ask for. Only a name for the cluster in the settings could tell the two apart.

**Tests.** `ControlPlaneTest.InitFoundsNoSecondClusterOnAnEmptiedServerThatJoinsOnlyItself`, and `test_a_cluster_is_founded_through_one_name_for_all_its_servers` for what must go on working.
In that suite's other tests, the first server now joins the first three. The rest still join only the first, and the checks are the same.
