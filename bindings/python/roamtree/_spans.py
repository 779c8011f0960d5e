"""Spans, as claims, `steps.insert_any` and `prepare_spans` take them."""

from collections.abc import Iterable
from typing import NamedTuple

from ._arguments import Data, flag, items_of, unsigned, wrong_type

PackedSpan = tuple[Data, int, int, int, bool]


class Span(NamedTuple):
    """The keys that are `prefix` followed by each number from `first` to `last`, both included.

    A number takes `width` bytes, with zeros before it: Span("A/", 1, 20, width=2) is A/01 to A/20.
    With `big_endian` the numbers are binary, and not decimal.
    """

    prefix: Data
    first: int
    last: int
    width: int
    big_endian: bool = False


def packed_span(span: object) -> PackedSpan:
    if not isinstance(span, Span):
        raise wrong_type("Each span", "a roamtree.Span", span)
    prefix, first, last, width, big_endian = span
    # A claim may have thousands, and the checks below would be most of its cost.
    if (type(first) is type(last) is type(width) is int and type(big_endian) is bool
            and not (first | last) >> 64 and not width >> 32):
        return span
    return (prefix, unsigned("first", first, 64), unsigned("last", last, 64),
            unsigned("width", width, 32), flag("big_endian", big_endian))


def packed_spans(spans: Iterable[Span]) -> tuple[PackedSpan, ...]:
    if isinstance(spans, Span):
        raise wrong_type("spans", "a list of spans", spans)
    return tuple(map(packed_span, items_of("spans", spans)))
