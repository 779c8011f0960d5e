"""G47, O15: with three zones, none has two of a group's three replicas.

Trigger: five replicas on five servers, of which one is alone in its zone. Its disk hangs for longer than --repair-after, and
recovers. `status` says healthy, and within five minutes the operator runs `roamtree replicas 3`.
Expected: each group keeps one replica in each zone.
Got: exit 0, healthy and no note, though every group has two of three replicas in one zone, and the third zone has none.
How often: every time.
Cause: Planner::plan gives its layout a server on probation as absent, and Layout::surplus_of drops the absent before it looks at zones.
Fix: let probation count only among members of one zone.

--control lets no disk hang.
"""
import time
import rig, roamtree, zoned


def find_fault(folder):
    servers, alone = zoned.Servers(folder, 5, "--repair-after", 5, replicas=5), 2
    client = roamtree.Client(servers.addresses)
    client.put("seat", "0")
    if not rig.CONTROL:
        servers.dial(alone, zoned.DISK_HUNG, 1)
    end = time.monotonic() + 15
    while time.monotonic() < end:
        client.put("seat", "1", timeout=20)
        time.sleep(0.02)
    servers.dial(alone, zoned.DISK_HUNG, 0)
    time.sleep(3)
    servers.wait_until_healthy()
    print(servers.ok("replicas", 3, "--timeout", 60))
    status = servers.status()
    crowded = [group["id"] for group in status["groups"] if len({servers.all.index(member) % 3 for member in group["members"]}) < 3]
    if crowded and status["healthy"]:
        return f"`replicas 3` exited 0 and the cluster is healthy, but {len(crowded)} of {len(status['groups'])} groups have two of three replicas in one zone; the notes are {status['notes']}"


rig.main(find_fault)
