# Four ways in which a watch was late, or ended early

**Decided.** A watch that is behind reads ahead by up to 1 MiB, and gathers answers for up to 100 ms.
A member that is silent or lags no longer counts as lacking a token's changes, for the minute in which the token is promised.
Homes log how long they have waited for the next review of subscriptions, so a change of leader does not begin that afresh.
The coordinator of a mark repeats its messages every 100 ms, however slow the last mark was.
The last section has the stream's figures beside its goals.

## Catching up

Seed 7100 of `slow-clock` failed on 3093864b. The first guess was that a token's legs are checked one by one. But that seed's window is one byte, so an answer has one change, and the reader stopped after each answer until the next call. A watcher went at the pace of its calls, as it also would through a series of moves.
The seed now takes 29 simulated seconds, though its schedule has changed too. A floor under the window would only have hidden this. Legs are still checked one by one.

Simulated watchers that are late rest for up to 3 s again. They keep the short rest only where the review's interval has been shrunk to 6 s or less, since a long rest may rightly end a watch there.

## A silent member

To wait for it without end would stop a backup for as long as a server is dead. To go by its silence would never give up on one that is heard but deaf.
So the home decides. If it has led for under a minute, and lacks the cursor only because it started after it, it says at which offset it started. A member's denial is final only once it has applied that far. A member that never answers is not always asked first.

## Reviews

Reviews by the group's time (f54bc92) ended nothing, and that time can leap. A note of the last review in each replica's memory would be lost in restarts.
So a home logs its wait once a second, while there are subscriptions. A change of leader delays a review by its election and at most that second.

## Marks that slowed themselves

Seeds 41400596 and 41400772 of `five-wrong-clocks` failed on 3093864b. The second was traced: about half of its marks were given up on an idle cluster. Some seeds lose half of the news of a flip, and a slow mark raised the interval between repeats to 400 ms. Both seeds had stopped failing through other changes, so only a story tests this fix.

## The goals

On 32 cores with 12 servers, once each unless stated. The limit for `onsale` is a p99 of 10 ms.

| Goal | Reached | What is missed |
|---|---|---|
| Back up 100 million rows at 3 million a second, with `onsale` within its limit | 5.7 million a second, beside 700,000 operations | **The limit:** writes' p99 was 19 ms. Without a backup it was 16 and 10, soon after the load. [Sixteen parts at once](../backups-of-one-instant.md) also gave 19 ms, so their number is not the cause. The folder shared the servers' disk; that was not tested apart |
| Following keeps up, within 10 s, for under 10% more CPU | The last instant was at most 2.2 s old. 15.1 µs an operation, against 16.0 without | Nothing that was asked. But writes' p99 was 25 ms, while reads' was 4 |
| 400 watchers see a change within 100 ms at p99, for a tenth of the capacity | 52 ms at 850,000, with no more CPU on the servers | **Probably the capacity,** which was not searched for: writes' p99 rose from 6 to 21 ms. The watchers' 400 threads share the clients' cores, but the cause was not isolated. [Polls of 40 and 50 ms](../stream-of-changes.md) were tried, and no other design |
| A takeover loses under 10 s, balances the books, and serves within a minute | With 20 million rows and `checkout` at 20,000, on six servers and a standby of three, sharing 15 cores: 0.5 s lost, done in 2.0 s, and the audit passed. Without waiting for the standby's first restore: 1.6 s lost, 25 s, and it passed | Nothing |
| No cost while unused | In three runs each at 850,000, servers took 13.6 to 13.7 µs an operation, against 12.8 to 13.2 for 2ac5234 | **Not shown.** The 5% is that of all the changes since, and the stream's share was not measured apart |
