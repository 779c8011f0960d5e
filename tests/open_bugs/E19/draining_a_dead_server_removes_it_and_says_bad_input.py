"""`drain` of a dead server that `status` lists removes it, but exits with 2: "is not in this cluster; give an address that status lists".

Promise: G3 (bad input changed nothing), G46.

Trigger: the server has been dead for over 30 s, and its replicas have been replaced, as is usual by the time an operator comes.
With --control it has been dead for less.

Cause: balance/planner.cc `plan` marks it as draining in `grant_requests`, and `forget` erases it in the same pass, since its silence counts from
before the drain. So `Planner::drain` never says DONE, and refuses the command's next repeat of its request.
"""
import time

import rig


def find_fault(folder):
    cluster = rig.Cluster(folder, "--servers", 4, "--repair-after", 5)
    planner = cluster.status()["groups"][0]["leader"]
    index = next(n for n, server in enumerate(cluster.servers) if server["address"] != planner)
    address = cluster.servers[index]["address"]

    def is_listed():
        return any(server["address"] == address for server in cluster.status()["servers"])

    cluster.kill(index)
    time.sleep(15 if rig.CONTROL else 35)
    if not is_listed():
        raise rig.SetUp("the server is not listed")
    done = cluster("drain", address)
    if done.returncode != 0:
        return f"drain exited with {done.returncode} ({done.stderr.strip()}), and the server is {'still' if is_listed() else 'no longer'} listed"


rig.main(find_fault)
