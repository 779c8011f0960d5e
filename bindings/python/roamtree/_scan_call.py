"""Divides a scan into calls of at most PAGE_ROWS rows, each beginning where the last ended."""

import math
from functools import partial

from . import _native
from ._arguments import Data, flag, milliseconds, whole_number
from ._calls import PAGE_ROWS, REVERSE, Arguments, range_of
from ._results import DONE, BadInput, Result, Row, rows_of
from ._series import Place, Request


def first_page(start: Data, end: Data, prefix: Data, limit: int | None, reverse: bool,
               timeout: float | None) -> Request[Row] | None:
    if limit is not None and (limit := whole_number("limit", limit)) < 0:
        raise BadInput("The limit is negative; use None for no limit.")
    return page(*range_of(start, end, prefix), math.inf if limit is None else limit,
                REVERSE if flag("reverse", reverse) else 0, milliseconds(timeout))


def page(start: bytes, end: bytes, rows_left: float, flags: int,
         timeout_ms: int) -> Request[Row] | None:
    if rows_left == 0:
        return None
    return Request(_native.scan, (start, end, min(rows_left, PAGE_ROWS), flags, timeout_ms),
                   partial(read_page, rows_left))


def read_page(rows_left: float, arguments: Arguments, result: Result) -> Place[Row]:
    start, end, _, flags, timeout_ms = arguments
    rows = rows_of(result)
    failure = None if result[1] == DONE else result
    if failure is None and len(rows) < PAGE_ROWS:
        return Place(iter(rows), None, None)
    if rows and flags & REVERSE:
        end = rows[-1].key
    elif rows:
        start = rows[-1].key + b"\0"
    return Place(iter(rows), failure, page(start, end, rows_left - len(rows), flags, timeout_ms))
