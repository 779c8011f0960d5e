"""Holds that were made together, in groups of which some still have a home of release 0.8.0."""

import time

import pytest
from harness import ROAMTREE, TIMEOUT_S, wait_until
from known_issues import known_issue, promise
from last_release import LAST, needs_last_release
from spread import ROWS, fill
from test_python import roamtree

steps = roamtree.steps
pytestmark = needs_last_release
HOLD_S = 0.3
# Groups whose times differ by no more are taken to agree (src/home/atomic/part_holds.cc).
TOLERANCE_S = 0.04


def mixed_fleet(new_fleet):
    fleet = new_fleet(3, {"--node-bytes": 512, "--stop-wait": TIMEOUT_S}, program=LAST)
    fill(fleet)
    for server in fleet.servers[:2]:
        server.stop()
        server.program = ROAMTREE
        server.start()
        fleet.await_health()
    return fleet


@known_issue("T20", always=False)
@pytest.mark.parametrize(("decider", "others"), [
    pytest.param(LAST, 0, id="old-decider"),
    pytest.param(ROAMTREE, 0, id="new-decider"),
    pytest.param(LAST, 1, id="old-decider-and-a-later-end")])
def test_they_last_their_time_and_end_together(new_fleet, decider, others):
    """Whether they are seen half ended turns on milliseconds between the groups' times.

    The stories of HoldsTogetherBesideAnOlderHome set those, and so test the new homes' guards.
    """
    fleet = mixed_fleet(new_fleet)
    half_ended = []
    with roamtree.Client(fleet.addresses, timeout=TIMEOUT_S, policy="ship") as index:
        def a_seat_under_each_program():
            seats = {fleet.home_of(f"{row:05}/seat").program: f"{row:05}/seat" for row in range(0, ROWS, ROWS // 20)}
            return len(seats) == 2 and seats

        def read(keys):
            return list(index.atomic([steps.get(key) for key in keys]))[:2]

        for _ in range(15):
            seats = wait_until(a_seat_under_each_program)
            pair = [seats.pop(decider), *seats.values()]
            later = [f"{pair[1]}/{number}" for number in range(others)]
            for seat in later:
                index.put(seat, "held", ttl=2)
            began = time.monotonic()
            index.atomic([steps.put(seat, "held", ttl=HOLD_S) for seat in pair])
            while all(found := read(pair + later)):
                assert time.monotonic() < began + TIMEOUT_S
            assert time.monotonic() >= began + HOLD_S - TOLERANCE_S
            if any(found):
                half_ended.append(found)
            wait_until(lambda pair=pair: not any(read(pair)))
    promise(not half_ended, half_ended)


def test_holds_that_end_in_turn_do_not_starve_an_old_decider(new_fleet):
    fleet = mixed_fleet(new_fleet)

    def a_row_under_each_program():
        rows = {fleet.home_of(f"{row:05}/").program: f"{row:05}/" for row in range(0, ROWS, ROWS // 20)}
        return len(rows) == 2 and rows

    with roamtree.Client(fleet.addresses, timeout=10, policy="ship") as index:
        for _ in range(3):
            rows = wait_until(a_row_under_each_program)
            seats = [f"{rows[ROAMTREE]}{number:03}" for number in range(150)]
            index.atomic([steps.put(seat, "held", ttl=0.1 + number / 5) for number, seat in enumerate(seats)])
            found = list(index.atomic([steps.get(key) for key in [rows[LAST], *seats]]))
            assert found[-1]
