"""A full disk must not spread. These mount small file systems, so they are skipped without root."""

import itertools

from harness import DONE, PATIENTLY
from test_disk_faults import mount_small_disk  # noqa: F401 (a fixture)


def rows(numbers):
    return "".join(f"key{number:07}\t{'v' * 3900}\n" for number in numbers)


def test_writes_are_refused_before_the_disks_are_full(mount_small_disk, new_fleet):
    def mount_all(fleet):
        for server in fleet.servers:
            mount_small_disk(server.disk, mib=600)

    fleet = new_fleet(prepare=mount_all)
    fleet("put", "a-seat", "alice", *PATIENTLY)

    def says_full(status):
        return any(outage["cause"] == "disks_full" for outage in status["outages"])

    for first in itertools.count(0, 1000):
        load = fleet("load", "-", "--timeout", 4, stdin=rows(range(first, first + 1000)), expect=None)
        fleet.assert_none_has_ended(fleet.servers)
        if load.returncode != DONE and says_full(fleet.await_status(bool)):
            break
    assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
    fleet("delete", "a-seat", *PATIENTLY)
    fleet.assert_none_has_ended(fleet.servers)
