# Holds gain every doubt between clocks, and none of their drift

**Decision.** Without synchronised clocks, an anchor and a move take the safe end of their round trip. Wall clocks no longer decide when under 20 ms are at stake.
A hold thus gains a few milliseconds at each move. If it has over a minute left, its `expires_at` stays, and its new group owes it that time, up to 50 ms.
No hold is dated while an answering member's vote is provably over 40 ms ahead. It waits for that member to be anchored, which it hastens.
So the early ends of up to 20 ms are gone, and so are the holds that were 0.4 s late after an outage.
The simulator and the outside check allow less lateness than they did.

## Early by up to 20 ms

Wall clocks settled a round trip's doubt if it was small, so that `expires_at` stayed the same over a move. Clocks that were 12 ms wrong then cost a hold 12 ms.
The two cannot both be had: if a round trip cannot tell two groups' times apart, an unchanged end may be early.

| Option | Verdict |
|---|---|
| Give every hold 20 ms more | The loss has no bound over a chain of groups, each a little ahead of the last |
| Set the target's time back by the doubt | Ends stay as they are, but all its other holds pay, and groups drift apart until they refuse moves |
| Carry the doubt beside the rows, as a debt of the branch | Every reader of an end would need it, old clients too |
| Add the doubt to the ends | Built first. A dump then differed from its restored backup by 1 ms, and `test_backup.py` failed |
| The same, but for groups whose holds were all loaded | Built too. It spared the restored cluster, and not the one that was backed up |
| Add it to near ends, and owe it to distant ones | Chosen |

From level 5 a group keeps one debt, with the first and the last end that it is for, and its home stamps that much less between them. Nothing else needs to know: a write that meets an ended hold already waits for the stamps to reach it.
The cost is that such writes, and a `claim` or a `take` while holds are ending, wait for up to the debt. Debts add up over a chain of moves, and beyond 50 ms the ends are changed after all. Synchronised clocks that agree cause none.

**The safe bound of a move was not safe.** It took the time for which the offer had waited off the target's latest vote. But a follower's vote is as old as its answer, so a slow answer was taken off twice.
This was found by reading. Nothing is taken off now.

## Late after an outage

With two votes, the later stays for 2 s in case the third returns, which spares the holds that exist. A new hold was dated by the later, and then ended by the earlier.
Dating it by the earlier is unsafe, since the third may side with the later. Having no patience makes old holds late after every short pause.
So the patience ends when a hold needs a date, and that hold waits for two round trips. A stray member that answers nothing cannot be anchored, and has confirmed no call, so its vote is left out.
`DoubtfulTime.AHoldGainsNothingByWhatClocksLostBeforeItWasTaken` has the case.

## Ahead of right clocks after an outage

In one run of `passing-faults`, a load skipped 11 rows that had over 50 ms left, just after an outage that counted as nothing. New anchors put the votes a round trip behind the last stamp, and the relabelling then took the *votes* to the wall clocks.
So the stamp passed them by that round trip. Holds with a time to live moved with it, but a loaded row has a Unix time. The relabelling now stops short by that much.
The cause was inferred from the run's log, and `RebootsWithNoTimeDaemon.LeaveNoGroupAheadOfRightClocks` then showed it. The seed itself cannot be replayed on other code.

That mended only one of three ways to relabel. Seed 1395 then failed in the same words: a rebooted member was anchored to the vote of one that had been paused, and a `clock-jump-wait` of nothing had the group follow its wall clocks at once.
In a traced copy of that run a group ended 242 ms ahead. Every forward relabelling now stops short, that of `reset-time` too. `RebootBesideAPause.LeavesNoGroupAheadOfRightClocks` fails in 2 of its 24 seeds without that.

## A review of the last fixes of 0.5.0

| Fix | Found |
|---|---|
| A stall between two readings counts once | Sound. The home's vote is one reading, and a stall only makes the others' seem earlier |
| A new voter is anchored before the old one leaves | Sound. A silent newcomer is not waited for, which can only make holds late |
| Calls wait for every member while unanchored clocks are far apart | It left the median free to jump at a change of members (`NorDoThoseThatARepairBrings`). [Anchors](anchors-during-an-upgrade.md) replaced it |

## The checks

| Check | It allowed | Now |
|---|---|---|
| The simulator with no time daemon, against the end that an answer states | 2 s, for a move | 100 ms, for anchors. A move changes the stated end too, so it needs nothing |
| The same after a reboot | 1 s more | The same: an outage that short is never relabelled |
| A conditional write that succeeds, which is told no end | 2 s | The same: the longest move |
| Five reboots of single machines, against the time to live | 200 ms | 50 ms |
| 80 moves, against the time to live | 20 ms early, and any lateness | Not early, and 10 ms late for each |
| The outside check, while any clock is not synchronised | 300 ms | 40 ms and three times the probe's slowest call in the hold's life, up to 300 ms |

The outside check also took one write that was in doubt for an outage (G50), and had an excuse for it that missed by 1.2 ms. Reading the key meanwhile would hide an outage of writes alone.
So while a write of the probe waits, another goes each second to a key beside it, and the first that succeeds ends the stall. The excuse is gone.
