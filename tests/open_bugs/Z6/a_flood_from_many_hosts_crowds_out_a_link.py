"""Strangers should not keep a client from connecting.

Trigger:  during the round trip of a client's handshake, 2,100 addresses each open one connection and say nothing.
Expected: the client is served.
Control:  the connections come from five addresses.
Cause:    `end_an_old_handshake` in net/ tells hosts apart only by how many handshakes each has, and then closes the oldest.
Fix:      count by subnet too, or spare the hosts that have connected before.
"""
import os, resource, sys

import rig

sys.path.append(f"{os.environ['ROAMTREE_SOURCE']}/tests")
import hostile  # noqa: E402


def find_fault(folder):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    address = rig.Cluster(folder).addresses.split(",")[0]
    query = hostile.frame(hostile.protoc("encode", b"sender: 2 control { directory_query {} }"))
    client = hostile.connect(address)
    greeting = client.recv(len(hostile.GREETING))
    hosts = [number % 5 if rig.CONTROL else number for number in range(2100)]
    flood = [hostile.connect(address, f"127.9.{host // 250}.{1 + host % 250}") for host in hosts]
    flood[-1].recv(1)
    try:
        client.sendall(greeting + query)
        is_served = client.recv(1)
    except ConnectionError:
        is_served = False
    return None if is_served else "the client's connection was closed to make room for the flood"


rig.main(find_fault)
