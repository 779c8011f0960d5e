# Y8: the guide's `--new-standby` named no cluster

- **Found by** a tester of the manual.
- **How it showed.** Typed as written after a takeover, it erased the later sales from the live cluster, and exited with 0.
- **Cause.** The command lacked `--cluster`, so it went to `$ROAMTREE_CLUSTER`. The section on going back pointed to it, though the folder and the cluster differ there.
- **Fix.** Both commands are written in full. The same mistake was in that section's `dump`, and in the dry run that was said to need no cluster. The page on disasters now says where its commands go, and those that `rescue` prints.
- **Not done.** The program could demand `--cluster` with this flag. But the guide of 0.7.0 shows it without, and scripts that follow that must keep working.
- **Tests.** `test_the_guides_commands_for_a_new_standby_erase_only_the_cluster_that_they_are_for`. `test_the_guides_commands_work` now runs with the variable set to a fourth cluster, which must stay as it was. A command that only reads would pass there, so the test also checks that each command names its cluster or clears the variable.
