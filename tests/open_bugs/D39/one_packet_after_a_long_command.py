"""After a brief pause, a gateway refuses most pipelines of one packet, if each connection's last command took several.

Promise   A pause costs time, and a live client's write is refused only if a command that came 0.1 s later has gone first.
Trigger   Each client sends a command of 2,000 bytes, gets its reply, and is silent for a second. At the end of a pause of 0.15 s
          it sends a SET of one seat and a GET, in one packet. In the control the earlier command is short.
Cause     A connection's count of packets is brought up to date only by a read that is late or ends a silence. So the long
          command's extra packet is charged to the pipeline.
"""
import subprocess, time

import crowds, front, rig

CLIENTS = 30


def find_fault(folder):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    gateway = front.gateway(rig.Cluster(folder, "--memory-mib", 256, "--rtt-ms", 20))
    key = b"k" * (1 if rig.CONTROL else 2000)
    clients = [crowds.warm_client(b"*2\r\n$3\r\nGET\r\n$%d\r\n%s\r\n" % (len(key), key)) for _ in range(CLIENTS)]
    time.sleep(1)
    return crowds.fault_after_a_pause(gateway, clients, [crowds.PACKED_SALE + crowds.PACKED_GET])


rig.main(find_fault)
