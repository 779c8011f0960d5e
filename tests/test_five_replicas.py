"""With five replicas any two servers may fail at once, and a zone and then one more."""

import shutil
import time

import pytest
from harness import BAD_INPUT, PATIENTLY
from load import under_load

FIVE = ("--replicas", 5)
# No repair, which would end a wait in another way.
NO_REPAIR = {"--repair-after": 3600}
# The time that docs/guarantees.md allows a group to demote its dead members.
PROMISED_S = 5


def in_three_zones(servers):
    return [{"--zone": f"zone{number % 3}"} for number in range(servers)]


@pytest.mark.parametrize("fates", [
    "dead dead", pytest.param("dead empty", marks=pytest.mark.sanitized), "dead old", "empty empty",
    "old old"])
def test_two_servers_fail_at_once(new_fleet, fates):
    fleet = new_fleet(5, NO_REPAIR, init_flags=FIVE)
    with under_load(fleet) as load:
        home = fleet.home_of("a-seat")
        victims = [home, next(server for server in fleet.servers if server is not home)]
        changes_of_disk = {}
        for server, fate in zip(victims, fates.split()):
            if fate == "old":
                changes_of_disk[server] = server.back_up()
                fleet.await_health()
            if fate == "empty":
                changes_of_disk[server] = lambda disk=server.disk: shutil.rmtree(disk)

        fleet("insert", "a-seat", "alice", *PATIENTLY)
        fleet.kill(*victims)
        for server, change_disk in changes_of_disk.items():
            change_disk()
            server.start()

        assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
        load.await_progress()
        running = len(fleet.running())
        fleet.await_status(
            lambda status: all(group["healthy_replicas"] == running for group in status["groups"]))
        for server in set(victims) - set(changes_of_disk):
            server.start()


def test_a_zone_and_then_one_more(new_fleet):
    fleet = new_fleet(in_three_zones(6), NO_REPAIR, init_flags=FIVE)
    with under_load(fleet) as load:
        zone = fleet.servers[0::3]
        fleet.kill(*zone)
        time.sleep(PROMISED_S)
        fleet("insert", "a-seat", "alice", *PATIENTLY)
        home = fleet.home_of("a-seat")
        home.kill()

        fleet.await_status(lambda status: status["serving"])
        assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
        load.await_progress()
        for server in [*zone, home]:
            server.start()


def test_two_lost_servers_are_replaced(new_fleet):
    fleet = new_fleet(7, {"--repair-after": 3}, init_flags=FIVE)
    with under_load(fleet):
        members = fleet.await_health()["groups"][0]["members"]
        fleet.kill(*map(fleet.at, members[:2]))


def test_from_three_to_five_and_back_under_load(new_fleet):
    fleet = new_fleet(in_three_zones(6))
    with under_load(fleet) as load:
        for replicas in (5, 3):
            said = fleet("replicas", replicas, *PATIENTLY).stdout
            assert said == f"Every group has {replicas} replicas.\n"
            assert fleet("replicas").stdout == f"{replicas}\n"
            status = fleet.await_health()
            assert {len(group["members"]) for group in status["groups"]} == {status["replicas"]}
            load.await_progress()
    assert load.report["errors"] == 0


@pytest.mark.parametrize("flags", [[], ["--tls"]], ids=["plain", "tls"])
def test_up_keeps_or_changes_the_number(new_cluster, flags):
    cluster = new_cluster(5, *FIVE, *flags)
    cluster("put", "seat", "alice")
    cluster.down()
    cluster.up()
    assert cluster("replicas").stdout == "5\n"
    cluster.up("--replicas", 3)
    assert cluster("replicas").stdout == "3\n"
    assert cluster("get", "seat").stdout == "alice\n"


def test_up_adds_the_servers_that_five_replicas_need(new_cluster):
    cluster = new_cluster()
    cluster.up(*FIVE)
    assert {group["healthy_replicas"] for group in cluster.status()["groups"]} == {5}


def test_numbers_that_cannot_be_had_are_refused(cluster):
    assert "3 or 5" in cluster("replicas", 4, expect=BAD_INPUT).stderr
    assert "machines" in cluster("replicas", 5, expect=BAD_INPUT).stderr
    assert "roamtree replicas 5" in cluster("init", *FIVE, expect=BAD_INPUT).stderr
    assert cluster("replicas").stdout == "3\n"
