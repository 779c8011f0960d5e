"""several-keys.md: "All the holds that the steps meet are judged as of one instant."

Trigger:  two servers of three still run 0.7.0. Atomics keep reading holds that have the same end, in several groups.
Expected: each finds all of them, or none.
Got:      one finds only some.
Control:  all three servers have been upgraded. That can still meet T22.
Cause:    probably that, below feature level 7, each group judges its holds by its own present.
"""
import half_ended, rig


def find_fault(folder):
    cluster = rig.Cluster(folder, program=rig.LAST_RELEASE)
    cluster.program = "roamtree"
    for server in range(3 if rig.CONTROL else 1):
        cluster.kill(server)
        cluster.up()
        cluster.wait_until_healthy()
    if rig.CONTROL:
        rig.wait_for(lambda: cluster.status().get("feature_level", 0) >= 7, 60, "level 7")
    return half_ended.find_fault(cluster)


rig.main(find_fault)
