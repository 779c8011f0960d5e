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
| The simulator excused a logged lag of up to 1 s after a reboot for the holds of every group | Only for the keys that the lagging group has while it logs that lag (`UnvouchedLags`) |

## Tests that 0.11.0 changed

Each was read by somebody who did not write it.

| Test | Change | Verdict |
|---|---|---|
| The store's tests of crashes, full disks, damage and quarantine | They run for both formats | As strict. LMDB's cases keep their numbers |
| Two tests of the audit before LMDB's commits, and one of its index | They run for LMDB alone | Accepted. A page file has neither, and must instead neither spread nor hide a flipped bit |
| `AStalledCopyKeepsEachNodeOnceAndStillFinishes` | 400 nodes for a page file, with the same limit of four times | Accepted. Room is taken 64 pages at a time |
| Three tests of a salvage's warnings | A page file must give no warning, and never fall back | Stricter |
| The shim's bad page | It also fails a longer read that reaches it | Stricter |
| `ClaimStory.WaitsForAnIntentOnItsRunWhichThenAborts` | Another key comes first | Accepted. A write that fails in its deciding group no longer makes the intent that the story needs |
| `test_prepare_says_if_there_is_nothing_to_spread` | It expects exit code 1 | Accepted. The changelog names that |
| The new story of a semaphore | A tenth of its first rate, with longer holds, after it fell behind | **Not accepted alone.** The first numbers are back beside it, and showed a fault, which is fixed within one group. Across a cut, that all calls are answered is an expected failure |
| The tests of the sending thread and the spinner | Deleted with their code | Accepted |
| The gateway's tests that `MULTI`, `MSET` and `INCR` are refused | They use a command that is still lacking, and the others must now work | Accepted |
| `test_a_stop_tells_each_command_whether_it_ran` | Its keys come in pairs, so that a pipeline is many batches | Accepted. A unit test has a stop within a batch |
| `SequencerTest.CallsWaitForARunningWrite…` | Reads also wait for a write that waits | Stricter |
| W4 in the outside check: every write behind an `UNKNOWN` is refused | An unbroken run of writes may share the same `UNKNOWN`, unless all commands overlap. The changelog names that break. Another connection still checks that none takes effect without those before it | Changed by the second reader, and read by the gateway's author |
| Three widths in `WindowsTest` | They follow from a narrowing of 0.8, and are still exact | Accepted |
| The script of D22 | Its pipeline has an `INCR` behind each `SET` | Accepted. Batches had made it too quick to show the open bug |
| `Contention.ARefusalNamesTheKey…` | It must reach a new rare path, which random runs need not, since they do so only 4 times in 600 | Accepted |
| `test_a_damaged_store_is_rebuilt_in_the_room_that_it_had` | It waits for either warning of a full disk, and now also asserts that no snapshot has been installed yet. In 7 of 14 runs the server found room for an empty store at once, presumably in dead pages of its page files, and warned of the copy instead. It healed in all, and in 7 more with 128 KiB left on purpose | Changed by the second reader |
| Two tests of batches in `ConversationTest` | Their pipelines begin with a write, since [no other batch writes](../pipelines-as-batches.md#a-batch-that-writes-begins-with-a-write). One had required `UNKNOWN` behind a first `REFUSED`, which broke W4 | Stricter |
| `test_none_is_borne_far_below_the_steps` | Its cluster bears a twentieth of the first rate, and not half, which the search now finds | Accepted. The former case asserted the fault, and four new ones check the descent |
