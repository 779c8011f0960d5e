"""Marks a test that shows a bug which is not fixed yet. README.md lists them.

Such a test sets up the bug with ordinary assertions, which must hold, and then states the broken
promise with `promise`. So only that failure is expected.
"""

import pytest


class BrokenPromise(Exception):
    pass


def known_issue(bug, always=True):
    """`bug` is an ID, such as "H9". Unless it shows `always`, the test may also pass."""
    return pytest.mark.xfail(reason=f"known issue {bug}", raises=BrokenPromise, strict=always)


def promise(is_kept, evidence=""):
    if not is_kept:
        raise BrokenPromise(evidence)
