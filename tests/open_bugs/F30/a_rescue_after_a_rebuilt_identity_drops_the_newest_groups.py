"""K5: a damaged identity costs no replica.

Trigger: a cluster that is held at feature level 6 grows, and keys move to its new groups. Before group 0's next checkpoint (30 s), all
servers but one are lost, and both identity files of that one are damaged. The operator starts empty servers, and runs `rescue`.
Expected: every key in the last server's replicas comes back, as it does with a sound identity (the control).
Got: a third of them are called LOST. At level 7 the same replicas are set aside too, but the rescue refills their keys from `orphans`.
Cause: control/gossip.cc `rebuild_identity` takes the directory of group 0's checkpoint, though the disk has stores of later groups.
The rescue plans by that directory, so it revives none of those.
"""
import glob, os, time

import by_hand, rig


def find_fault(folder):
    fleet = by_hand.Fleet(folder, 3, "--feature-level", 6)
    fleet.load({f"k{n:05}": "0" * 200 for n in range(20000)})
    time.sleep(36)  # Group 0 takes a checkpoint.
    fleet.add().start()
    rig.wait_for(lambda: sum(group["founded"] for group in fleet.status()["groups"]) == 17, 30, "new groups")
    fleet.wait_until_healthy()
    fleet.ok("prepare", "--from", "k", "--to", "l", "--for", 600)
    time.sleep(2)
    groups = fleet.status()["groups"]
    held = lambda server, least=0: sum(group["keys"] for group in groups if server.address in group["members"] and group["id"] >= least)
    last = max((server for server in fleet.servers[:3] if server.address in groups[0]["members"]), key=lambda server: held(server, 13))
    print(f"The last server holds {held(last)} keys, {held(last, 13)} of them in new groups.")
    fleet.end()

    for path in [] if rig.CONTROL else glob.glob(f"{last.dir}/identity*"):
        with open(path, "r+b") as file:
            file.write(os.urandom(os.path.getsize(path)))
    last.start()
    time.sleep(13)
    for server in fleet.servers:
        if server is not last:
            server.wipe()
            server.start()
    time.sleep(8)
    print(fleet.ok("rescue", "--accept-data-loss", "--timeout", 40))
    fleet.wait_until_healthy(40)
    time.sleep(10)
    rows = len(fleet.rows())
    print(rows, fleet("verify").stdout)
    if rows < held(last):
        return f"the last server held {held(last)} keys in sound replicas, and the rescue brought back {rows}"


rig.main(find_fault)
