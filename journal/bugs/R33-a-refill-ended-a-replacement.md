# R33: `--only-absent` ended half of a `--replace`

A refill from the same backup is refused while a replacement is unfinished.

- **Found by** a tester of backups.
- **How it showed.** A repeat with the wrong flag exited with 0. Most rows were still bad, and the next backup replaced the good file.
- **Cause.** A refill of the same instant could supersede any job.
- **Fix.** As above. A plain scan of the cluster still gives such a job up.
- **Test.** `RestoreJobs.ARefillFromTheSameBackupDoesNotEndAReplacement`.
