# R32: a retry confirmed a sale that a replacement beside a standby undid

Every job that replaces bars the used dates, whether or not it is exclusive.

- **Found by** a tester of backups.
- **How it showed.** On a standby of one event, a `--replace` of all keys undid a sale of another, whose retry was told done.
- **Cause.** The command left that bar to the groups for an exclusive job, and they set it only where no key was exclusive yet.
- **Fix.** The passes of [R26](R26-a-discarded-sale-was-confirmed.md).
- **Test.** `test_a_retry_does_not_confirm_a_sale_that_a_replace_undid_beside_a_standby`.
