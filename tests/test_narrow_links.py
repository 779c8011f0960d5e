"""A client behind a link that stands still now and then, as TCP does after a loss."""

import pytest
from harness import PATIENTLY, lines
from known_issues import known_issue, promise
from switchboard import OUTSIDE


@pytest.mark.parametrize("where", [
    "within an answer",
    pytest.param("before it too", marks=known_issue("scans-fail-on-a-lossy-link", always=False))])
def test_a_scan_outlasts_pauses_of_its_link(new_fleet, where):
    fleet = new_fleet(switched=True)
    rows = lines((b"%04d" % number, b"v" * 1000) for number in range(1000))
    fleet("load", "-", *PATIENTLY, stdin=rows)
    # The switchboard passes 64 KiB at a time, so both pause for about as long.
    if where == "within an answer":
        fleet.switchboard.stall(OUTSIDE, 0.9)
    else:
        fleet.switchboard.throttle(OUTSIDE, 70_000)
    before = fleet.switchboard.bytes_to[OUTSIDE]
    dump = fleet("dump", expect=None)
    promise(dump.returncode == 0, "the scan was refused")
    assert len(dump.stdout.splitlines()) == 1000
    received = fleet.switchboard.bytes_to[OUTSIDE] - before
    promise(received < 1.7 * len(rows), f"{received} bytes came for {len(rows)}")
