# R13: a backup that stalled replaced a newer one

A backup is refused while another holds a draft of the same file.

- **Found by** a tester who followed up leads.
- **How it showed.** Both exited 0, and the file held the older instant.
- **Cause.** The rename took no account of other backups.
- **Fix.** Each locks its draft, and then looks for other locked drafts.
- **Test.** `test_a_backup_is_refused_while_an_earlier_one_may_still_replace_its_file`.
- **Tried, and left.** Keeping a file that has appeared meanwhile is wrong when that one is the older.
