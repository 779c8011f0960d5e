# D34: a far client's write had no place while it was held, and undid a sale

**Status: fixed.** A held write has its place once it is a tenth of a second old.

**Found by** a tester of clients. At a round trip of 70 ms, an idle connection sent one `SET`, was cut off, and timed out after 0.2 s. A later command on the key was answered, and the `SET` then began, in 16 of 16 rounds. 0.8.0 did the same.

**Cause.** After a silence a write is held for four round trips, up to 400 ms. It got a place meanwhile only if it had been read late, or its client seemed to have left.

**Fix.** Before any call is judged, every held write of that age takes its place. That also covers a gateway that is paused during the hold.

**Attempts.** Giving every write its place when it is first judged was simpler, but `AWriteThatIsReadAfterALaterOneKeepsItsOrder` failed: an older write that was read next was refused, where it could have gone first. Calling the write late at its own next judgement was not built, since a call that was judged a moment before would have had a live client refused.

**Cost.** A command on a key may wait for the rest of a far client's hold, up to 0.3 s. It may wait for up to a second behind a write whose client acknowledges nothing. On one key that 30 far and 10 near clients shared, the near ones ran 373 commands in 15 s where they had run 1,743 (a round trip of 70 ms), and 247 where they had run 1,716 (200 ms). Nothing was refused, and at 5 ms nothing changed. Those runs compare all the fixes of D28 to D35 with none.

**Test.** `SequencerTest.AWriteKeepsItsPlaceWhileItIsHeld` fails without the fix.
