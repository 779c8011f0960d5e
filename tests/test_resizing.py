"""A cluster that has grown and shrunk back under load is as it was."""

import concurrent.futures
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from fleet import Fleet
from harness import DONE, PATIENTLY, wait_until
from load import under_load

# With the default memory a server never returns the pages that it has freed.
FLAGS = {"--repair-after": 5, "--memory-mib": 256}


def footprint(servers):
    def resident_kib(server):
        status = Path(f"/proc/{server.process.pid}/status").read_text()
        return int(re.search(r"RssAnon:\s*(\d+)", status)[1])

    sizes = subprocess.run(["du", "-smc", *(server.disk for server in servers)], capture_output=True)
    return {"memory_mib": sum(map(resident_kib, servers)) >> 10,
            "disk_mib": int(sizes.stdout.split()[-2])}


def has_settled_on(count):
    def holds(status):
        sets = {frozenset(group["members"]) for group in status["groups"][1:]}
        return status["healthy"] and len(status["groups"]) == 4 * count + 1 and len(sets) == count // 3

    return holds


def in_three_zones(count):
    return [{"--zone": f"z{number % 3}"} for number in range(count)]


def grow_and_shrink(fleet, added):
    # A drained server's address is remembered for a while.
    fleet.await_status(lambda status: len(status["servers"]) == 6)
    for server in added:
        server.start()
    fleet.await_status(has_settled_on(24))
    fleet.await_status(lambda status: sum(group["keys"] > 0 for group in status["groups"]) > 48)

    # One that gets far ahead of those in other zones is refused, until they have caught up.
    def drain(server):
        wait_until(lambda: fleet("drain", server.address, *PATIENTLY, expect=None).returncode == DONE)

    with concurrent.futures.ThreadPoolExecutor(len(added)) as pool:
        list(pool.map(drain, added))
    fleet.kill(*added)
    for server in added:
        shutil.rmtree(server.disk)
    fleet.await_status(has_settled_on(6))


@pytest.mark.sanitized
def test_a_small_cluster_doubles_and_shrinks_back(new_fleet):
    fleet = new_fleet(3, FLAGS)
    with under_load(fleet):
        added = [fleet.add({}) for _ in range(3)]
        for server in added:
            server.start()
        fleet.await_status(has_settled_on(6))
        for server in added:
            fleet("drain", server.address, *PATIENTLY)
        fleet.await_status(has_settled_on(3))


def test_a_cluster_grows_and_shrinks_three_times_and_then_repairs(new_fleet, tmp_path, request):
    fleet = new_fleet(in_three_zones(6), FLAGS)
    stayers = list(fleet.servers)
    # Caches and logs fill under load, so memory and disk are compared with a twin's that never grows.
    (tmp_path / "twin").mkdir()
    twin = Fleet(tmp_path / "twin", FLAGS)
    request.addfinalizer(twin.stop)
    for flags in in_three_zones(6):
        twin.add(flags)
    twin.found()

    with under_load(twin), under_load(fleet) as load:
        added = [fleet.add(flags) for flags in in_three_zones(18)]
        for _ in range(3):
            grow_and_shrink(fleet, added)

        # The allocator returns freed pages over some seconds.
        def is_within_a_fifth():
            used, usual = footprint(stayers), footprint(twin.servers)
            print("Resized:", used, "Its twin:", usual)
            return all(used[what] <= 1.2 * usual[what] for what in used)

        wait_until(is_within_a_fifth)
    assert load.report["errors"] == 0, load.report["examples"]

    lost = stayers[4]
    lost.kill()
    fleet.await_status(lambda status: status["healthy"] and all(
        lost.address not in group["members"] for group in status["groups"]))
