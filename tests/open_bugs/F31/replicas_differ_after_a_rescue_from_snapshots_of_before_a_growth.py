"""G21: every promise holds again after a rescue. disasters.md: "If you restore many servers from snapshots, start them all", and
`rescue` "then gives each key one owner again".

Trigger: three servers go back to snapshots from before a fourth was added. The fourth keeps its disk. The operator runs `rescue`.
Expected: the replicas agree afterwards.
Got: `status` says healthy, and `verify` says that a replica on the fourth server differs from its peers. Two thirds of the newer rows
that this server held are gone too, and it has no orphans.
How often: about half the tries, so the script tries up to six times.
Cause, by reading: the old members elect a leader among themselves, which adds the fourth again. That one keeps its replica of the other
history, whose terms and indexes the leader has used again, so Raft takes the two logs to match.
In the control the three disks are empty.
"""
import os, subprocess, time

import by_hand, rig

KEYS = [f"k{n:05}" for n in range(20000)]


def attempt(folder):
    os.mkdir(folder)
    fleet = by_hand.Fleet(folder, 3)
    founders = list(fleet.servers)
    fleet.load({key: "free" * 50 for key in KEYS})
    fleet.wait_until_healthy()
    fleet.end()
    for server in founders:
        subprocess.run(["cp", "-a", "--sparse=always", server.dir, f"{server.dir}.copy"], check=True)
        server.start()
    fleet.wait_until_healthy()
    newcomer = fleet.add()
    newcomer.start()
    share = lambda: [group for group in fleet.status()["groups"] if newcomer.address in group["members"] and not group["leaving"]]
    rig.wait_for(lambda: len(share()) >= 12, 60, "the newcomer's share")
    fleet.wait_until_healthy()
    fleet.ok("prepare", "--from", "k", "--to", "l", "--for", 600)
    fleet.load({key: "sold" * 50 for key in KEYS})
    time.sleep(2)
    held = sum(group["keys"] for group in share())
    fleet.end()

    for server in founders:
        server.wipe()
        if not rig.CONTROL:
            os.rename(f"{server.dir}.copy", server.dir)
    for server in fleet.servers:
        server.start()
    time.sleep(10)
    fleet.ok("rescue", "--accept-data-loss", "--timeout", 30)
    time.sleep(8)
    fleet.wait_until_healthy()
    verified, rows = fleet("verify"), fleet.rows()
    print(held, sum(value.startswith("sold") for value in rows.values()), verified.stdout, verified.stderr)
    fleet.end()
    for server in fleet.servers:
        server.wipe()
    if verified.returncode == 1:
        return f"after the rescue the cluster is healthy, but: {verified.stderr.strip()}"


def find_fault(folder):
    return next(filter(None, (attempt(f"{folder}/{n}") for n in range(2 if rig.CONTROL else 6))), None)


rig.main(find_fault)
