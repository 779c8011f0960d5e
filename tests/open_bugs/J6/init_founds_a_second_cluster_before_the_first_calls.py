"""Repeating `init` makes no second cluster.

Trigger: every `join` names only the first server. Its disk is replaced and two servers are added, while its peers are paused.
Expected: `init` is refused.
Got: it founds a cluster, in which a sold seat is sold again.
Cause: only a call from its cluster tells the emptied server that it had one.
In the control its peers run.
"""
import signal, time

import by_hand, rig


def find_fault(folder):
    fleet = by_hand.Fleet(folder, 3)
    first, *peers = fleet.servers
    fleet.ok("insert", "seat", "ann")
    for peer in [] if rig.CONTROL else peers:
        peer.process.send_signal(signal.SIGSTOP)
    fleet.join = first.address
    first.kill()
    first.wipe()
    for server in first, fleet.add(), fleet.add():
        server.start()
    time.sleep(8)
    fleet("init", cluster=first.address)
    if fleet("insert", "seat", "bob", "--timeout", 3, cluster=first.address).returncode == 0:
        return "init founded a second cluster, and ann's seat was sold again"


rig.main(find_fault)
