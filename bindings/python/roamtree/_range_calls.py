"""The arguments and results of the calls on a whole range: take, count, delete_range and prepare."""

from collections.abc import Iterable

from . import _native
from ._arguments import Data, milliseconds, unsigned
from ._calls import Call, Identity, range_of
from ._results import NO, BadInput, No, Result, Row, rows_of
from ._spans import Span, packed_spans


class _NotGiven(bytes):
    """Tells a bound that was left out from one that is empty."""


NOT_GIVEN = _NotGiven()
# As first_key() and end_of_keys() of roamtree/client.h.
FIRST_KEY = b"\0"
END_OF_KEYS = b"\xff" * 1025


def closed_range(start: Data, end: Data, prefix: Data) -> tuple[bytes, bytes]:
    """An empty bound is open to a scan, but here it could remove far more than was meant."""
    low, high = range_of(start, end, prefix)
    for name, given in (("start", start), ("end", end), ("prefix", prefix)):
        if not given and given is not NOT_GIVEN:
            raise BadInput(f"The {name} is empty; give a key, since this call removes rows.")
    if not (prefix or (start and end)):
        raise BadInput("This call removes rows, so give both start and end, or a prefix.")
    return low, high or END_OF_KEYS


def take_call(start: Data, end: Data, prefix: Data, limit: int,
              identity: Identity) -> Call[list[Row]]:
    arguments = (*closed_range(start, end, prefix), unsigned("limit", limit, 32))
    return Call(_native.take_rows, arguments, identity, rows_of)


def count_call(start: Data, end: Data, prefix: Data, timeout: float | None) -> Call[int]:
    return Call(_native.count, range_of(start, end, prefix), Identity(None, False, timeout),
                rows_spread)


def prepare_spans_call(spans: Iterable[Span], seconds: float, timeout: float | None) -> Call[int]:
    arguments = (packed_spans(spans), milliseconds(seconds))
    return Call(_native.prepare_spans, arguments, Identity(None, False, timeout), rows_spread)


def delete_range_call(start: Data, end: Data, prefix: Data, identity: Identity) -> Call[None]:
    return Call(_native.delete_range, closed_range(start, end, prefix), identity, lambda _: None)


def rows_spread(result: Result) -> int:
    if result[1] == NO:
        raise No("Some of the keys could not be moved; see `roamtree status`, and try again.")
    return result[12]


def prepare_call(start: Data, end: Data, prefix: Data, seconds: float,
                 timeout: float | None) -> Call[int]:
    arguments = (*range_of(start, end, prefix), milliseconds(seconds))
    return Call(_native.prepare, arguments, Identity(None, False, timeout), lambda result: result[12])
