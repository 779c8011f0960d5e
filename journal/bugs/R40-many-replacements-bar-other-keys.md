# R40: many replacements made retries of other keys unknown

From feature level 8 a group has room for 4,500 bars of restores, apart from its other bars.
The command refuses the 1,001st restore in ten minutes before it changes anything, so that room does not run out.

- **Found by** a tester of the fixes to restores and rescues.
- **How it showed.** After `--replace` of 20 events within ten minutes, 4 of 20 retries of other events' sales were unknown.
- **Cause.** Each replacement sets two bars. Beyond 32, a group joined neighbours, with the keys between them.
- **Fix.** As above. A bar lasts for at most twenty minutes, since an ID may be dated ten ahead. So 2,000 ended jobs and 64 open ones set 4,128. An ended job's `fed_ms` now holds the time of its end.
- **Tests.** `test_replacements_bar_no_retry_between_their_ranges`, `test_a_restore_beyond_the_limit_is_refused_and_changes_nothing`, `FencedJob.ManyBarNoKeyBetweenTheirRangesAlsoAfterAMove`, `RestoreJobs.BeyondTheLimitOnlyARepeatRunsUntilTenMinutesHavePassed`.
- **Considered, and left.** Letting each group refuse a bar. The restore would stop half way, and a move could still bring two groups' bars together. Group 0's record counts for the whole cluster, and at the claim.
- **Cost.** There is a limit on the rate of restores. A write whose ID is no later than the last barred date searches all bars, and a slice carries those of replacements. Neither was measured.
- **What is left.** Beyond 4,500 a group still joins bars, since it must neither drop one nor grow without bound. Only commands of earlier releases, which know no limit, or a group whose time is far behind group 0's, can get there. The bars of rescues and of `reset-time` are joined beyond 32, as before.
