# F42: holds that only waited used up the room that a full disk keeps for reads

**Status: fixed.** A group that depends on a full disk logs its time once a minute, and not once a second.

**Found by** `HoldsOnFullDisks.DoNotUseUpTheRoomByEnding`, when another change shifted its random draws. It failed on one story seed in eight before that too.

**Cause.** Each group with holds logged an entry each second, and each took a block. A dozen groups used the 8 MiB in under four minutes, and reads of ended holds were then refused.

**Cost.** While disks are full, an outage that no clock vouches for can lengthen a hold by up to a minute more. The room is still finite, and now lasts such a server some hours.

**Test.** `HoldsOnFullDisks.DoNotUseUpTheRoomByWaiting`.

The same shift failed `Budgets.CallsThatBeginTogetherCostWhatOneDoes`, which had failed on 35 of 40 other seeds: it measured 20 rounds against an idle cluster's noise. It now measures 200, with the same limits.
