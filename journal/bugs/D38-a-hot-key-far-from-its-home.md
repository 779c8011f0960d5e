# D38: over a long round trip, a gateway refuses most pipelined writes to a hot key

**Status: fixed.** [Rounds on a hot key](../rounds-on-a-hot-key.md) has the fix. What follows tells of the code before it.

**Found by** a tester of the gateway, with no fault. 54 clients used one key on a cluster with a round trip of 100 ms. Each command took about 2 s, and 55 of 73 pipelines (`SET`, `GET`, `SET`) were refused. At 20 ms none was.

**Far clients bring it on sooner,** which is a regression. With 48 clients, half of them 70 ms from the gateway, and a round trip of 70 ms, half of the near clients' pipelines were refused, and at 60 ms up to a quarter. None was in a build from before [D34](D34-a-held-write-had-no-place.md)'s fix, which stays because a lost sale is worse.

**Cause.** This is from reading the code. Since [D26](D26-a-hot-key-queued-for-good.md), a call waits for each write that came a tenth of a second before it. So each commit serves only that much of the queue, which grows if a commit takes longer. A connection that has had no reply for a second counts as stalled, and its waiting writes are refused because others have used the key. Since D34, near calls also wait for the writes that are held for far clients (`place_old_writes`). That is the likely cause of the regression, but it was not bisected.

**What could be done.** A longer window would widen [D25](D25-a-running-write-overtakes-a-sale.md), which loses data. Writes whose clients are shown to be still there could start together.

**Tests.** `HotKeyTest.ItHasNoQueueThoughAWriteTakesLongerThanATenthOfASecond` and `FarClientsGetNoNearOneRefused` fail without the fix.
