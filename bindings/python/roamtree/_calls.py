"""What Client and AsyncClient share: opening a client, and each call's arguments and result.

The two differ only in how they wait for a result.
"""

import math
import os
from collections.abc import Callable, Iterable
from typing import Any, Self
from uuid import UUID

from . import _native
from ._results import (NO, AlreadyExists, BadInput, ConditionNotMet, Counters, Entry, NotFound,
                       Result, Row, entry_of, raise_unless_answered)

# A str stands for its UTF-8.
Data = bytes | str
RequestId = UUID | str
Loadable = Row | tuple[Data, Data] | tuple[Data, Data, float | None]
Arguments = tuple[Any, ...]
Operation = Callable[["_native.Handle | None", "_native.Queue", int, Arguments], None]

# The flags of roamtree/c.h.
IF_PRESENT, RETURN_PREVIOUS, MAKE_REQUEST_ID = 1, 2, 4
REVERSE = 1

# At most 17 MB, if every key and value is as long as it may be.
PAGE_ROWS = 1000


def new_request_id() -> UUID:
    """A UUIDv7, dated by this machine's clock, to name one write to one key."""
    return UUID(_native.new_request_id())


def milliseconds(seconds: float | None) -> int:
    """To the C interface zero means "none", which a zero from the caller must not become."""
    if seconds is None:
        return 0
    if not 0 < seconds < math.inf:
        raise BadInput(f"A time of {seconds} seconds is out of range; use a positive one, or None.")
    return min(math.ceil(seconds * 1000), 2**63 - 1)


def load_arguments(rows: Iterable[Loadable], timeout: float | None) -> Arguments:
    def convert(key: Data, value: Data, expires_at: float | None = None) -> Arguments:
        return key, value, 0 if expires_at is None else max(round(expires_at * 1000), 1)

    return tuple(convert(*row) for row in rows), milliseconds(timeout)


class Write:
    """One insert, put or delete."""

    __slots__ = ("operation", "arguments", "_request_id", "_is_conditional")

    def __init__(self, operation: Operation, key: Data, value: Data, if_value: Data | None,
                 if_present: bool, ttl: float | None, return_previous: bool,
                 request_id: RequestId | None, make_request_id: bool,
                 timeout: float | None) -> None:
        flags = ((IF_PRESENT if if_present else 0) | (RETURN_PREVIOUS if return_previous else 0)
                 | (MAKE_REQUEST_ID if make_request_id else 0))
        self._request_id = None if request_id is None else str(request_id)
        self._is_conditional = if_present or if_value is not None
        self.operation = operation
        self.arguments = (key, value, if_value, milliseconds(ttl), flags, self._request_id,
                          milliseconds(timeout))

    def finish(self, result: Result) -> Entry | None:
        """Returns what the write replaced, if that was asked for, or raises its outcome."""
        entry = entry_of(result, self._request_id)
        if result[1] != NO:
            return entry
        if self._is_conditional:
            raise ConditionNotMet(entry)
        raise NotFound("The key is absent.") if entry is None else AlreadyExists(entry)


class Pages:
    """Divides a scan into calls of at most PAGE_ROWS rows, each beginning where the last ended."""

    def __init__(self, start: Data, end: Data, prefix: Data, limit: int | None, reverse: bool,
                 timeout: float | None) -> None:
        if limit is not None and limit < 0:
            raise BadInput("The limit is negative; use None for no limit.")
        start, end, prefix = (data.encode() if isinstance(data, str) else data
                              for data in (start, end, prefix))
        self._start = max(start, prefix)
        # An empty end is open, and so lies above every other.
        self._end = min(filter(None, (end, end_of_prefix(prefix))), default=b"")
        self._reverse = reverse
        self._timeout_ms = milliseconds(timeout)
        self._rows_left = math.inf if limit is None else limit

    def next_arguments(self) -> Arguments | None:
        """None once the scan has ended."""
        if self._rows_left == 0:
            return None
        return (self._start, self._end, min(self._rows_left, PAGE_ROWS),
                REVERSE if self._reverse else 0, self._timeout_ms)

    def finish(self, result: Result) -> None:
        raise_unless_answered(result)
        rows = result[5]
        if len(rows) < PAGE_ROWS:
            self._rows_left = 0
            return
        self._rows_left -= len(rows)
        last_key = rows[-1][0]
        if self._reverse:
            self._end = last_key
        else:
            self._start = last_key + b"\0"


def end_of_prefix(prefix: bytes) -> bytes:
    """The least key above all that begin with it, or nothing if there is none."""
    stem = prefix.rstrip(b"\xff")
    return stem and stem[:-1] + bytes([stem[-1] + 1])


class BaseClient:
    def __init__(self, cluster: str | Iterable[str] | None = None, *,
                 credentials: str | os.PathLike[str] | None = None, timeout: float | None = None,
                 policy: str = "adaptive", cache_bytes: int | None = None) -> None:
        """Connects in the background. If the cluster cannot be reached, calls are refused.

        `cluster` is HOST:PORT of some servers, and `credentials` a folder from `roamtree certs`.
        They default to ROAMTREE_CLUSTER and ROAMTREE_CREDENTIALS, as for the command. `timeout` is
        for each call, and defaults to ten seconds.
        """
        if cluster is None:
            cluster = os.environ.get("ROAMTREE_CLUSTER", "")
        if credentials is None:
            credentials = os.environ.get("ROAMTREE_CREDENTIALS", "")
        if cache_bytes is not None and cache_bytes <= 0:
            raise BadInput("The cache's size is out of range; use a positive one, or None.")
        opened = _native.open(cluster if isinstance(cluster, str) else ",".join(cluster),
                              os.fsencode(credentials), milliseconds(timeout), policy,
                              cache_bytes or 0)
        if isinstance(opened, str):
            raise BadInput(opened)
        # The client closes with the last reference to this, so nothing else may keep one.
        self._handle: _native.Handle | None = opened

    def close(self) -> None:
        """Ends the calls in flight as if their deadlines had come. Later ones raise ValueError."""
        self._handle = None

    def counters(self) -> Counters:
        """Totals since the client was made, or first used in this process."""
        return Counters(*_native.counters(self._handle))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
