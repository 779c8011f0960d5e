"""After a brief pause, a gateway refuses most live clients' pipelines to one key, if each came in several packets.

Promise   A pause costs time, and a live client's write is refused only if a command that came 0.1 s later has gone first.
Trigger   At the end of a pause of 0.15 s, each client sends a SET of one seat and then a GET, without waiting for a reply. In the
          control it sends both in one packet.
Cause     The kernel dates only a connection's last packet. So each SET may be as old as the pause, and another its replacement.
"""
import time

import crowds, front, rig

CLIENTS = 100
COMMANDS = [crowds.PACKED_SALE, crowds.PACKED_GET]


def find_fault(folder):
    gateway = front.gateway(rig.Cluster(folder, "--memory-mib", 256))
    clients = [crowds.warm_client() for _ in range(CLIENTS)]
    time.sleep(0.3)
    return crowds.fault_after_a_pause(gateway, clients, [b"".join(COMMANDS)] if rig.CONTROL else COMMANDS)


rig.main(find_fault)
