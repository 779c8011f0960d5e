"""The write of a killed program that had forked overwrites a later, confirmed one (a rest of U1).

Promise: retries.md, "Being killed: its connections are reset. A server that sees the reset drops what it has yet to read."
Trigger: a program uses its client and forks a worker, as `multiprocessing` does. Its write to a paused home is unanswered when it
  is killed. The write of its successor is confirmed by the next home, and then the old home goes on.
Cause: the reset is SO_LINGER (src/net/socket.cc), which acts when the last descriptor of a socket is closed. The child keeps
  the inherited sockets open, though it never uses them (src/client/client_impl.h), so no reset is sent.
--control forks no worker.
"""
import signal, subprocess, sys, time
import rig, roamtree

PROGRAM = """
import os, sys, time, roamtree
index = roamtree.Client()
for _ in range(5):
    index.put("seat", "free")
if sys.argv[1] == "fork" and os.fork() == 0:
    time.sleep(60)
    os._exit(0)
print(flush=True)
input()
index.put("seat", "held")
"""


def find_fault(folder):
    cluster = rig.Cluster(folder)
    cluster.wait_until_healthy()
    program = subprocess.Popen([sys.executable, "-c", PROGRAM, "alone" if rig.CONTROL else "fork"], env=cluster.env,
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    program.stdout.readline()
    address = roamtree.Client(cluster.addresses, policy="ship").explain_get("seat").path[-1].where
    home = cluster.addresses.split(",").index(address)
    cluster.signal(signal.SIGSTOP, home)
    time.sleep(0.01)
    program.stdin.write(b"\n")
    time.sleep(0.03)
    program.kill()
    program.wait()
    cluster.ok("put", "seat", "sold")
    cluster.signal(signal.SIGCONT, home)
    time.sleep(3)
    if (value := cluster.ok("get", "seat").strip()) != "sold":
        return f"the seat was sold after the program's death, and now is {value}"


rig.main(find_fault)
