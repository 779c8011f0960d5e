"""The arguments and the result of a claim."""

from collections.abc import Iterable
from typing import NamedTuple

from . import _native
from ._arguments import Data, flag, items_of, milliseconds, unsigned, wrong_type
from ._calls import Call, Identity
from ._results import NO, No, Result
from ._step_calls import StepResults, results_of
from .steps import AtomicStep, checked

# A flag of roamtree/c.h.
LEAVE_NO_SINGLE = 8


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


class Claim(NamedTuple):
    """The keys that were inserted, their end in Unix time if they have one, and each step's result."""

    keys: list[bytes]
    expires_at: float | None
    results: StepResults


class SoldOut(No):
    """A claim found no run of absent keys."""


def packed_span(span: object) -> tuple[Data, int, int, int, bool]:
    if not isinstance(span, Span):
        raise wrong_type("Each span", "a roamtree.Span", span)
    prefix, first, last, width, big_endian = span
    # A claim may have thousands, and the checks below would be most of its cost.
    if (type(first) is type(last) is type(width) is int and type(big_endian) is bool
            and not (first | last) >> 64 and not width >> 32):
        return span
    return (prefix, unsigned("first", first, 64), unsigned("last", last, 64),
            unsigned("width", width, 32), flag("big_endian", big_endian))


def claim_call(spans: Iterable[Span], count: int, value: Data, ttl: float | None,
               given_steps: Iterable[AtomicStep], leave_no_single: bool,
               identity: Identity) -> Call[Claim]:
    if isinstance(spans, Span):
        raise wrong_type("spans", "a list of spans", spans)
    steps = checked(given_steps)
    count = unsigned("count", count, 32)

    def claim_of(result: Result) -> Claim:
        results = results_of(steps, result)
        if result[1] == NO:
            raise SoldOut(f"No span has such a run of {count} absent keys.")
        rows = result[5][:count]
        return Claim([key for key, _, _ in rows], rows[0][2], results)

    flags = LEAVE_NO_SINGLE if flag("leave_no_single", leave_no_single) else 0
    arguments = (tuple(map(packed_span, items_of("spans", spans))), count, value, milliseconds(ttl),
                 steps, flags)
    return Call(_native.claim, arguments, identity, claim_of)
