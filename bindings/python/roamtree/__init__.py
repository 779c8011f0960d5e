"""The roamtree client: one ordered index, shared by many programs. See docs/python.md.

    with roamtree.Client("127.0.0.1:7400") as index:
        try:
            index.insert("event7/seat12", "alice", ttl=600)
        except roamtree.AlreadyExists as taken:
            print("held by", taken.entry.value)

Client blocks, and AsyncClient has the same methods for asyncio. Every call retries by itself until
its deadline, and a write takes effect at most once however often it is retried.
"""

from . import _native, steps
from ._asyncio import AsyncClient
from ._blocking import Client
from ._calls import new_request_id
from ._claim_call import Claim, SoldOut
from ._range_calls import END_OF_KEYS, FIRST_KEY
from ._results import (AlreadyExists, BadInput, ConditionNotMet, Counters, EndedRowsWarning, Entry,
                       Error, Explanation, No, NotFound, Refused, Row, Step, Unknown)
from ._spans import Span
from ._step_calls import OutOfBounds, StepFailed
from ._watch_call import Change, FellBehind, Watched

__version__ = _native.version()
__all__ = ["AlreadyExists", "AsyncClient", "BadInput", "Client", "ConditionNotMet", "Counters",
           "EndedRowsWarning", "Entry", "Error", "Explanation", "No", "NotFound", "Refused", "Row",
           "Step", "Unknown", "new_request_id",
           "OutOfBounds", "StepFailed", "steps",
           "Claim", "SoldOut", "Span", "END_OF_KEYS", "FIRST_KEY",
           "Change", "FellBehind", "Watched"]
