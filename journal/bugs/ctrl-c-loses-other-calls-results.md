# With asyncio, Ctrl-C could leave other calls waiting for ever

**Status: fixed.** Results that have been taken from the library are kept until each has been handed to its caller.

## How it showed

Found by a review. An exception from a signal's handler, such as `KeyboardInterrupt`, came while the Python package was handing out a batch of results. The program carried on with its event loop, and the other calls of that batch never ended, not even at their deadlines.
`asyncio.run` handles the first Ctrl-C without an exception, so it took a second one, another signal, or a loop that the program runs itself.

## Cause

The batch, of up to 1,024 results, was held only by a `for` loop.

## Fix

A batch goes to a list within one native call, where no handler can run. A result leaves the list only after its future has it, and a descriptor stays readable until all are out, so the loop resumes after any number of exceptions.
The first version scheduled one callback instead, and a tester showed that a second exception could cancel that.

## Cost

One more descriptor for each event loop, two system calls for each batch, and a few steps of Python for each result, which were not measured. An exception inside asyncio's own code, as it schedules a task, can still strand that one task, as it can with any library.

## Tests

`test_an_exception_while_results_are_handed_out_loses_none` raises at each of the first 149 steps in turn, and fails without the fix. `test_nor_does_a_second_as_the_delivery_resumes` fails with its first version.

## Attempt to break it

A tester tried it on real processes. With real signals, one exception in each of 494 batches of 500 calls lost none. Two in quick succession stranded calls in 3 of 514 batches. That is mended as told above, and none of 1,163 such batches then lost one.
