"""After `up` has exited with 2 for a bad flag, a plain `up` of that cluster fails too.

Promise: G3 (bad input changed nothing).

Trigger: --http-port names a port that is taken. With --control that command is left out.

Cause: cli/local_cluster.cc `start` writes the new flags to the roster at once, and `fail_to_start` does not put the old roster back.
"""
import socket

import rig


def find_fault(folder):
    cluster = rig.Cluster(folder)
    cluster.ok("down", "--dir", folder)
    with socket.create_server(("127.0.0.1", 8080)):
        if not rig.CONTROL and cluster("up", "--dir", folder, "--http-port", 8080).returncode != 2:
            raise rig.SetUp("the flag was not refused")
        if (again := cluster("up", "--dir", folder)).returncode != 0:
            return f"a plain `up` exits with {again.returncode}: {again.stderr.splitlines()[-1]}"


rig.main(find_fault)
