"""The blocking client."""

from collections.abc import Iterable, Iterator
from functools import partial

from . import _native
from ._arguments import Data, milliseconds
from ._calls import (LONGEST_WAIT_MS, Answer, Arguments, BaseClient, Call, Identity, Operation,
                     RequestId, Rows, Write, finish_load, load_arguments)
from ._claim_call import Claim, claim_call
from ._range_calls import (NOT_GIVEN, count_call, delete_range_call, prepare_call, prepare_spans_call,
                           take_call)
from ._results import Entry, Explanation, Result, Row, entry_of, explanation_of, value_of
from ._scan_call import first_page
from ._series import BlockingSeries
from ._spans import Span
from ._step_calls import StepResults, add_call, atomic_call, touch_call
from ._watch_beginning import BlockingWatchCalls
from ._watch_call import Watched, first_watch
from .steps import AtomicStep


class Client(BaseClient):
    """Make one for a process. It is safe to share between threads, and to use after fork().

    Times are in seconds. A write that Ctrl-C interrupts may still take effect, but not after this
    client's later calls on its keys.
    """

    def get(self, key: Data, *, timeout: float | None = None) -> bytes | None:
        """The key's value, or None if it is absent."""
        return value_of(self._call(_native.get, (key, milliseconds(timeout))))

    def get_entry(self, key: Data, *, timeout: float | None = None) -> Entry | None:
        """Like get, and also says when the value expires."""
        return entry_of(self._call(_native.get, (key, milliseconds(timeout))))

    # The flags of the calls below are off by default. WriteOptions and ScanOptions, in the C++
    # header roamtree/client.h, say for each what it gains, why it is off and when to turn it on.
    def insert(
        self, key: Data, value: Data, *, ttl: float | None = None,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> None:
        """Stores the value if the key is absent, and otherwise raises AlreadyExists."""
        write = Write(_native.insert, key, value, None, False, ttl, False, request_id,
                      make_request_id, timeout)
        write.finish(self._call(write.operation, write.arguments))

    def put(
        self, key: Data, value: Data, *, if_value: Data | None = None, if_present: bool = False,
        ttl: float | None = None, return_previous: bool = False,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> Entry | None:
        """Stores the value, or raises ConditionNotMet. Without `ttl`, the key becomes permanent."""
        write = Write(_native.put, key, value, if_value, if_present, ttl, return_previous,
                      request_id, make_request_id, timeout)
        return write.finish(self._call(write.operation, write.arguments))

    def delete(
        self, key: Data, *, if_value: Data | None = None, return_previous: bool = False,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> Entry | None:
        """Removes the key, or raises NotFound; with `if_value`, ConditionNotMet instead."""
        write = Write(_native.delete, key, b"", if_value, False, None, return_previous, request_id,
                      make_request_id, timeout)
        return write.finish(self._call(write.operation, write.arguments))

    def scan(
        self, start: Data = b"", end: Data = b"", *, prefix: Data = b"", limit: int | None = None,
        reverse: bool = False, timeout: float | None = None,
    ) -> Iterator[Row]:
        """The rows in [start, end) that begin with `prefix`, in order. It is not a snapshot."""
        first = partial(first_page, start, end, prefix, limit, reverse, timeout)
        return BlockingSeries(self._call, first)

    def load(self, rows: Rows, *, timeout: float | None = None) -> int:
        """Puts many rows quickly. Not atomic: after Unknown, any of them may have been stored.

        A row that has ended changes nothing. This returns how many had, and warns of any.
        """
        return finish_load(self._call(_native.load, load_arguments(rows, timeout)))

    def atomic(
        self, steps: Iterable[AtomicStep], *,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> StepResults:
        """Runs the steps at one instant and returns each one's result, or raises StepFailed."""
        identity = Identity(request_id, make_request_id, timeout)
        return self._run(atomic_call(steps, identity))

    def add(
        self, key: Data, delta: int, *, min: int | None = None, max: int | None = None,
        ttl: float | None = None, request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> int:
        """Returns the sum, or raises OutOfBounds. An absent key is 0, and only it gets `ttl`."""
        identity = Identity(request_id, make_request_id, timeout)
        return self._run(add_call(key, delta, min, max, ttl, identity))

    def touch(
        self, key: Data, *, ttl: float | None, if_value: Data | None = None,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> None:
        """Changes only when the key expires; None makes it permanent. Raises as delete does."""
        identity = Identity(request_id, make_request_id, timeout)
        self._run(touch_call(key, ttl, if_value, identity))

    def claim(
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
        return self._run(call)

    def take(
        self, start: Data = NOT_GIVEN, end: Data = NOT_GIVEN, *, prefix: Data = NOT_GIVEN,
        limit: int = 1, request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> list[Row]:
        """Removes and returns the first rows, if there are any. No row goes to two callers."""
        identity = Identity(request_id, make_request_id, timeout)
        return self._run(take_call(start, end, prefix, limit, identity))

    def count(
        self, start: Data = b"", end: Data = b"", *, prefix: Data = b"",
        timeout: float | None = None,
    ) -> int:
        """How many rows such a scan would find."""
        return self._run(count_call(start, end, prefix, timeout))

    def prepare(
        self, start: Data = b"", end: Data = b"", *, seconds: float, prefix: Data = b"",
        timeout: float | None = None,
    ) -> int:
        """Spreads a range that is about to be busy over the servers. Returns how many rows it has."""
        return self._run(prepare_call(start, end, prefix, seconds, timeout))

    def prepare_spans(
        self, spans: Iterable[Span], *, seconds: float, timeout: float | None = None,
    ) -> int:
        """The same for the keys of a claim's spans, though none exists yet."""
        return self._run(prepare_spans_call(spans, seconds, timeout))

    def delete_range(
        self, start: Data = NOT_GIVEN, end: Data = NOT_GIVEN, *, prefix: Data = NOT_GIVEN,
        request_id: RequestId | None = None, make_request_id: bool = False,
        timeout: float | None = None,
    ) -> None:
        """Removes every key of the range. Not atomic: after Unknown, a part may be gone."""
        identity = Identity(request_id, make_request_id, timeout)
        self._run(delete_range_call(start, end, prefix, identity))

    def watch(
        self, start: Data = b"", end: Data = b"", *, prefix: Data = b"", resume: str | None = None,
        with_rows: bool = False, whole_instants: bool = False, wait: float | None = None,
    ) -> Iterator[Watched]:
        """Every change to the range, in batches and without end. It may raise FellBehind.

        The first batch comes when the watch is in force, and an empty one after `wait` idle seconds.
        """
        first = partial(first_watch, start, end, prefix, resume, with_rows, whole_instants, wait)
        return BlockingSeries(BlockingWatchCalls(self._begin, self._call), first)

    def explain_get(self, key: Data, *, timeout: float | None = None) -> Explanation:
        """A lookup that also reports the path that it took."""
        return explanation_of(self._call(_native.explain_get, (key, milliseconds(timeout))))

    def _run(self, call: Call[Answer]) -> Answer:
        return call.finish(self._call(call.operation, call.arguments))

    def _begin(self, operation: Operation, arguments: Arguments) -> "_native.Queue":
        """Begins a call that is never given up."""
        queue = _native.new_queue()
        operation(self._handle, queue, 0, arguments)
        return queue

    def _call(self, operation: Operation, arguments: Arguments) -> Result:
        # With a queue for each call, the result of one that was interrupted reaches no other.
        queue = _native.new_queue()
        try:
            operation(self._handle, queue, 0, arguments)
            while not (results := _native.take(queue, LONGEST_WAIT_MS)):
                pass
        except BaseException:
            _native.give_up(self._handle, queue, 0)
            raise
        return results[0]
