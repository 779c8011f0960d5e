"""The arguments and the result of a claim."""

from collections.abc import Iterable
from typing import NamedTuple

from . import _native
from ._arguments import Data, flag, milliseconds, unsigned
from ._calls import Call, Identity
from ._results import NO, No, Result
from ._spans import Span, packed_spans
from ._step_calls import StepResults, results_of
from .steps import AtomicStep, checked

# Flags of roamtree/c.h.
LEAVE_NO_SINGLE = 8
APART = 16


class Claim(NamedTuple):
    """The keys that were inserted, their end in Unix time if they have one, and each step's result."""

    keys: list[bytes]
    expires_at: float | None
    results: StepResults


class SoldOut(No):
    """A claim found no run of absent keys."""


def claim_call(spans: Iterable[Span], count: int, value: Data, ttl: float | None,
               given_steps: Iterable[AtomicStep], leave_no_single: bool, apart: bool,
               identity: Identity) -> Call[Claim]:
    packed = packed_spans(spans)
    steps = checked(given_steps)
    count = unsigned("count", count, 32)

    def claim_of(result: Result) -> Claim:
        results = results_of(steps, result)
        if result[1] == NO:
            raise SoldOut(f"The spans do not have {count} absent keys." if apart
                          else f"No span has such a run of {count} absent keys.")
        rows = result[5][:count]
        return Claim([key for key, _, _ in rows], rows[0][2], results)

    flags = LEAVE_NO_SINGLE if flag("leave_no_single", leave_no_single) else 0
    flags |= APART if flag("apart", apart) else 0
    arguments = (packed, count, value, milliseconds(ttl), steps, flags)
    return Call(_native.claim, arguments, identity, claim_of)
