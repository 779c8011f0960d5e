# R25: a first backup through a link replaced the link

A backup follows a link even if its target has yet to be made.

- **Found by** a tester of the operator's tools.
- **How it showed.** It exited 0, and nothing reached the other volume.
- **Cause.** `weakly_canonical` leaves a dangling link as it is.
- **Fix.** The link is read first.
- **Test.** `test_a_first_backup_follows_its_link`.
