# T15: two wrong clocks of five ended holds early while two servers were dead

**Status: fixed.** A majority of clocks is counted among the members, and no longer among the voters. A member that has been demoted still counts.

## How it showed

A tester of time killed two of five replicas, and rebooted two others 400 s ahead, with kernels that claimed to be synchronised. A hold of 300 s ended after 4.

## Cause

The dead had been demoted, and two of the three voters were a majority. [The fix of T12](T12-two-wrong-clocks-of-five-end-holds.md) counted voters too.

## Fix

Wall clocks vouch for an outage, set the logged lead, or relabel the time only if three of five agree. The wrong ones are anchored back in the same entry.
Two fast monotonic clocks did the same harm, so while three members have votes, the slowest of the three counts.

## Test

`FiveReplicas.NorOnceTwoOthersHaveBeenDemoted` and `.NorDoTwoFastClocksThenOutvoteTheThird` failed before the fix. The tester's script passes.

## Cost, and what is left

With two of five dead, a pause of a third machine with its clock lengthens holds unless synchronised clocks vouch for it, as with one of three dead.
If a third is silent, the last two keep the time by their monotonic clocks. The alternative is a group that commits, but can neither take nor end a hold.
