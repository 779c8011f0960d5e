# V6: a dump of one instant left out live holds

**Decided.** `dump --at-one-instant` prints every row that had not been erased at the mark, and compares no times.
Each home leaves out the holds that had ended before the dump read them, by its own time ([V3](V3-first-rows-are-no-scan.md)).

## How it showed

The tester who checked recorded calls restarted two of group 0's servers with clocks an hour ahead. The dump exited with 0, and had none of another group's holds of 30 minutes.

## The cause

It dropped each row that ended before the instant's time. That time is group 0's, and a row's end is in the time of its own group.

## The fix

The comparison is gone.

## Tests

`test_a_dump_of_one_instant_judges_no_hold_by_another_groups_time`.
