# U3: a move forgot that a claim or a take was cancelled

**Decision.** From feature level 7, a session files a cancellation under a hash of its key.
So each cancelled visit has a record of its own, which moves with its key like any other.
Records of the earlier form are still honoured.
It costs some 90 bytes for each further visit that is cancelled in one group, until the session acknowledges it.

Testers of holds and of purchases found it. A claim went through groups A, B and A, and was held up on its way back. Its client cancelled all three visits, and read the seats as free. One of A's spans moved, and the late attempt took the seats.

Both cancellations in A had one name, the sequence number and a constant, so the second was dropped. The one that was kept went with the first key.

The other design was to copy a session's cancellations into every slice, and keep them too. That is a special case in three functions of a move, and this one needs none.

The test is `UnfinishedTravel.AMovePartsTwoCancellationsOfOneClaim`. No attempt failed.
