# D32: the reset that ended a cut passed for an acknowledgement

**Status: fixed.** The gateway reads a socket's state after its counts.

**Found by** a tester of clients, with random cuts. A pipeline was cut off and given up, and its key was sold. Its `SET` rightly waited for an acknowledgement. When the cut healed, the client's kernel reset the connection, and in about one case in 200 the `SET` began. 0.8.0 did the same.

**Cause.** One `TCP_INFO` is not of one instant. Linux reads the state before it locks the socket, and the counts afterwards. A reset in between shows an open connection with nothing unacknowledged. The tester logged exactly as many such answers as there were losses.

**Fix.** If nothing seems unacknowledged, the state is asked for again. That costs one more system call for each such check.

**Test.** `Delivery.AResetThatClearsTheCountsWhileTheyAreReadIsNoAcknowledgement` fails without the fix.
