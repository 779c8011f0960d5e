"""The iterators of a scan and of a watch, which get their items from a series of calls.

An exception finishes a generator, whose next step then looks like the end of the items. These keep
their place instead, so a step that has failed, or was cancelled or interrupted, can be taken again.
"""

from collections.abc import Awaitable, Callable, Iterator
from typing import Generic, NamedTuple, Self, TypeVar

from ._calls import Arguments, Operation
from ._results import Result, raise_unless_answered

Item = TypeVar("Item")


class Request(NamedTuple, Generic[Item]):
    """One call of a series. `read` is given its arguments and its result."""

    operation: Operation
    arguments: Arguments
    read: Callable[[Arguments, Result], "Place[Item]"]


class Place(NamedTuple, Generic[Item]):
    """What is left of a series: some items, then perhaps a failure, then perhaps a call for more."""

    items: Iterator[Item]
    failure: Result | None
    request: Request[Item] | None


class Series(Generic[Item]):
    def __init__(self, first: Callable[[], Request[Item] | None]) -> None:
        self._first = first
        self._start: Place[Item] = Place(iter(()), None, None)
        # Replaced as a whole, since a signal's handler may raise between any two statements.
        self._place = self._start
        self._is_waiting = False

    def _check_is_idle(self) -> None:
        if self._is_waiting:
            raise RuntimeError("Another step of this iterator has yet to end.")

    def _end(self) -> None:
        self._check_is_idle()
        self._place = Place(iter(()), None, None)

    def _next_request(self) -> Request[Item] | None:
        self._check_is_idle()
        if self._place is self._start:
            return self._first()
        items, failure, request = self._place
        if failure is not None:
            self._place = Place(items, None, request)
            raise_unless_answered(failure)
        return request


class BlockingSeries(Series[Item]):
    def __init__(self, call: Callable[[Operation, Arguments], Result],
                 first: Callable[[], Request[Item] | None]) -> None:
        super().__init__(first)
        self._call = call

    def close(self) -> None:
        self._end()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Item:
        while True:
            # After next(), a signal's handler could run, and the item would be lost.
            for item in self._place.items:
                return item
            if (request := self._next_request()) is None:
                raise StopIteration
            operation, arguments, read = request
            try:
                self._is_waiting = True
                self._place = read(arguments, self._call(operation, arguments))
            finally:
                self._is_waiting = False


class AsyncSeries(Series[Item]):
    def __init__(self, call: Callable[[Operation, Arguments], Awaitable[Result]],
                 first: Callable[[], Request[Item] | None]) -> None:
        super().__init__(first)
        self._call = call

    async def aclose(self) -> None:
        self._end()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Item:
        while True:
            for item in self._place.items:
                return item
            if (request := self._next_request()) is None:
                raise StopAsyncIteration
            operation, arguments, read = request
            try:
                self._is_waiting = True
                self._place = read(arguments, await self._call(operation, arguments))
            finally:
                self._is_waiting = False
