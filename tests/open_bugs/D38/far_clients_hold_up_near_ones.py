"""With no fault, a gateway refuses near clients' pipelined writes to a hot key, if far clients use it too.

Promise   With no fault, a live client's commands are served, and a hot key has no queue.
Trigger   48 clients each send a SET, a GET or a pipeline about three times a second, all on one key. The cluster's round trip is
          60 ms, and half of the clients are 70 ms from the gateway. In the control all are beside it.
Cause     Probably, near calls wait for the writes that are held for far clients, until their own connections count as stalled.
"""
import collections, fcntl, os, select, struct, subprocess, time

import crowds, front, rig
from crowds import GET, NEAR, SET

HERE, FAR = "10.7.0.1", "10.7.0.2"
FAR_ROUND_TRIP_S = 0.07
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def start_far_link():
    """Packets to FAR come back from it half a round trip later, so a connection to FAR reaches HERE."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN | IFF_NO_PI))
    subprocess.run(f"ip addr add {HERE}/24 dev far && ip link set far up", shell=True, check=True)
    if os.fork():
        return
    queue = collections.deque()
    while True:
        if select.select([device], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            packet = os.read(device, 65536)
            if packet[0] >> 4 == 4:  # IPv4, whose two addresses can be swapped without changing any checksum.
                queue.append((time.monotonic() + FAR_ROUND_TRIP_S / 2, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))
        while queue and queue[0][0] <= time.monotonic():
            os.write(device, queue.popleft()[1])


def find_fault(folder):
    start_far_link()
    front.gateway(rig.Cluster(folder, "--memory-mib", 256, "--rtt-ms", 60), "--insecure", host="0.0.0.0")
    kinds = [(host, commands) for host in (NEAR, NEAR if rig.CONTROL else FAR) for commands in ([SET, GET, SET], [SET], [GET])]
    refused = crowds.refusals_of_the_first_kind(kinds, clients_of_each=8, seconds=15)
    if any(refused):
        return f"{sum(refused)} of {len(refused)} pipelines of near clients were refused"


rig.main(find_fault)
