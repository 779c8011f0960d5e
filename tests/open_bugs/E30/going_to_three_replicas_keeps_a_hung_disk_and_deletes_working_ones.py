"""failures.md: "No move or change of `replicas` takes the vote from a member that works, while it stands in for one that is silent or
stores nothing."

Trigger: one disk of five hangs 0.3 s before `roamtree replicas 3`. In the control that server is killed instead.
Expected: every group keeps three of the four replicas that work.
Got: over half the groups keep the hung one and two others, and the next death stops some of them.
Cause: raft/leader.cc `status_of` calls a member working until it has stored nothing for 2 s, and both removals take less than that.
replica/reconfiguration.cc `remove_a_voter` counts it, though it has not stored the entries of the change itself.
"""
import time
import rig, zoned


def find_fault(folder):
    servers = zoned.Servers(folder, 5, "--memory-mib", 256, replicas=5, zones=0)
    servers.ok("put", "seat", "ann")
    time.sleep(3)
    servers.wait_until_healthy()
    groups = servers.status()["groups"]
    planner = servers.all.index(groups[0]["leader"])
    hung = (planner + 2) % 5
    servers.stop(hung) if rig.CONTROL else servers.dial(hung, zoned.DISK_HUNG, 1)
    time.sleep(0.3)
    done = servers("replicas", 3, "--timeout", 10)
    print(done.returncode, done.stdout, done.stderr)
    groups = servers.status()["groups"]
    short = [g for g in groups if servers.all[hung] in g["members"] and not g["leaving"] and len(g["members"]) == 3]
    print([(g["id"], g["healthy_replicas"], len(g["leaving"])) for g in groups])
    if short:
        other = next(m for m in short[0]["members"] if m != servers.all[hung])
        servers.stop(servers.all.index(other))
        time.sleep(10)
        stopped = [g["id"] for g in servers.status()["groups"] if g["healthy_replicas"] < 2]
        return (f"{len(short)} of {len(groups)} groups dropped two working replicas, and kept the one that stores nothing. "
                f"After one death, groups {stopped} have no working majority")


rig.main(find_fault)
