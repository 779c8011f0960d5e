# A write across groups never committed on slow disks

**Status: fixed.** Every wait between homes is lengthened by twelve syncs of the group that is waited for.

With syncs of 1 s, a put took 2 s, and an `atomic` on two groups had not committed after 60 s.
A part was given 200 ms at first, and 2 s at most. A late part still pinned its keys, so the next attempt waited for that pin's abort, and was late too.
A resolution had 750 ms, so it would have been sent again for ever.

| Where to learn the time | Judgement |
|---|---|
| Let the timeout grow with the call's age, without a limit | It needs no measurement. But a group that is down would then keep the write's other keys pinned for as long |
| The deciding home's own commits | An idle home has made none, and the other group's disks may be the slow ones |
| The time of a sync that each server states in its signal | Chosen. It is there already, for every member of every group |

Taken as it was, the signal changed nothing. It counted no delay as more than 100 ms, which no longer holds for the disk. And it falls to nothing between two syncs, so a home remembers the highest that it has seen.
The median of a group's members counts, so one hung disk lengthens no timeout.
A server states at most 1 s, so a group of which this server is no member is allowed at most 12 s more.
The story is `AWriteCommitsAndIsResolvedThoughEverySyncTakesASecond`.
