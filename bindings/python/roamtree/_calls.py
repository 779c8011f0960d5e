"""What Client and AsyncClient share: opening a client, and each call's arguments and result.

The two differ only in how they wait for a result.
"""

import os
import warnings
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Generic, NamedTuple, Self, TypeVar
from uuid import UUID

from . import _native
from ._arguments import (MOST_INT64, Data, Loadable, bytes_of, flag, milliseconds, packed_rows,
                         whole_number, wrong_type)
from ._results import (NO, AlreadyExists, BadInput, ConditionNotMet, Counters, EndedRowsWarning,
                       Entry, NotFound, Result, entry_of, raise_unless_answered)

RequestId = UUID | str
Rows = Iterable[Loadable] | Mapping[str, Data] | Mapping[bytes, Data]
Arguments = tuple[Any, ...]
Operation = Callable[["_native.Handle | None", "_native.Queue", int, Arguments], None]
Answer = TypeVar("Answer")

# The flags of roamtree/c.h.
IF_PRESENT, RETURN_PREVIOUS, MAKE_REQUEST_ID = 1, 2, 4
REVERSE = 1

# At most 17 MB, if every key and value is as long as it may be.
PAGE_ROWS = 1000
# Python runs a signal's handler only between two waits, so this is how long Ctrl-C may take.
LONGEST_WAIT_MS = 50


def new_request_id() -> UUID:
    """A UUIDv7, dated by this machine's clock, to name one write to one key."""
    return UUID(_native.new_request_id())


def load_arguments(rows: Rows, timeout: float | None) -> Arguments:
    return packed_rows(rows), milliseconds(timeout)


def finish_load(result: Result) -> int:
    """Returns how many rows had ended, and warns of those."""
    raise_unless_answered(result)
    if ended := result[9]:
        warnings.warn(f"Skipped {ended} rows that had ended; expires_at is in seconds since 1970, "
                      "or None for a permanent row.", EndedRowsWarning, stacklevel=3)
    return ended


class Write:
    """One insert, put or delete."""

    __slots__ = ("operation", "arguments", "_request_id", "_is_conditional")

    def __init__(self, operation: Operation, key: Data, value: Data, if_value: Data | None,
                 if_present: bool, ttl: float | None, return_previous: bool,
                 request_id: RequestId | None, make_request_id: bool,
                 timeout: float | None) -> None:
        flags = ((IF_PRESENT if flag("if_present", if_present) else 0)
                 | (RETURN_PREVIOUS if flag("return_previous", return_previous) else 0)
                 | (MAKE_REQUEST_ID if flag("make_request_id", make_request_id) else 0))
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


class Identity(NamedTuple):
    """The arguments that every write has."""

    request_id: RequestId | None
    make_request_id: bool
    timeout: float | None


class Call(Generic[Answer]):
    """A call on several keys. `read` is given its result, if the outcome is DONE or NO."""

    __slots__ = ("operation", "arguments", "_request_id", "_read")

    def __init__(self, operation: Operation, arguments: Arguments, identity: Identity,
                 read: Callable[[Result], Answer]) -> None:
        flags = MAKE_REQUEST_ID if flag("make_request_id", identity.make_request_id) else 0
        self._request_id = None if identity.request_id is None else str(identity.request_id)
        self._read = read
        self.operation = operation
        self.arguments = (*arguments, (flags, self._request_id, milliseconds(identity.timeout)))

    def finish(self, result: Result) -> Answer:
        raise_unless_answered(result, self._request_id)
        return self._read(result)


def range_of(start: Data, end: Data, prefix: Data) -> tuple[bytes, bytes]:
    """The bounds of the keys in [start, end) that begin with `prefix`."""
    start, end, prefix = bytes_of("start", start), bytes_of("end", end), bytes_of("prefix", prefix)
    # An empty end is open, and so lies above every other.
    return max(start, prefix), min(filter(None, (end, end_of_prefix(prefix))), default=b"")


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
        if cache_bytes is not None and not 0 < whole_number("cache_bytes", cache_bytes) <= MOST_INT64:
            raise BadInput("The cache's size is out of range; use a positive one, or None.")
        if isinstance(cluster, (bytes, Mapping)):
            raise wrong_type("cluster", "a str or a list of them", cluster)
        opened = _native.open(cluster if isinstance(cluster, str) else ",".join(cluster),
                              os.fsencode(credentials), milliseconds(timeout), policy,
                              int(cache_bytes or 0))
        if isinstance(opened, str):
            raise BadInput(opened)
        # The client closes with the last reference to this, so nothing else may keep one.
        self._handle: _native.Handle | None = opened

    def close(self) -> None:
        """Ends the calls in flight as if their deadlines had come. Later ones raise ValueError.

        It waits up to two seconds to cancel the writes whose outcome is unknown.
        """
        self._handle = None

    def counters(self) -> Counters:
        """Totals since the client was made, or first used in this process."""
        return Counters(*_native.counters(self._handle))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()
