# V10: a watcher with a short timeout was refused for ever

**Decided.** After a group has been refused, a reader's next request there gets at least 5 s, however short its client's timeout is.
Its caller is still refused after each timeout meanwhile.

## How it showed

The simulator found it, in `five-lasting-pair` 77030064 on release 0.7.0. The only relay was deaf to one server for good. A watcher was refused ten times a second for 160 s, beside a healthy cluster.

## The cause

Its client's timeout was 61 ms, and every poll of group 1 ran out of that. Each began again from nothing. The group had given its keys away, so no patient call went there and found the way.
That release was patched to give the 301st poll 5 s, and nothing else. That poll was answered, and the run passed. Which hop the short polls were lost at was not found out.

The seeds that had been noted with it are from an earlier commit, and pass on 0.7.0 and now: `wrong-clocks` 41001938, `slow-clock` 41101857, `brief-jumps` 41301646, `five-wrong-clocks` 41401148 and 41401264, and `five-zone-and-one` 43000291. [Five were replayed](../measurements/seeds-of-0.7.0.md#replayed-later).

## Test

`WatchStory.AWatcherGetsOnThoughEachAnswerTakesLongerThanItsTimeout`. The seed itself takes another course now.
