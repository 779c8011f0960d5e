# Five earlier fixes had no test

A reading of this journal found them. Each now has one, which fails with the change in the last column. None showed a new bug.

| Fix | Test | Fails if |
|---|---|---|
| [A feeder waits for its other loads](../measurements/attempts-to-break-the-stream.md) | `ChangeLoader.ReportsAFailureOnlyOnceItsOtherLoadsHaveEnded` | The loader's destructor does not wait |
| [An empty server hides its clock](a-clock-shown-too-soon.md) | `TimeInAnUpgrade.AServerWithAnEmptyDiskHidesItsClockUntilItHasReplicas` | A server with no replicas counts as knowing its groups |
| [A sender that cannot read its store gives way](../stalled-members.md) | `SnapshotTest.SoDoesOneThatCannotReadItsStoreThoughItKeepsItsTransferAlive` | Its probes do not say that it waits for its disk |
| [A backup through a server that cannot save the level has its dates](../measurements/outside-check-of-0.5.0.md) | `test_a_backup_through_a_server_that_cannot_save_the_new_level` | The backup leaves the dates out |
| A file that is cut after its check stops the restore | `test_a_file_that_is_cut_during_the_comparison_has_no_saved_row_erased` | A block that cannot be read again counts as empty |

The second looks at the server's packets in the simulator. It runs no program of 0.4.0.
