"""Checks of what callers pass, so that an argument of the wrong shape raises and changes nothing.

A wrong type is a TypeError, and a value out of range is BadInput.
"""

import math
import numbers
import operator
from collections.abc import Iterable, Mapping, Sequence, Set
from decimal import Decimal
from typing import Any, TypeVar

from ._results import BadInput, Row

# A str stands for its UTF-8.
Data = bytes | str
Loadable = Row | tuple[Data, Data] | tuple[Data, Data, float | None]
# A key and a value, and an expiry time in milliseconds or zero.
PackedRow = tuple[Data, Data, int]
Item = TypeVar("Item")

MOST_INT64 = 2**63 - 1
# The latest time that a row can hold, in the year 10889.
LATEST_EXPIRY_MS = 2**48 - 1


def wrong_type(name: str, wanted: str, given: object) -> TypeError:
    return TypeError(f"{name} must be {wanted}, not {type(given).__name__}.")


def flag(name: str, given: object) -> bool:
    """Any text would count as true, "false" too."""
    if given is None or (isinstance(given, int) and given in (0, 1)):
        return bool(given)
    raise wrong_type(name, "True or False", given)


def whole_number(name: str, given: Any) -> int:
    if isinstance(given, bool) or not hasattr(given, "__index__"):
        raise wrong_type(name, "a whole number", given)
    return operator.index(given)


def int64(name: str, given: object) -> int:
    number = whole_number(name, given)
    if not -MOST_INT64 - 1 <= number <= MOST_INT64:
        raise BadInput(f"The {name} is out of range; use a signed 64-bit number.")
    return number


def unsigned(name: str, given: object, bits: int) -> int:
    """Python's C interface would cut a larger number short, with no error."""
    number = whole_number(name, given)
    if number >> bits:
        raise BadInput(f"The {name} is {'negative' if number < 0 else 'far too large'}.")
    return number


def bounds_of(least: int | None, most: int | None) -> tuple[int, int]:
    return (-MOST_INT64 - 1 if least is None else int64("min", least),
            MOST_INT64 if most is None else int64("max", most))


def items_of(name: str, given: Iterable[Item]) -> tuple[Item, ...]:
    """Their order matters, and a set has none."""
    if isinstance(given, (str, bytes, Set, Mapping)) or not isinstance(given, Iterable):
        raise wrong_type(name, "a list", given)
    return tuple(given)


def seconds_of(name: str, given: object) -> float:
    if isinstance(given, bool) or not isinstance(given, (float, int, numbers.Real, Decimal)):
        raise wrong_type(name, "a number of seconds", given)
    return given if isinstance(given, int) else float(given)


def milliseconds(seconds: float | None) -> int:
    """To the C interface zero means "none", which a zero from the caller must not become."""
    if seconds is None:
        return 0
    seconds = seconds_of("A ttl or a timeout", seconds)
    if not 0 < seconds < math.inf:
        raise BadInput(f"A time of {seconds} seconds is out of range; use a positive one, or None.")
    # To the nearest, as the command rounds, or a repeat of its write would be another write.
    # Multiplying first would itself round, and could make a tie of what is none.
    return max(round(min(round(seconds, 3) * 1000, MOST_INT64)), 1)


def bytes_of(name: str, given: object) -> bytes:
    if isinstance(given, str):
        return given.encode()
    if isinstance(given, bytes):
        return given
    raise wrong_type(name, "bytes or str", given)


def expiry_ms(expires_at: object) -> int:
    """Only None is permanent. A time at or before 1970, zero too, has ended like any other."""
    if expires_at is None:
        return 0
    time_ms = seconds_of("expires_at", expires_at) * 1000
    if not -math.inf < time_ms <= LATEST_EXPIRY_MS:
        raise BadInput(f"An expires_at of {expires_at} is out of range; give seconds since 1970, "
                       "not milliseconds, or None for a permanent row.")
    return max(round(time_ms), 1)


def packed_row(row: Any) -> PackedRow:
    # Text of two letters would pass for a key and a value, and so would a dict or a set of two.
    is_text = isinstance(row, (str, bytes, bytearray, memoryview))
    if is_text or not isinstance(row, (tuple, Sequence)):
        raise wrong_type("Each row", "(key, value) or (key, value, expires_at)", row)
    if len(row) not in (2, 3):
        raise TypeError(f"A row has {len(row)} items; give (key, value) or (key, value, expires_at).")
    return row[0], row[1], expiry_ms(row[2]) if len(row) == 3 else 0


def packed_rows(rows: Iterable[Loadable] | Mapping[Any, Data]) -> tuple[PackedRow, ...]:
    if isinstance(rows, (str, bytes)):
        raise wrong_type("rows", "rows or a dict", rows)
    return tuple(map(packed_row, rows.items() if isinstance(rows, Mapping) else rows))
