"""Compares the expiry times of holds that may have moved to another group.

A move keeps a hold's time left, and not its expiry time (docs/time.md). Without synchronised clocks
the hold gains the move's delay, and each group's time may be up to a second off the wall clocks.
"""

import re
import time

MOST_BETWEEN_GROUPS_S = 2
EXPIRY_TIME = re.compile(r"(?<=\texpires=)\d+$", re.MULTILINE)


def most_drift_s(began):
    """How far moves since `began`, a time.monotonic(), may have changed an expiry time."""
    return time.monotonic() - began + MOST_BETWEEN_GROUPS_S


def assert_same_rows(dump, other, began):
    """The two dumps are equal, but for what moves since `began` may do to expiry times."""
    assert EXPIRY_TIME.sub("", dump) == EXPIRY_TIME.sub("", other)
    for one_ms, other_ms in zip(EXPIRY_TIME.findall(dump), EXPIRY_TIME.findall(other)):
        assert abs(int(one_ms) - int(other_ms)) / 1000 < most_drift_s(began)
