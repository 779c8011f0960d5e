"""`replicas 5`, overruled by `replicas 3`, waits out its timeout, and then says "Run this again to wait for that". That would undo the other.

Promise: O15 (the change goes on, and running it again waits for that).

Trigger: a second operator runs `replicas 3` while the first command waits. With --control nobody does.

Cause: admin/replicas_task.cc `surveyed` ignores every survey with another number once its own was logged, and `give_up` does not mention it.
"""
import subprocess

import rig


def find_fault(folder):
    cluster = rig.Cluster(folder, "--servers", 5, "--rtt-ms", 20)
    first = subprocess.Popen(["roamtree", "replicas", "5", "--timeout", "15"], env=cluster.env, stderr=subprocess.PIPE, text=True)
    rig.wait_for(lambda: cluster.ok("replicas") == "5\n", 30, "the change to begin")
    if not rig.CONTROL:
        cluster.ok("replicas", 3)
    said = first.communicate()[1]
    if "again to wait" in said and cluster.ok("replicas") == "3\n":
        return f"no change is under way, but the command exited with {first.returncode}: {said.splitlines()[-1]}"


rig.main(find_fault)
