"""What calls return, and the exceptions that stand for their other outcomes."""

from collections.abc import Callable
from itertools import repeat
from typing import Any, NamedTuple
from uuid import UUID

DONE, NO, BAD_INPUT, REFUSED, UNKNOWN = range(5)

# A roamtree_result as a plain tuple, which is several times quicker to make than a named one.
Result = tuple[int, int, bytes | None, int, int, tuple[tuple[bytes, bytes, float | None], ...],
               tuple[tuple[str, int, str, str, str], ...], str, str | None, int,
               tuple[int, ...], int, int, tuple[tuple[Any, ...], str, int, int] | None]


class Entry(NamedTuple):
    """What a key holds. Unless it is permanent: its end in Unix time, and the seconds until then."""

    value: bytes
    expires_at: float | None
    ttl: float | None


class Row(NamedTuple):
    """`expires_at` is in Unix time by the servers' clocks, or None if the row is permanent."""

    key: bytes
    value: bytes
    expires_at: float | None = None


class Step(NamedTuple):
    """One node on the path of a lookup."""

    node: str
    group: int
    where: str
    move: str
    why: str


class Explanation(NamedTuple):
    entry: Entry | None
    path: list[Step]


class Counters(NamedTuple):
    packets_sent: int
    packets_received: int
    bytes_sent: int
    bytes_received: int
    ships: int
    fetches: int
    retries: int


class EndedRowsWarning(UserWarning):
    """A load skipped rows whose expiry times had passed. It stored all the others."""


class Error(Exception):
    """Any outcome but success."""


class No(Error):
    """A definite no. Nothing changed."""


class NotFound(No):
    """There was no such key to delete or to touch."""


class AlreadyExists(No):
    """An insert found `entry` in its way."""

    def __init__(self, entry: Entry) -> None:
        super().__init__(entry)
        self.entry = entry

    def __str__(self) -> str:
        return "The key is present."


class ConditionNotMet(No):
    """A conditional write found `entry`, which is None if the key was absent."""

    def __init__(self, entry: Entry | None) -> None:
        super().__init__(entry)
        self.entry = entry

    def __str__(self) -> str:
        return "The key is absent." if self.entry is None else "The key holds another value."


class BadInput(Error, ValueError):
    """The call can never succeed as it is. Nothing changed."""


class Refused(Error):
    """Unavailable or overloaded. No attempt of this call has taken or will take effect."""


class Unknown(Error):
    """The write may have taken effect. If it has a `request_id`, repeat it with that to find out."""

    def __init__(self, message: str, request_id: UUID | None = None) -> None:
        super().__init__(message)
        self.request_id = request_id


def raise_unless_answered(result: Result, request_id: str | None = None) -> None:
    """Returns only if the outcome is DONE or NO."""
    _, outcome, _, _, _, _, _, message, made_id, _, _, _, _, _ = result
    if outcome == BAD_INPUT:
        raise BadInput(message)
    if outcome == REFUSED:
        raise Refused(message)
    if outcome == UNKNOWN:
        request_id = request_id or made_id
        raise Unknown(message, UUID(request_id) if request_id else None)


def value_of(result: Result) -> bytes | None:
    raise_unless_answered(result)
    return result[2]


def entry_of(result: Result, request_id: str | None = None) -> Entry | None:
    raise_unless_answered(result, request_id)
    value, expires_at_ms, ttl_ms = result[2:5]
    if value is None:
        return None
    if expires_at_ms == 0:
        return Entry(value, None, None)
    return Entry(value, expires_at_ms / 1000, ttl_ms / 1000)


def rows_of(result: Result) -> list[Row]:
    # Row's own constructor is written in Python, and would take half of a long scan's time.
    new_row: Callable[..., Any] = tuple.__new__
    return list(map(new_row, repeat(Row), result[5]))


def explanation_of(result: Result) -> Explanation:
    return Explanation(entry_of(result), [Step(*step) for step in result[6]])
