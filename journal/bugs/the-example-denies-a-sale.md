# The tutorial's service told a buyer that he did not hold the seat that he had bought

**Status: fixed.** `hold` and `buy` in `examples/seat_service.py` succeed if they find the seat already as they would leave it.

## How it showed

Found by a tester of the clients. All servers were paused for 22 s during a `buy`, which gave 503. The buyer asked again and got 409, "you do not hold that seat", though it was sold to him.

## Cause

The service sends a write twice under one request ID, and then forgets the ID. The buyer's next request is a new write, whose condition the first has made false. An HTTP answer that is lost does the same, and so did a repeated `hold`. The library was right.

## Fix

A "no" carries the entry that it found. If that is the value which the request would write, the answer is yes. `extend` was safe to repeat already, and a repeated `release` truly says that the buyer does not hold the seat.

## Cost

None. A repeated `hold` does not lengthen the first.

## Tests

The tutorial now repeats a `hold` and a `buy`, and has another buyer try the sold seat. `test_its_commands_print_what_it_shows` runs that, and fails without the fix. The original reproduction passes.
Somebody who did not write the change has checked that the tutorial only gained steps, and that every earlier one expects what it did.

## Attempt to break it

Sixteen buyers used two copies of the service through 33 faults, with pauses of 22 s, kills of the service and 922 requests that got no answer. None of 1,841 seats was sold twice, and no buyer was denied a seat that he had bought.
