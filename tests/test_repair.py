"""Under load, a cluster replaces lost servers, uses new ones, and keeps replicas apart."""

import pytest
from harness import DONE, TIMEOUT_S, assert_one_sentence
from load import under_load

QUICK_REPAIR = {"--repair-after": 2}


def report_on(server, status):
    return next((each for each in status["servers"] if each["address"] == server.address), None)


def is_in_no_group(server, status):
    return all(server.address not in group["members"] + group["leaving"]
               for group in status["groups"])


def assert_apart(status, *kinds):
    places = {server["address"]: server for server in status["servers"]}
    for group in status["groups"]:
        for kind in kinds:
            assert len({places[member][kind] for member in group["members"]}) == 3, group


def test_a_lost_server_is_replaced(new_fleet):
    fleet = new_fleet(5, QUICK_REPAIR)
    with under_load(fleet) as load:
        # Without repair, three losses in turn would leave most groups with no majority.
        for _ in range(2):
            lost = fleet.busiest()
            lost.kill()
            fleet.await_status(lambda status: status["healthy"] and is_in_no_group(lost, status))
        fleet.busiest().kill()
        load.await_progress()
        status = fleet.await_status(lambda status: status["serving"])
        assert status["under_replicated"] == [group["id"] for group in status["groups"]]
        # It returns with replicas of groups that have long since moved on.
        lost.start()


def test_a_new_server_takes_its_share(new_fleet):
    fleet = new_fleet()
    with under_load(fleet):
        newcomer = fleet.add()
        newcomer.start()

        def has_its_share(status):
            report = report_on(newcomer, status)
            return report and status["healthy"] and all(
                report[what] >= 0.75 * sum(each[what] for each in status["servers"]) / 4
                for what in ("replicas", "groups_led", "keys"))

        fleet.await_status(has_its_share)


@pytest.mark.sanitized
def test_a_drained_server_holds_nothing(new_fleet):
    fleet = new_fleet(4)
    with under_load(fleet) as load:
        leaver = fleet.busiest()
        fleet("drain", leaver.address, "--timeout", TIMEOUT_S)
        status = fleet.await_health()
        assert is_in_no_group(leaver, status) and report_on(leaver, status)["safe_to_stop"]
        fleet.await_status(lambda status: not list(leaver.disk.glob("nodes/*")))

        stayer = next(server for server in fleet.servers if server is not leaver)
        refusal = fleet("drain", stayer.address, expect=None)
        assert refusal.returncode != DONE
        assert_one_sentence(refusal, "machines")
        fleet.kill(leaver, stayer)
        load.await_progress()
        stayer.start()


def test_replicas_keep_apart(new_fleet):
    places = [("m0", "z0"), ("m0", "z0"), ("m1", "z0"), ("m2", "z1"), ("m3", "z1"), ("m4", "z2")]
    fleet = new_fleet([{"--machine": m, "--zone": z} for m, z in places], QUICK_REPAIR)

    def await_apart(condition):
        def holds(status):
            assert_apart(status, "machine", "zone")
            return status["healthy"] and condition(status)

        fleet.await_status(holds)

    with under_load(fleet) as load:
        newcomer = fleet.add({"--machine": "m4", "--zone": "z2"})
        newcomer.start()
        await_apart(lambda status: not is_in_no_group(newcomer, status))
        lost = fleet.servers[3]
        lost.kill()
        await_apart(lambda status: is_in_no_group(lost, status))

        zone = fleet.servers[:3]
        fleet.kill(*zone)
        load.await_progress()
        for server in zone:
            server.start()
        await_apart(lambda status: True)


def test_machines_are_kept_apart_without_zones(new_fleet):
    fleet = new_fleet([{"--machine": f"m{i // 2}"} for i in range(6)], QUICK_REPAIR)
    with under_load(fleet) as load:
        lost = fleet.servers[0]
        lost.kill()
        assert_apart(fleet.await_status(
            lambda status: status["healthy"] and is_in_no_group(lost, status)), "machine")
        machine = fleet.servers[2:4]
        fleet.kill(*machine)
        load.await_progress()
        for server in machine:
            server.start()


def test_safe_to_stop(new_fleet):
    fleet = new_fleet()

    def safe(status):
        return [report_on(server, status)["safe_to_stop"] for server in fleet.servers]

    with under_load(fleet) as load:
        # A rolling restart that trusts nothing but this word never stops the service.
        for index, server in enumerate(fleet.servers):
            fleet.await_status(lambda status: safe(status)[index])
            server.kill()
            load.await_progress()
            status = fleet.await_status(lambda status: status["serving"])
            assert safe(status) == [other is server for other in fleet.servers]
            assert len(status["under_replicated"]) == len(status["groups"])
            assert "under-replicated" in fleet("status").stdout
            server.start()
