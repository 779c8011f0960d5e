# R17: the refill that rescue prints did not work

`--only-absent` needs `--at` if the folder has a rollback, and names the instant before it.
Below feature level 4 it inserts each row, with a hold's time left by this machine's clock.

- **Found by** testers of backups and of the operator's tools.
- **How it showed.** The refill restored nothing from an instant after the loss, or was refused at level 3.
- **Cause.** The latest instant was taken, and loads below level 4 always overwrite.
- **Fix.** As above.
- **Test.** `test_a_standby_stops_before_a_rescue_of_the_first_cluster`, `test_only_absent_works_below_level_4`.
