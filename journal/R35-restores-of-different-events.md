# R35: restores of different events refused each other

A process looks for rivals only among the jobs that were claimed since it last read the record.

- **Found by** a tester of backups.
- **How it showed.** Of 300 restores, 40 at a time, about 25 exited with 2 and stored nothing.
- **Cause.** The record joins its oldest ended jobs, with the keys between them. A process that lost many races for the record took that for a later restore of its keys.
- **Fix.** As above. One is still refused, and may be run again, if 64 others begin and end between two of its reads.
- **Test.** The tester's 300 restores pass. They are not in the suite, since a stall of two seconds would meet what is left. The script in `tests/open_bugs/R35` shows that rest.
