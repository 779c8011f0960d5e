"""Makes the calls of one watch, and lets its first call outlive a step that stops waiting for it.

The client keeps the progress of a given-up call under its token. The first has none, so a caller
whose steps were all shorter than that call would begin afresh for ever.
"""

import asyncio
import itertools
import os
from collections.abc import Awaitable, Callable

from . import _native
from ._calls import LONGEST_WAIT_MS, Arguments, Operation
from ._results import Result
from ._watch_call import as_late, resumes


class BlockingWatchCalls:
    def __init__(self, begin: Callable[[Operation, Arguments], "_native.Queue"],
                 call: Callable[[Operation, Arguments], Result]) -> None:
        self._begin = begin
        self._call = call
        # With the ID of the only process in which it will end, and its result once that has come.
        self._first: tuple[int, _native.Queue, list[Result]] | None = None

    def __call__(self, operation: Operation, arguments: Arguments) -> Result:
        if resumes(arguments):
            return self._call(operation, arguments)
        is_late = True
        if self._first is None or self._first[0] != os.getpid():
            is_late = False
            self._first = os.getpid(), self._begin(operation, arguments), []
        _, queue, results = self._first
        while not results:
            # Within one native call, so that no signal's handler can make it lose the result.
            results += itertools.chain.from_iterable(map(_native.take, [queue], [LONGEST_WAIT_MS]))
        self._first = None
        return as_late(arguments, results[0]) if is_late else results[0]


class AsyncWatchCalls:
    def __init__(self, begin: Callable[[Operation, Arguments], asyncio.Future[Result]],
                 call: Callable[[Operation, Arguments], Awaitable[Result]]) -> None:
        self._begin = begin
        self._call = call
        self._first: asyncio.Future[Result] | None = None

    async def __call__(self, operation: Operation, arguments: Arguments) -> Result:
        if resumes(arguments):
            return await self._call(operation, arguments)
        is_late = True
        if self._first is None or self._first.get_loop() is not asyncio.get_running_loop():
            is_late = False
            self._first = self._begin(operation, arguments)
        result = await asyncio.shield(self._first)
        self._first = None
        return as_late(arguments, result) if is_late else result
