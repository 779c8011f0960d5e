# E48: a job that goes by the time of the last read stops writes on a linked log

**Status: open.** No fix has been tried.

**Found by** a tester of the operator's tools, with `find -L DIR -type f -amin +N -delete` while sales went on. The job took the segment that was being written. A server whose `log` is a link then puts it back, and confirms no write until it is restarted ([F59](F59-sales-went-on-beside-a-moved-or-unmounted-log.md)). Nothing is lost. The job's age must be below a segment's life.

**Cause.** `store/fresh_files.cc` renews a file's times only if it has not been *written* lately, so that segment's access time never moves. To renew it too would change the file's metadata under the commits.

**Test.** `test_a_job_that_goes_by_age_stops_no_sale_on_a_linked_log[-amin]` is expected to fail. `[-mmin]` is its control.
