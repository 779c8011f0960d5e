"""With no fault, a gateway's reads of a hot key time out, if it gets both SETs and DELs while others use up the budget of rows.

Promise   With no fault, a live client's commands are served, and a hot key has no queue.
Trigger   450 clients each send a GET, a SET, or a pipeline that ends in a DEL, about three times a second, all on one key. Another
          16 repeat an EXISTS of 1,024 keys. The cluster's round trip is 70 ms. The control has no SETs.
Cause     A SET waits for every earlier DEL that has taken its place, however new, and later DELs wait for that SET. So they
          alternate in small batches.
"""
import threading

import crowds, front, rig
from crowds import GET, NEAR, SET

LONG_READERS = 16
LONG_READ = b"*1025\r\n$6\r\nexists\r\n" + b"".join(b"$4\r\n%04d\r\n" % key for key in range(1024))


def spend_the_budget(client):
    while True:
        client.sendall(LONG_READ)
        client.recv(2000)


def find_fault(folder):
    front.gateway(rig.Cluster(folder, "--memory-mib", 256, "--rtt-ms", 70))
    for _ in range(LONG_READERS):
        threading.Thread(target=spend_the_budget, args=[front.connect()], daemon=True).start()
    kinds = [(NEAR, [GET]), (NEAR, [("GET", "warm")] * 3 + [("DEL", "seat", "other")])] + ([] if rig.CONTROL else [(NEAR, [SET])])
    refused = crowds.refusals_of_the_first_kind(kinds, clients_of_each=150, seconds=25)
    if any(refused):
        return f"{sum(refused)} of {len(refused)} GETs of live clients were refused"


rig.main(find_fault)
