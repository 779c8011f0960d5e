"""A client behind a link that stands still now and then, as TCP does after a loss."""

import pytest
from harness import PATIENTLY, lines
from known_issues import known_issue, promise
from switchboard import OUTSIDE

ROWS = lines((b"%04d" % number, b"v" * 1000) for number in range(1000))


@pytest.fixture
def loaded(new_fleet):
    fleet = new_fleet(switched=True)
    fleet("load", "-", *PATIENTLY, stdin=ROWS)
    return fleet


def test_a_scan_outlasts_pauses_within_its_answers(loaded):
    """A busy machine also pauses between answers, so engine_test.cc checks that nothing is asked twice."""
    loaded.switchboard.stall(OUTSIDE, 0.9)
    assert loaded("dump", *PATIENTLY).stdout == ROWS


@known_issue("scans-fail-on-a-lossy-link", always=False)
def test_a_scan_asks_nothing_twice_if_its_link_pauses_before_an_answer(loaded):
    # The switchboard passes 64 KiB at a time, so each pause takes about 0.9 s.
    loaded.switchboard.throttle(OUTSIDE, 70_000)
    before = loaded.switchboard.bytes_to[OUTSIDE]
    dump = loaded("dump", expect=None)
    promise(dump.returncode == 0, "the scan was refused")
    assert len(dump.stdout.splitlines()) == 1000
    received = loaded.switchboard.bytes_to[OUTSIDE] - before
    promise(received < 1.7 * len(ROWS), f"{received} bytes came for {len(ROWS)}")
