# `status` said NOT SERVING ALL KEYS while a group changed its leader

**Status: fixed.** `status` and `rescue` now ask again while a group is changing its leader. No answer to a call was ever wrong.

## How it showed

Found by CI. With one of three servers down, `test_safe_to_stop` saw `status` say serving, and a moment later that a group had no leader. The machine was busy.
A loop of restarts on real processes showed 13 such reports in 24 rounds.

## Cause

After a restart, a group is handed back to its first member. `status` asked each server once, and if that fell within the hand-over, neither member reported that it led.

`rescue` had the same fault. It looks for keys with two owners only if every group has a leader, so during a hand-over it said that there was nothing to rescue.
`init`, `verify`, `drain` and `reset-time` already repeat their surveys, and `backup` makes ordinary calls.

## Fix

If every group that has no leader has a majority, both commands survey again, for up to 2 s and within their timeout ([`task.cc`](../../src/admin/task.cc)). `status` then reports the last survey.
It does not wait if a group lacks a majority, or if a server reports an outage. The status page and the metrics still show the state of the moment.

Asking again exposed a fault that a tester had also seen. A server examines its groups ten times a second, and reported what it had last found. So with full disks, a new leader could say healthy for one look.
With one full disk, it could report an outage that had passed, and name no server. Full disks are now judged when the question comes ([`outage_tracker.cc`](../../src/home/upkeep/outage_tracker.cc)).

## Cost

`status` takes up to 2 s longer, and one more survey, if a group has a majority and elects nobody, until its servers call that an outage. They never do for group 0, or for a group with no keys.

## Tests

`ChangeOfLeader.IsNoOutageToStatus` and `DoesNotKeepARescueFromAskingWhoHoldsWhichKeys` fail without the fix. The other three `ChangeOfLeader` stories show that real trouble is still reported in time.
`FullDisks.AreStillAnOutageAfterRestarts`, which is unchanged, fails if `status` asks again and full disks are judged as before. `test_safe_to_stop` is unchanged.

In 24 more restarts under load, on real processes, the old command and the new one were run side by side. The old one said not serving in 35 of 2,541 runs, and the new one in none of 2,473.

## Attempt to break it

Through 40 kills, reboots, stops and pauses of one server of three, `status` said serving in all of 778 runs, and took at most 1.1 s. With a timeout of 0.4 s it said not serving in 22 of 807. A needless `rescue --accept-data-loss` was run 322 times meanwhile and revived nothing, and none of 6,880 sales was lost. The change for full disks was only read.
