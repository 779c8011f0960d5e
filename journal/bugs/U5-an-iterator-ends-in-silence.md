# U5: after an interrupted step, a Python scan or watch ended as if it were whole

**Decision.** Scans and watches are iterator objects that keep their place, and not generators.
A step that is cancelled, is interrupted or raises can be taken again.
The place is replaced in one assignment, so a signal's handler cannot leave it half changed.
Arguments are still checked at the first step. A first version checked them at the call, which broke a test of watches.

A tester of the client libraries found it. `asyncio.wait_for(anext(watch), 0.2)` timed out once, and `async for` then ended normally. Any exception finishes a generator.

Making a new generator after an exception was rejected. A handler can run just after `next()` has taken a row, which would then be lost in silence.
A watch's call that is given up also ends in the engine, and leaves its state for the next, so that cancelled steps do not pile up.

The tests are in `tests/test_giving_up.py`.

## A regression: they could not be closed

A tester of this fix found that `contextlib.closing(index.scan())` and `aclosing(index.watch())` raised `AttributeError`, since only the generators had `close` and `aclose`.
The iterators have them now. As with a generator, a closed one gives nothing more, and closing one during a step raises. The test is `test_closing_ends_a_scan_or_a_watch`.
