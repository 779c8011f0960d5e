"""A server that was drained while it was stopped takes replicas again when it is started on its directory.

Promise: operations.md ("If it is started on that directory again, it stays drained"), G46. That page, and a refusal of `drain`, tell the operator
to stop servers and then drain them.

Trigger: stop, drain, and start again once the cluster has forgotten the server, as a reboot of a retired machine does.
With --control it is drained first, and then stopped.

Cause: only the server's own identity file remembers a drain (control/identity.cc `note_draining`), and a stopped server never hears of it.
balance/planner.cc `forget` drops the cluster's record after 30 s of silence, and `admit_servers` then takes it for a new one.
"""
import time

import rig


def find_fault(folder):
    cluster = rig.Cluster(folder, "--servers", 4)
    address = cluster.servers[3]["address"]
    if not rig.CONTROL:
        cluster.kill(3)
    print(cluster.ok("drain", address, "--timeout", 60))
    cluster.kill(3)
    rig.wait_for(lambda: len(cluster.status()["servers"]) == 3, 60, "the server to be forgotten")
    cluster.up()
    time.sleep(10)
    if held := sum(address in group["members"] for group in cluster.status()["groups"]):
        return f"the drained server is a member of {held} groups again"


rig.main(find_fault)
