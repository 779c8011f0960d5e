"""Finds the highest rate that is borne: no call fails, and the median is within the limit.

On a machine whose host takes much of its time, a p99 tells little, and this still compares builds.
"""

import sys
from collections.abc import Callable

STEP_S = 6
RISE = 1.2
# One bad step may be the host's fault.
MISSES_IN_A_ROW = 2
# The search gives up if no step is borne down to about a ninth of the first rate.
MOST_STEPS_DOWN = 12
# The long runs begin this far above the best step, and fall by this much at a time.
FIRST_LONG_RUN, FALL, MOST_LONG_RUNS = 1.1, 0.95, 12

# Takes a rate and its seconds, and returns what `roamtree-bench run --json` printed.
Offer = Callable[[float, int], dict]


def is_borne(result: dict, limit_ms: float) -> bool:
    p50_ms, p99_ms = (max(result[name].values()) for name in ("p50_ms", "p99_ms"))
    print(f"{result['served_per_s']:9.0f} served: p50 {p50_ms:.0f} ms, p99 {p99_ms:.0f} ms, "
          f"{result['errors']} errors", file=sys.stderr, flush=True)
    return not result["errors"] and not result["wrong_answers"] and p50_ms <= limit_ms


def highest_borne(offer: Offer, rate: float, seconds: int, limit_ms: float) -> float:
    """Climbs in short steps, and then descends until a rate holds for `seconds`.

    The climb begins at `rate`, or at the first step below it that is borne.
    Returns zero if no rate holds. Otherwise the last run was at that rate.
    """
    lower = (rate / RISE**steps for steps in range(MOST_STEPS_DOWN + 1))
    best = rate = next((step for step in lower if is_borne(offer(step, STEP_S), limit_ms)), 0.0)
    if not best:
        return 0
    misses = 0
    while misses < MISSES_IN_A_ROW:
        rate *= RISE
        if is_borne(offer(rate, STEP_S), limit_ms):
            best, misses = rate, 0
        else:
            misses += 1
    rates = [best * FIRST_LONG_RUN * FALL**falls for falls in range(MOST_LONG_RUNS)]
    return next((rate for rate in rates if is_borne(offer(rate, seconds), limit_ms)), 0)
