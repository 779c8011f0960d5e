"""Processes, networks and clocks fail under load. `under_load` checks the history at the end."""

import datetime
import shutil
import time

import pytest
from harness import DONE, NO, TIMEOUT_S, PATIENTLY, REFUSED, UNKNOWN, request_id, wait_until
from load import Caller, under_load
from switchboard import OUTSIDE

LEASE_S = 0.3
YEAR_S = 366 * 24 * 3600

VICTIMS = {
    "one": lambda fleet: [fleet.home_of("a")],
    "the_busiest": lambda fleet: [fleet.busiest()],
    "all": lambda fleet: fleet.servers,
}


@pytest.mark.parametrize("who", VICTIMS)
def test_kills(new_fleet, who):
    fleet = new_fleet(4)
    with under_load(fleet) as load:
        for _ in range(3):
            load.survive_kill(VICTIMS[who](fleet))


@pytest.mark.sanitized
def test_pauses(new_fleet):
    fleet = new_fleet()
    with under_load(fleet) as load:
        for server in fleet.servers:
            server.pause()
            load.await_progress()
            # It wakes with requests waiting, and believes that it still leads.
            server.resume()
            fleet.await_health()
        for server in fleet.servers:
            server.pause()
        time.sleep(3 * LEASE_S)
        for server in fleet.servers:
            server.resume()


@pytest.mark.parametrize("way", ["both_ways", "cannot_speak", "cannot_hear"])
def test_partitions(new_fleet, way):
    fleet = new_fleet(switched=True)
    with under_load(fleet) as load:
        for _ in range(2):
            home = fleet.home_of("a")
            stranded = Caller(fleet, load.calls, SHIM_SOURCE=home.source)
            assert stranded.call("put", "a", f"before-{stranded.number}",
                                 timeout_s=TIMEOUT_S) == DONE
            minority = [home.source]
            majority = [OUTSIDE] + [other.source for other in fleet.servers if other is not home]
            if way != "cannot_hear":
                fleet.switchboard.cut(minority, majority)
            if way != "cannot_speak":
                fleet.switchboard.cut(majority, minority)

            # At once, while the home still has its lease and will put this in its log.
            start = time.monotonic_ns()
            write = ("put", "a", f"during-{stranded.number}", request_id())
            assert stranded.call(*write) in (REFUSED, UNKNOWN)
            load.await_progress()
            for _ in range(3):
                assert stranded.call("get", "a", timeout_s=1) == REFUSED
            load.calls.append({"op": "isolated", "client": stranded.number,
                               "start": start + int(LEASE_S * 1e9), "end": time.monotonic_ns()})

            fleet.switchboard.heal()
            assert stranded.call(*write, timeout_s=TIMEOUT_S) == DONE
            fleet.await_health()


def test_two_servers_lose_sight_of_each_other(new_fleet):
    fleet = new_fleet(switched=True)
    with under_load(fleet) as load:
        home = fleet.home_of("a")
        other = next(server for server in fleet.servers if server is not home)
        fleet.switchboard.cut([home.source], [other.source])
        fleet.switchboard.cut([other.source], [home.source])
        for _ in range(5):
            load.await_progress()
        fleet.switchboard.hang_up()
        fleet.switchboard.heal()


@pytest.mark.parametrize("new_disk", ["empty", "cloned"])
def test_a_replaced_machine_wakes(new_fleet, new_disk):
    fleet = new_fleet(switched=True)
    old, witness, laggard = fleet.servers
    new = fleet.add_twin(old)
    everybody = [OUTSIDE] + [server.source for server in fleet.servers]

    def isolate(server):
        fleet.switchboard.cut([server.source], everybody)
        fleet.switchboard.cut(everybody, [server.source])

    old.pause()
    if new_disk == "cloned":
        shutil.copytree(old.disk, new.disk)
    fleet.give_address_to(new)
    new.start()
    fleet.await_health()
    isolate(laggard)
    fleet("insert", "seat", "alice", *PATIENTLY)

    # The old machine and the laggard look like a majority, and neither has heard of Alice.
    new.kill()
    witness.pause()
    fleet.give_address_to(old)
    old.resume()
    assert fleet("insert", "seat", "bob", "--timeout", 3, expect=None).returncode in (REFUSED, UNKNOWN)
    wait_until(lambda: "Another process has taken this server's place" in old.log())

    witness.resume()
    fleet.await_health()
    assert fleet("get", "seat", *PATIENTLY).stdout == "alice\n"
    fleet("verify", *PATIENTLY)


@pytest.mark.parametrize("error_s", [YEAR_S, -YEAR_S], ids=["fast", "slow"])
def test_a_wrong_wall_clock(new_fleet, error_s):
    # Groups would follow at once, if they took one wrong clock for most.
    fleet = new_fleet(flags={"--clock-jump-wait": 0})
    with under_load(fleet) as load:
        hold = ("insert", "a-seat", "alice", "--request-id", request_id(), *PATIENTLY)
        fleet(*hold)
        fleet("delete", "a-seat", *PATIENTLY)

        def assert_time_is_unharmed():
            # Homes look for records to purge every two seconds.
            time.sleep(3)
            load.await_progress()
            fleet(*hold)
            fleet("get", "a-seat", *PATIENTLY, expect=NO)
            fleet("put", "a-new", "bob", "--request-id", request_id(), *PATIENTLY)
            fleet("put", "a-old", "eve", "--request-id", request_id(age_s=3600), expect=UNKNOWN)
            fleet("get", "a-old", *PATIENTLY, expect=NO)
            # A client on that machine has the wrong time too.
            neighbour = Caller(fleet, load.calls, SHIM_DIALS=home.dials)
            assert neighbour.call("put", "a", f"by-{neighbour.number}", timeout_s=TIMEOUT_S) == DONE

        home = fleet.home_of("a-seat")
        home.set_dials(wall_error_s=error_s)
        assert_time_is_unharmed()

        home.kill()
        home.start()
        fleet.await_health()
        assert not home.log().startswith(f"[{datetime.date.today():%Y-%m}"), "the shim did nothing"
        assert_time_is_unharmed()

        home.set_dials()
        assert_time_is_unharmed()
