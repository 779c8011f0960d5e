"""With no fault, a gateway refuses most pipelined writes to a hot key whose commits take over a tenth of a second.

Promise   With no fault, a live client's commands are served, and a hot key has no queue.
Trigger   54 clients each send a SET, a GET or a pipeline about three times a second, all on one key. The cluster's round trip is
          100 ms. In the control it is 20 ms.
Cause     A call waits for each write that came 0.1 s before it, so a queue grows. After a second with no reply, a connection
          counts as stalled, and its later writes are refused.
"""
import crowds, front, rig
from crowds import GET, NEAR, SET


def find_fault(folder):
    front.gateway(rig.Cluster(folder, "--memory-mib", 256, "--rtt-ms", 20 if rig.CONTROL else 100))
    kinds = [(NEAR, [SET, GET, SET]), (NEAR, [SET]), (NEAR, [GET])]
    refused = crowds.refusals_of_the_first_kind(kinds, clients_of_each=18, seconds=15)
    if any(refused):
        return f"{sum(refused)} of {len(refused)} pipelines of live clients were refused"


rig.main(find_fault)
