# R3: a feeder ignored its wider range

A feeder must name exactly the standby's keys, and so must a takeover that names any.
A takeover with no bounds works as the guide says, and prints which keys were fed.

- **Found by** a tester of backups.
- **How it showed.** Feeder and takeover reported success for keys that were never fed.
- **Cause.** Only a narrower range was refused.
- **Fix.** `plan_restore` compares the ranges.
- **Test.** `test_a_standby_is_neither_fed_nor_taken_over_for_more_keys_than_it_has`.
