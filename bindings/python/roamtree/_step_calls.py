"""The arguments and results of the calls that are made of steps: atomic, add and touch."""

from collections.abc import Iterable

from . import _native
from ._arguments import Data, bounds_of, int64, milliseconds
from ._calls import Call, Identity
from ._results import NO, ConditionNotMet, Entry, No, NotFound, Result, entry_of
from .steps import ADD, INSERT_ANY, INSERT_ANY_BINARY, AtomicStep, checked

# For each step: the sum of an add, the value that a get found, the keys of an insert_any, or None.
StepResults = list[int | bytes | list[bytes] | None]


class StepFailed(No):
    """`step`, whose `number` counts from 1, found `entry`, which is None if its key was absent."""

    def __init__(self, number: int, step: AtomicStep, entry: Entry | None) -> None:
        super().__init__(number, step, entry)
        self.number = number
        self.step = step
        self.entry = entry

    def __str__(self) -> str:
        if self.step.kind in (INSERT_ANY, INSERT_ANY_BINARY):
            return f"Step {self.number} failed: too few of its keys under {self.step.key!r} were absent."
        found = "nothing" if self.entry is None else repr(self.entry.value)
        return f"Step {self.number} failed: {self.step.key!r} held {found}."


class OutOfBounds(No):
    """An add would have passed a bound. The key keeps `entry`, or stays absent if that is None."""

    def __init__(self, entry: Entry | None) -> None:
        super().__init__(entry)
        self.entry = entry

    def __str__(self) -> str:
        return "The sum would pass a bound."


def results_of(steps: tuple[AtomicStep, ...], result: Result) -> StepResults:
    """Raises StepFailed if one failed."""
    if failed := result[11]:
        raise StepFailed(failed, steps[failed - 1], entry_of(result))
    results: StepResults = [None] * len(steps)
    inserted: dict[int, list[bytes]] = {}
    for (key, value, _), number in zip(result[5], result[10], strict=True):
        if not number:
            continue
        if (kind := steps[number - 1].kind) in (INSERT_ANY, INSERT_ANY_BINARY):
            results[number - 1] = keys = inserted.setdefault(number, [])
            keys.append(key)
        else:
            results[number - 1] = int(value) if kind == ADD else value
    return results


def atomic_call(given: Iterable[AtomicStep], identity: Identity) -> Call[StepResults]:
    steps = checked(given)
    return Call(_native.atomic, (steps,), identity, lambda result: results_of(steps, result))


def add_call(key: Data, delta: int, least: int | None, most: int | None, ttl: float | None,
             identity: Identity) -> Call[int]:
    def sum_of(result: Result) -> int:
        if result[1] == NO or result[2] is None:
            raise OutOfBounds(entry_of(result))
        return int(result[2])

    arguments = (key, int64("delta", delta), bounds_of(least, most), milliseconds(ttl))
    return Call(_native.add, arguments, identity, sum_of)


def touch_call(key: Data, ttl: float | None, if_value: Data | None,
               identity: Identity) -> Call[None]:
    def raise_if_no(result: Result) -> None:
        if result[1] != NO:
            return
        raise NotFound("The key is absent.") if if_value is None else ConditionNotMet(entry_of(result))

    return Call(_native.touch, (key, milliseconds(ttl), if_value), identity, raise_if_no)
