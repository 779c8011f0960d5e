"""G19: repeating `init` makes no second cluster. By J6's fix, that takes three named servers that have all lost their disks.

Trigger: `init` and every `join` have one name that stands for all the servers. While two of three are down, the third's disk is replaced,
and two servers are added to the name. The same `init` is run again.
Expected: it waits for the two that are named and do not answer, as it does if the five addresses are written out (the control).
Got: it founds a cluster, in which a sold seat is sold again. Only one disk was lost.
Cause: control/founding.cc takes a name as answered once any of its servers has. It dials again until three have, which passes over the
addresses that refuse, and `find_unvouched` counts those three as named.
"""
import time

import names, rig


def find_fault(folder):
    fleet = names.Fleet(folder, 3)
    first, *peers = fleet.servers
    for server in fleet.servers:
        server.start()
    fleet.ok("init", "--timeout", 30, cluster=names.NAME)
    fleet.ok("insert", "seat", "ann", cluster=names.NAME)

    for server in fleet.servers:
        server.kill()
    first.wipe()
    added = [fleet.add(), fleet.add()]
    fleet.publish()
    if rig.CONTROL:
        fleet.join = ",".join(map(str, fleet.servers))
    for server in first, *added:
        server.start()
    time.sleep(3)
    done = fleet("init", "--timeout", 10, cluster=fleet.join)
    print(done.returncode, done.stdout, done.stderr)
    if fleet("insert", "seat", "bob", "--timeout", 5, cluster=fleet.join).returncode == 0:
        return "the same init founded a second cluster after one disk was lost, and ann's seat was sold again"


rig.main(find_fault)
