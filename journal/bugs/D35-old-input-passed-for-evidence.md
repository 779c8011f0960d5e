# D35: a pipeline that came in a pause undid a sale that came seconds later

**Status: fixed.** A short burst shows that its client is there only if it has just come.

**Found by** a tester of clients. `GET x; SET seat` came on a new connection to a paused gateway, was cut off and given up. The seat was sold. The gateway woke, read the sale first, and then ran the old `SET`, in 12 of 12 rounds. 0.8.0 did the same.

**Cause.** Two rules each relied on the other. The `SET` was dated by the `GET`'s reply, since a reply draws evidence. But none was asked for, because reading a short burst to its end counted as evidence as of the time of reading, which was after the sale.

**Fix.** Input that may be a tenth of a second old ([D28](D28-a-write-that-came-in-a-pause.md) has the bound) is no evidence. The write then waits for the reply to be acknowledged, which may take a live client 40 ms.

**Test.** `SequencerTest.APipelineThatIsReadLateIsNoEvidenceThatItsClientIsStillThere` fails without the fix.
