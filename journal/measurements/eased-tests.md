# Tests that had been eased

**Decision.** Each check that was loosened after a failure is strict again. A reader of the history listed them.

| Was | Is |
|---|---|
| Four tests let a hold end seconds early, since a move may change its expiry time | Two compare the times exactly, in a cluster where nothing moves. The watch's test reads the time before and after. The backup's and the claim's ask `ttl`, and allow no early end |
| `five-zone-and-one` had the usual timers | They are drawn |
| A test waited 120 s for the health that `up --replicas 5` had promised | It asserts that at once. In 1,142 looks during the 4 s after four such commands, every group had five healthy replicas |
| The expected failure of a PHP pipeline also excused an empty page | Only the delay is excused |
| Most sanitized tests read no server's log | Any process's report fails the run ([ci](../ci.md#at-release-080)). Watches, relays, five replicas and resizing run there too. The test of a hot leaf does not: under a sanitizer its leaf never became hot |
| The simulator accepted every watcher that fell behind | Only if some group has no running replica with all changes since the watch began, the token is 60 s old, subscriptions were made short, or the run may have a rescue. With a new home that disowns what it missed, 1 seed of 700 failed; without that, none of 800. For a while every run with short streams was excused, since seed 3172 had one entry that was larger than its stream. Now only such an entry counts as a loss of changes |
