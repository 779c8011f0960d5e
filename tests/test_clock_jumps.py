"""Wall clocks jump, or are wrong after a reboot. No hold may end early."""

import time

import pytest
from harness import BAD_INPUT, NO, PATIENTLY, UNKNOWN, request_id, wait_until

HOUR_S = 3600
DAY_S = 24 * HOUR_S


def take_a_hold_and_leave_a_retry_record(fleet):
    """Returns the write that has the record. Its key is absent, unless it runs again."""
    fleet("insert", "hold", "alice", "--ttl", HOUR_S, *PATIENTLY)
    sale = ("insert", "seat", "alice", "--request-id", request_id(), *PATIENTLY)
    fleet(*sale)
    fleet("delete", "seat", *PATIENTLY)
    return sale


def set_two_clocks(fleet, error_s):
    for server in fleet.servers[:2]:
        server.set_dials(wall_error_s=error_s)


def test_a_brief_jump_is_harmless(new_fleet):
    fleet = new_fleet()
    sale = take_a_hold_and_leave_a_retry_record(fleet)
    set_two_clocks(fleet, DAY_S)
    # Homes look for records to purge every two seconds.
    time.sleep(3)
    assert fleet("get", "hold", *PATIENTLY).stdout == "alice\n"
    assert "is 86400 s ahead of the time" in fleet("status").stdout
    fleet("insert", "new hold", "bob", "--ttl", HOUR_S, "--request-id", request_id(), *PATIENTLY)

    set_two_clocks(fleet, 0)
    assert float(fleet("ttl", "new hold", *PATIENTLY).stdout) <= HOUR_S + 1
    fleet(*sale)
    fleet("get", "seat", *PATIENTLY, expect=NO)
    assert "wall clock" not in fleet("status").stdout


def test_so_is_one_in_which_every_process_restarts(new_fleet):
    fleet = new_fleet()
    if "No restart token" in fleet.servers[0].log():
        pytest.skip("there is no tmpfs for restart tokens")
    sale = take_a_hold_and_leave_a_retry_record(fleet)
    fleet.kill(*fleet.servers)
    for server in fleet.servers:
        server.set_dials(wall_error_s=DAY_S)
        server.start()
    fleet("put", "plain", "bob", *PATIENTLY)
    assert fleet("get", "hold", *PATIENTLY).stdout == "alice\n"
    fleet(*sale)
    assert "is 86400 s ahead of the time" in fleet("status").stdout

    for server in fleet.servers:
        server.set_dials(wall_error_s=0)
    assert HOUR_S / 2 < float(fleet("ttl", "hold", *PATIENTLY).stdout) <= HOUR_S


def test_the_way_back_from_a_jump_that_was_followed(new_fleet):
    fleet = new_fleet(flags={"--clock-jump-wait": 1})
    sale = take_a_hold_and_leave_a_retry_record(fleet)
    set_two_clocks(fleet, DAY_S)
    wait_until(lambda: fleet(*sale, expect=None).returncode == UNKNOWN)
    assert fleet("get", "hold", *PATIENTLY).stdout == "alice\n"
    fleet("insert", "brief hold", "alice", "--ttl", 1, *PATIENTLY)
    wait_until(lambda: fleet("get", "brief hold", expect=None).returncode == NO)
    assert "ahead of this machine's" in fleet("reset-time", expect=BAD_INPUT).stderr

    set_two_clocks(fleet, 0)
    fleet.await_status(lambda status: any(group["time_ahead_ms"] for group in status["groups"]))
    assert "roamtree reset-time" in fleet("status").stdout
    fleet("put", "plain", "bob", *PATIENTLY)
    fleet("insert", "early hold", "bob", "--ttl", HOUR_S, *PATIENTLY)

    fleet("reset-time", *PATIENTLY)
    fleet("insert", "new hold", "bob", "--ttl", HOUR_S, "--request-id", request_id(), *PATIENTLY)
    assert float(fleet("ttl", "new hold", *PATIENTLY).stdout) <= HOUR_S + 1
    fleet(*sale, expect=UNKNOWN)
    for key in ("hold", "early hold"):
        assert HOUR_S / 2 < float(fleet("ttl", key, *PATIENTLY).stdout) <= HOUR_S + 1
    for key in ("seat", "brief hold"):
        fleet("get", key, *PATIENTLY, expect=NO)
    fleet.await_health()
    fleet("verify", *PATIENTLY)


def test_a_gateway_tells_the_time_left_while_jumps_are_followed(new_fleet, new_gateway):
    fleet = new_fleet(flags={"--clock-jump-wait": 1})
    wire = new_gateway(fleet).wire()
    began = time.monotonic()
    fleet("insert", "hold", "alice", "--ttl", HOUR_S, *PATIENTLY)
    for error_s in 1000, 2000, DAY_S:
        set_two_clocks(fleet, error_s)
        end = time.monotonic() + 3
        while time.monotonic() < end:
            left_s = wire("PTTL", "hold") / 1000
            assert HOUR_S - (time.monotonic() - began) - 30 < left_s < HOUR_S + 30
    fleet.await_status(lambda status: any(
        group["next_expiry_ms"] / 1000 > time.time() + DAY_S for group in status["groups"]))


def test_status_names_the_one_clock_that_is_wrong(new_fleet):
    fleet = new_fleet()
    wrong = fleet.servers[0]
    wrong.kill()
    wrong.lose_token()
    wrong.set_dials(wall_error_s=-HOUR_S)
    wrong.start()
    note = f"The wall clock of {wrong} is 3600 s behind"
    wait_until(lambda: note in fleet("status", expect=None).stdout)
    assert fleet("status", expect=None).stdout.count("The wall clock of") == 1


@pytest.mark.parametrize("dials, is_vouched_for", [
    ({}, True), ({"has_no_time_daemon": 1}, False),
    ({"wall_error_s": DAY_S}, False), ({"wall_error_s": -DAY_S}, False)],
    ids=["synchronised", "right", "ahead", "behind"])
def test_a_power_cut_counts_only_if_synchronised_clocks_vouch_for_it(new_fleet, dials,
                                                                     is_vouched_for):
    outage_s = 5
    fleet = new_fleet()
    began = time.monotonic()
    fleet("insert", "hold", "alice", "--ttl", HOUR_S, *PATIENTLY)
    taken = time.monotonic()
    fleet.kill(*fleet.servers)
    time.sleep(outage_s)
    for server in fleet.servers:
        server.lose_token()
        server.set_dials(**dials)
        server.start()
    assert fleet("get", "hold", *PATIENTLY).stdout == "alice\n"

    asked = time.monotonic()
    counted_s = HOUR_S - float(fleet("ttl", "hold", *PATIENTLY).stdout)
    # The time left is rounded, and reckoned by the client.
    passed_s = time.monotonic() - began + 1
    if is_vouched_for:
        assert asked - taken - 1 <= counted_s <= passed_s
    else:
        assert -1 <= counted_s <= passed_s - outage_s
