# D33: a cut that began as a client connected let its given-up write undo a sale

**Status: fixed.** A connection whose handshake took 0.1 s or more is dated from before that. The bound was at first 20 ms, and the cost below is of that form.

**Found by** a tester of clients. A cut of under half a second lost a handshake's last packet and a `SET`. The client gave up, and sold the key on another connection. The closed socket's retransmission then made the connection, and the `SET` ran, in 24 of 24 rounds. 0.8.0 did the same.

**Cause.** A young connection was dated no earlier than the last poll of the listener, which came after the sale. That bound is there only because the kernel's ticks are coarse, and says nothing of a handshake that is under way.

**Fix.** The bound is used only if the handshake took under two ticks. Moving it back by every round trip was considered. That would date a script's connection before its previous one's write, at a round trip of a few milliseconds, and refuse it.

**Cost.** A client that is 0.19 s or more away has its first write held, as after a silence. One that is 20 ms or more away, and closes its sending side at once, is refused if another used the key during its handshake. On a busy key that is most of them: a tester saw 89 of 96 `SET`s refused from 70 ms away, where 14 of 92 had been. The fix stays, since a lost sale is worse.

**Test.** `Arrival.AConnectionIsDatedFromBeforeAHandshakeWhoseEndWasLost` fails without the fix.
