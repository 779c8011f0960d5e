# Holds ended a little late while one member was starting and another was silent

**Status: fixed.** With [measured time](../measured-time.md), a member that starts is anchored within a round trip, and its clock counts from then. The rest describes release 0.4.0.

## How it showed

Found by the check of the promises, in two runs on a heavily loaded machine. Four holds were seen 142 to 168 ms late, and one 111 ms.
In one run a server had just restarted, while another was paused and a third cut off. In the other, two were rebooting. No clock was wrong, and no jump was logged.

## Cause

A server that has just rebooted can acknowledge writes while its clock does not yet count. It waits to hear a silent member if one of its groups has no leader without that member.
The home then has two clocks, its own and the silent member's, and dates a hold by the later ([`member_clocks.cc`](../../src/home/time/member_clocks.cc)).
It reckons the silent one by its own monotonic clock, which may be slow, so it adds a ninth of the silence, and then 20 ms for a packet's delay. In the simulator, holds were dated up to 73 ms ahead. By the code it can be about 130 ms.

A read waits for a hold's erasure only from 100 ms after that date. So if the erasure is slow too, as under load, the two delays add up.
The records do not show the holds' dates. This cause fits their faults and figures, and was reproduced in the simulator only.

## Why it is not fixed

Of two clocks either may be the right one, and the home's monotonic clock may be slow. A hold that is dated earlier could then end early, and its seat be sold twice.

Two fixes are left, and neither was tried. A new hold could wait until a second fresh clock counts, which would stop holds for as long as the member is starting. Or reads could wait for the erasure sooner, which would slow more reads of holds that are ending.

## Tests

`DoubtfulTime.KnownIssueAHoldEndsOnTimeBesideAStartingAndASilentMember` is expected to fail. A slow disk stands in for the load. No hold is seen late there if the member does not reboot, or the home still hears the other.

## Known issue

A hold that is taken while one member of its group is starting, and another fell silent less than a second ago, can last up to about 130 ms too long. Under load, reads can find it for 100 ms more. The most seen was 168 ms in all, and five holds were seen late in 25 runs of faults. No seat is sold twice, and nothing needs to be done.
