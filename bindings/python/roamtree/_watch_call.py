"""The arguments and results of watch. See docs/watching.md."""

from collections.abc import Callable
from functools import partial
from itertools import repeat
from typing import Any, NamedTuple

from . import _native
from ._arguments import Data, flag, milliseconds, wrong_type
from ._calls import Arguments, range_of
from ._results import NO, BadInput, No, Result, raise_unless_answered
from ._series import Place, Request

# The flags of roamtree/c.h.
WITH_ROWS, WHOLE_INSTANTS = 1, 2


class Change(NamedTuple):
    """`kind` is "put", "delete", "expire" or "delete-range", which cleared the keys in [key, end).

    Only a put has a `value`, and `expires_at` unless it is permanent. `previous` is what the key
    held before, if anything.
    """

    kind: str
    key: bytes
    value: bytes | None
    expires_at: float | None
    previous: bytes | None
    end: bytes | None


class Watched(NamedTuple):
    """Some changes, and the token that resumes after them."""

    changes: list[Change]
    token: str
    # False while more of the first rows are to come.
    in_force: bool
    # All the changes so far are known to make up one instant.
    is_instant: bool


class FellBehind(No):
    """Some changes after the last token are no longer kept. Begin again, with the rows."""


def first_watch(start: Data, end: Data, prefix: Data, resume: str | None, with_rows: bool,
                whole_instants: bool, wait: float | None) -> Request[Watched]:
    """The first of a series of calls, each of which resumes from the token of the last."""
    if resume is not None and not isinstance(resume, str):
        raise wrong_type("resume", "a str", resume)
    if resume == "":
        raise BadInput("The token is empty; use None to begin a new watch.")
    flags = ((WITH_ROWS if flag("with_rows", with_rows) else 0)
             | (WHOLE_INSTANTS if flag("whole_instants", whole_instants) else 0))
    arguments = (*range_of(start, end, prefix), resume, flags, milliseconds(wait))
    return Request(_native.watch, arguments, partial(read_watched, milliseconds(wait)))


def resumes(arguments: Arguments) -> bool:
    return arguments[2] is not None


def as_late(arguments: Arguments, result: Result) -> Result:
    """The result of a first call, for a later step than the one that made it.

    Its rows may be out of date, so they count as unfinished until the next call has caught up.
    """
    if not arguments[3] & WITH_ROWS or result[13] is None:
        return result
    changes, token, _, _ = result[13]
    return (*result[:13], (changes, token, False, False))


def read_watched(wait_ms: int, arguments: Arguments, result: Result) -> Place[Watched]:
    raise_unless_answered(result)
    if result[1] == NO or result[13] is None:
        raise FellBehind("Some changes are no longer kept; begin again with the rows.")
    changes, token, in_force, is_instant = result[13]
    # As in rows_of.
    new_change: Callable[..., Any] = tuple.__new__
    watched = Watched(list(map(new_change, repeat(Change), changes)), token, bool(in_force),
                      bool(is_instant))
    start, end, _, flags, _ = arguments
    # The call that ends the first rows must not wait for a change.
    following = (start, end, token, flags, wait_ms if in_force else 1)
    return Place(iter([watched] if changes or in_force else []), None,
                 Request(_native.watch, following, partial(read_watched, wait_ms)))
