"""The steps of `atomic`, and of `claim(..., steps=)`. See docs/several-keys.md.

    index.atomic([steps.add("limit/alice", 1, max=4), steps.insert("gala/A/01", "alice")])

A step sees what those before it have done. If one fails, none has any effect. Times are in seconds.
"""

from collections.abc import Iterable
from typing import NamedTuple

from ._arguments import Data, bounds_of, bytes_of, int64, items_of, milliseconds, unsigned, wrong_type
from ._results import BadInput
from ._spans import Span, packed_span

__all__ = ["AtomicStep", "add", "delete", "expect", "expect_absent", "expect_present", "get",
           "insert", "insert_any", "put", "touch"]

# The kinds of roamtree/c.h.
INSERT, PUT, DELETE, ADD, TOUCH, EXPECT, EXPECT_PRESENT, EXPECT_ABSENT, GET = range(1, 10)
INSERT_ANY, INSERT_ANY_BINARY = 12, 13
# As kMaxKeyBytes of roamtree/client.h.
MOST_KEY_BYTES = 1024


class AtomicStep(NamedTuple):
    """What each function of this module returns. It may be used in any number of calls."""

    kind: int
    key: bytes
    value: bytes = b""
    ttl_ms: int = 0
    delta: int = 0
    bounds: tuple[int, int] = bounds_of(None, None)


def insert(key: Data, value: Data, *, ttl: float | None = None) -> AtomicStep:
    """Fails if the key is present."""
    return AtomicStep(INSERT, bytes_of("key", key), bytes_of("value", value), milliseconds(ttl))


def insert_any(span: Span, count: int, value: Data, *, ttl: float | None = None) -> AtomicStep:
    """Inserts the first `count` absent keys of a span of at most 256, or fails if there are fewer.

    Its result is the list of those keys.
    """
    prefix, first, last, width, big_endian = packed_span(span)
    digits = max((last.bit_length() + 7) // 8, 1) if big_endian else len(str(last))
    if not digits <= width <= MOST_KEY_BYTES:
        raise BadInput(f"The span's width is {width}; use one from {digits} to {MOST_KEY_BYTES}.")
    zeros = (b"\0" if big_endian else b"0") * (width - digits)
    low, high = (number - (number >> 63 << 64) for number in (first, last))
    return AtomicStep(INSERT_ANY_BINARY if big_endian else INSERT_ANY, bytes_of("prefix", prefix) + zeros,
                      bytes_of("value", value), milliseconds(ttl), unsigned("count", count, 32), (low, high))


def put(key: Data, value: Data, *, ttl: float | None = None) -> AtomicStep:
    """Without `ttl`, the key becomes permanent."""
    return AtomicStep(PUT, bytes_of("key", key), bytes_of("value", value), milliseconds(ttl))


def delete(key: Data) -> AtomicStep:
    """Succeeds if the key is absent too."""
    return AtomicStep(DELETE, bytes_of("key", key))


def add(key: Data, delta: int, *, min: int | None = None, max: int | None = None,
        ttl: float | None = None) -> AtomicStep:
    """Its result is the sum, and it fails if that is out of bounds. `ttl` is only for a new key."""
    return AtomicStep(ADD, bytes_of("key", key), b"", milliseconds(ttl), int64("delta", delta),
                      bounds_of(min, max))


def touch(key: Data, *, ttl: float | None) -> AtomicStep:
    """Changes only when the key expires; None makes it permanent. Fails if the key is absent."""
    return AtomicStep(TOUCH, bytes_of("key", key), b"", milliseconds(ttl))


def expect(key: Data, value: Data) -> AtomicStep:
    """Fails unless the key holds exactly this."""
    return AtomicStep(EXPECT, bytes_of("key", key), bytes_of("value", value))


def expect_present(key: Data) -> AtomicStep:
    return AtomicStep(EXPECT_PRESENT, bytes_of("key", key))


def expect_absent(key: Data) -> AtomicStep:
    return AtomicStep(EXPECT_ABSENT, bytes_of("key", key))


def get(key: Data) -> AtomicStep:
    """Its result is the key's value, or None."""
    return AtomicStep(GET, bytes_of("key", key))


def checked(given: Iterable[AtomicStep]) -> tuple[AtomicStep, ...]:
    """Raises TypeError unless each was made by a function of this module."""
    if isinstance(given, AtomicStep):
        raise wrong_type("steps", "a list of steps", given)
    steps = items_of("steps", given)
    for number, step in enumerate(steps, 1):
        if not isinstance(step, AtomicStep):
            raise wrong_type(f"Step {number}", "made by roamtree.steps", step)
    return steps
