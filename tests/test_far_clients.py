"""A client whose round trip is longer than any dial may take."""

import pytest
from harness import PATIENTLY, roamtree
from switchboard import OUTSIDE


def lock(fleet):
    certs = fleet.directory / "certs"
    roamtree("certs", "--dir", certs)
    fleet.credentials = certs / "operator"
    for server in fleet.servers:
        server.flags["--credentials"] = certs / "server"


@pytest.mark.parametrize("prepare", [lambda fleet: None, lock], ids=["plain", "tls"])
def test_a_far_client_is_served(new_fleet, prepare):
    fleet = new_fleet(switched=True, prepare=prepare)
    fleet("put", "seat", "alice", *PATIENTLY)
    fleet.switchboard.distance(OUTSIDE, [server.source for server in fleet.servers], 3.2)
    assert fleet("get", "seat", "--timeout", 60).stdout == "alice\n"
