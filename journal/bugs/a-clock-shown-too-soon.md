# A rebooted server showed its clock too soon

**Decision.** A server that has rebooted hides its clock from homes of release 0.4.0 until it has opened all its replicas, and while it has none. Before, a hold could end early in the upgrade from that release.

## The problem
`test_one_reboot_into_the_new_program_ends_no_hold` failed once on a crowded machine: a hold of 12 s was sold again after 8.6 s. Two clocks were 6 s slow, and a reboot into the new program put one of them right.

The log showed one stamp by the older home that was 6 s ahead, 28 ms after the new program had started. The stamps after it were right again. `may_mislead_older_homes` asks the open replicas, and in the first turn none is open yet. So the clock was shown until the next look, 50 ms later, and made a majority with the third.

## What was tried
The first guess was the relabelling that the new home logged two seconds later. It only kept the loss that the stamp had made.

| Copies of the test, side by side | Failed |
|---|---|
| Before | 12 of 14 |
| After | 0 of 28, and 0 of 28 in which a follower reboots |

A server with an empty disk is covered by the same rule, and has no test of its own.
