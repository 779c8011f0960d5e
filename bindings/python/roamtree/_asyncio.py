"""The asyncio client."""

import asyncio
import itertools
import os
import weakref
from collections import deque
from collections.abc import AsyncIterator, Iterable
from functools import partial
from typing import Any, Self

from . import _native
from ._arguments import Data, milliseconds
from ._calls import (Answer, Arguments, BaseClient, Call, Identity, Operation, RequestId,
                     Rows, Write, finish_load, load_arguments)
from ._claim_call import Claim, claim_call
from ._range_calls import (NOT_GIVEN, count_call, delete_range_call, prepare_call, prepare_spans_call,
                           take_call)
from ._results import Entry, Explanation, Refused, Result, Row, entry_of, explanation_of, value_of
from ._scan_call import first_page
from ._series import AsyncSeries
from ._spans import Span
from ._step_calls import StepResults, add_call, atomic_call, touch_call
from ._watch_beginning import AsyncWatchCalls
from ._watch_call import Watched, first_watch
from .steps import AtomicStep

# Some type checkers do not know its eventfd functions.
_linux: Any = os


class CallFuture(asyncio.Future[Result]):
    """Gives its call up as it is cancelled. Its task hears later, when other calls may have begun."""

    __slots__ = ("call",)
    call: tuple[BaseClient, "_native.Queue", int]

    def give_up(self) -> None:
        client, queue, tag = self.call
        _native.give_up(client._handle, queue, tag)

    def cancel(self, msg: Any = None) -> bool:
        self.give_up()
        return super().cancel(msg)


class Completions:
    """The calls in flight on one event loop, whose results come in batches through one descriptor.

    Only the loop's readers keep this alive, so it goes, with its descriptors, when the loop closes.
    Nothing ever removes a reader: after fork(), that would remove it from the parent's loop too.
    """

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.loop = loop
        self.queue = _native.new_queue()
        self.tags = itertools.count()
        self.futures: dict[int, asyncio.Future[Result]] = {}
        # Results that have left the queue, and have yet to reach their futures.
        self.taken: deque[Result] = deque()
        try:
            has_results = _native.fileno(self.queue)
            # Readable throughout a delivery, so the loop resumes one that was cut off.
            self.unfinished = _linux.eventfd(0, _linux.EFD_CLOEXEC | _linux.EFD_NONBLOCK)
        except OSError as error:
            raise Refused("This process has no file descriptor left for the client; "
                          "raise ulimit -n.") from error
        weakref.finalize(self, os.close, self.unfinished).atexit = False
        loop.add_reader(self.unfinished, self._deliver)
        loop.add_reader(has_results, self._deliver)

    def _deliver(self) -> None:
        # A signal's handler may raise between any two steps of Python, as at Ctrl-C. So a batch goes
        # to `taken` within one native call, and a result stays there until it has been handed over.
        _linux.eventfd_write(self.unfinished, 1)
        self.taken.extend(itertools.chain.from_iterable(map(_native.take, [self.queue], [0])))
        while self.taken:
            result = self.taken[0]
            future = self.futures.get(result[0])
            if future is not None and not future.done():
                future.set_result(result)
            self.futures.pop(result[0], None)
            self.taken.popleft()
        _linux.eventfd_read(self.unfinished)


# By the id() of the loop, since a reference from here would keep alive a loop that nobody closed.
_completions: weakref.WeakValueDictionary[int, Completions] = weakref.WeakValueDictionary()
# A child's queue has a new descriptor, which a loop that it inherited does not watch.
os.register_at_fork(after_in_child=_completions.clear)


def completions_of(loop: asyncio.AbstractEventLoop) -> Completions:
    completions = _completions.get(id(loop))
    if completions is None:
        completions = _completions[id(loop)] = Completions(loop)
    return completions


class AsyncClient(BaseClient):
    """Make one for a process. Any event loop may use it, also a new one after fork().

    Times are in seconds. A write whose task is cancelled may still take effect, but not after this
    client's later calls on its keys.
    """

    async def get(self, key: Data, *, timeout: float | None = None) -> bytes | None:
        """The key's value, or None if it is absent."""
        return value_of(await self._call(_native.get, (key, milliseconds(timeout))))

    async def get_entry(self, key: Data, *, timeout: float | None = None) -> Entry | None:
        """Like get, and also says when the value expires."""
        return entry_of(await self._call(_native.get, (key, milliseconds(timeout))))

    # The flags of the calls below are off by default. WriteOptions and ScanOptions, in the C++
    # header roamtree/client.h, say for each what it gains, why it is off and when to turn it on.
    async def insert(
        self, key: Data, value: Data, *, ttl: float | None = None,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> None:
        """Stores the value if the key is absent, and otherwise raises AlreadyExists."""
        write = Write(_native.insert, key, value, None, False, ttl, False, request_id,
                      make_request_id, timeout)
        write.finish(await self._call(write.operation, write.arguments))

    async def put(
        self, key: Data, value: Data, *, if_value: Data | None = None, if_present: bool = False,
        ttl: float | None = None, return_previous: bool = False,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> Entry | None:
        """Stores the value, or raises ConditionNotMet. Without `ttl`, the key becomes permanent."""
        write = Write(_native.put, key, value, if_value, if_present, ttl, return_previous,
                      request_id, make_request_id, timeout)
        return write.finish(await self._call(write.operation, write.arguments))

    async def delete(
        self, key: Data, *, if_value: Data | None = None, return_previous: bool = False,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> Entry | None:
        """Removes the key, or raises NotFound; with `if_value`, ConditionNotMet instead."""
        write = Write(_native.delete, key, b"", if_value, False, None, return_previous, request_id,
                      make_request_id, timeout)
        return write.finish(await self._call(write.operation, write.arguments))

    def scan(
        self, start: Data = b"", end: Data = b"", *, prefix: Data = b"", limit: int | None = None,
        reverse: bool = False, timeout: float | None = None,
    ) -> AsyncIterator[Row]:
        """The rows in [start, end) that begin with `prefix`, in order. It is not a snapshot."""
        first = partial(first_page, start, end, prefix, limit, reverse, timeout)
        return AsyncSeries(self._call, first)

    async def load(self, rows: Rows, *, timeout: float | None = None) -> int:
        """Puts many rows quickly. Not atomic: after Unknown, any of them may have been stored.

        A row that has ended changes nothing. This returns how many had, and warns of any.
        """
        return finish_load(await self._call(_native.load, load_arguments(rows, timeout)))

    async def atomic(
        self, steps: Iterable[AtomicStep], *,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> StepResults:
        """Runs the steps at one instant and returns each one's result, or raises StepFailed."""
        identity = Identity(request_id, make_request_id, timeout)
        return await self._run(atomic_call(steps, identity))

    async def add(
        self, key: Data, delta: int, *, min: int | None = None, max: int | None = None,
        ttl: float | None = None, request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> int:
        """Returns the sum, or raises OutOfBounds. An absent key is 0, and only it gets `ttl`."""
        identity = Identity(request_id, make_request_id, timeout)
        return await self._run(add_call(key, delta, min, max, ttl, identity))

    async def touch(
        self, key: Data, *, ttl: float | None, if_value: Data | None = None,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> None:
        """Changes only when the key expires; None makes it permanent. Raises as delete does."""
        identity = Identity(request_id, make_request_id, timeout)
        await self._run(touch_call(key, ttl, if_value, identity))

    async def claim(
        self, spans: Iterable[Span], count: int, value: Data, *, ttl: float | None = None,
        steps: Iterable[AtomicStep] = (), leave_no_single: bool = False, apart: bool = False,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> Claim:
        """Inserts the first `count` consecutive absent keys, or raises SoldOut or StepFailed.

        With `apart` the keys need not be neighbours.
        """
        identity = Identity(request_id, make_request_id, timeout)
        call = claim_call(spans, count, value, ttl, steps, leave_no_single, apart, identity)
        return await self._run(call)

    async def take(
        self, start: Data = NOT_GIVEN, end: Data = NOT_GIVEN, *, prefix: Data = NOT_GIVEN,
        limit: int = 1, request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> list[Row]:
        """Removes and returns the first rows, if there are any. No row goes to two callers."""
        identity = Identity(request_id, make_request_id, timeout)
        return await self._run(take_call(start, end, prefix, limit, identity))

    async def count(
        self, start: Data = b"", end: Data = b"", *, prefix: Data = b"",
        timeout: float | None = None,
    ) -> int:
        """How many rows such a scan would find."""
        return await self._run(count_call(start, end, prefix, timeout))

    async def prepare(
        self, start: Data = b"", end: Data = b"", *, seconds: float, prefix: Data = b"",
        timeout: float | None = None,
    ) -> int:
        """Spreads a range that is about to be busy over the servers. Returns how many rows it has."""
        return await self._run(prepare_call(start, end, prefix, seconds, timeout))

    async def prepare_spans(
        self, spans: Iterable[Span], *, seconds: float, timeout: float | None = None,
    ) -> int:
        """The same for the keys of a claim's spans, though none exists yet."""
        return await self._run(prepare_spans_call(spans, seconds, timeout))

    async def delete_range(
        self, start: Data = NOT_GIVEN, end: Data = NOT_GIVEN, *, prefix: Data = NOT_GIVEN,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> None:
        """Removes every key of the range. Not atomic: after Unknown, a part may be gone."""
        identity = Identity(request_id, make_request_id, timeout)
        await self._run(delete_range_call(start, end, prefix, identity))

    def watch(
        self, start: Data = b"", end: Data = b"", *, prefix: Data = b"", resume: str | None = None,
        with_rows: bool = False, whole_instants: bool = False, wait: float | None = None,
    ) -> AsyncIterator[Watched]:
        """Every change to the range, in batches and without end. It may raise FellBehind.

        The first batch comes when the watch is in force, and an empty one after `wait` idle seconds.
        """
        first = partial(first_watch, start, end, prefix, resume, with_rows, whole_instants, wait)
        return AsyncSeries(AsyncWatchCalls(self._begin, self._call), first)

    async def explain_get(self, key: Data, *, timeout: float | None = None) -> Explanation:
        """A lookup that also reports the path that it took."""
        return explanation_of(await self._call(_native.explain_get, (key, milliseconds(timeout))))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        self.close()

    async def _run(self, call: Call[Answer]) -> Answer:
        return call.finish(await self._call(call.operation, call.arguments))

    def _begin(self, operation: Operation, arguments: Arguments) -> asyncio.Future[Result]:
        """Begins a call that is never given up."""
        completions = completions_of(asyncio.get_running_loop())
        tag = next(completions.tags)
        operation(self._handle, completions.queue, tag, arguments)
        future = completions.futures[tag] = completions.loop.create_future()
        return future

    async def _call(self, operation: Operation, arguments: Arguments) -> Result:
        loop = asyncio.get_running_loop()
        completions = completions_of(loop)
        tag = next(completions.tags)
        future = CallFuture(loop=loop)
        future.call = self, completions.queue, tag
        try:
            operation(self._handle, completions.queue, tag, arguments)
            completions.futures[tag] = future
            # Only the loop may keep this alive.
            del completions
            return await future
        except BaseException:
            future.give_up()
            raise
