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
# A new part keeps an old decider this far from the end of a hold (src/home/atomic/older_parts.cc).
ATTEMPT_S = 0.25


def mixed_fleet(new_fleet):
    fleet = new_fleet(3, {"--node-bytes": 512, "--stop-wait": TIMEOUT_S}, program=LAST)
    fill(fleet)
    for server in fleet.servers[:2]:
        server.stop()
        server.program = ROAMTREE
        server.start()
        fleet.await_health()
    return fleet


@pytest.mark.parametrize(("decider", "others"), [
    pytest.param(LAST, 0, id="old-decider"),
    pytest.param(ROAMTREE, 0, id="new-decider"),
    pytest.param(LAST, 1, id="old-decider-and-a-later-end", marks=known_issue("T20", always=False))])
def test_no_atomic_sees_them_half_ended(new_fleet, decider, others):
    fleet = mixed_fleet(new_fleet)
    with roamtree.Client(fleet.addresses, timeout=TIMEOUT_S, policy="ship") as index:
        seats = {}

        def has_a_seat_under_each_program():
            seats.clear()
            for row in range(0, ROWS, ROWS // 20):
                seats[fleet.home_of(f"{row:05}/seat").program] = f"{row:05}/seat"
            return len(seats) == 2

        def places(pair):
            return [(last.group, last.where) for last in (index.explain_get(seat).path[-1] for seat in pair)]

        for _ in range(15):
            wait_until(has_a_seat_under_each_program)
            pair = [seats.pop(decider), *seats.values()]
            before = places(pair)
            later = [f"{pair[1]}/{number}" for number in range(others)]
            for seat in later:
                index.put(seat, "held", ttl=2)
            index.atomic([steps.put(seat, "held", ttl=0.3) for seat in pair])
            found = pair
            while all(found):
                began = time.monotonic()
                found = list(index.atomic([steps.get(seat) for seat in pair + later]))[:2]
            # Old homes keep their faults if they stall, move a hold, or come to have both seats.
            has_stalled = decider == LAST and time.monotonic() - began > ATTEMPT_S * 0.8
            promise(not any(found) or has_stalled or places(pair) != before
                    or {fleet.home_of(seat).program for seat in pair} == {LAST})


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
