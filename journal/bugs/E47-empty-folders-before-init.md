# E47: a job that deletes empty folders, before `init`, stopped all writes

**Status: fixed.**

**Found by** a tester of the operator's tools, with `find DIR -empty -delete` between the servers' first start and `init`. No write was confirmed until they were restarted.

**Cause.** `log` and `nodes` were still empty, so the job took both. Two lost parts look like a move of the directory (`store/data_folder.h`).

**Fix.** A start puts a file of one byte, `.keep`, into either folder if it is empty, and renews its time. The folder's first real file replaces it.

**Rejected.** Not to count the loss of an empty folder: `mv DIR/*` before `init` could then pass for one lost part, and a later start on the moved files would lack every write.

**Cost.** None in speed. Older releases ignore the file. A running server that gives up its last replica has an empty `nodes` again, but that is only one part, and is put back.

**Test.** `test_a_job_that_deletes_empty_folders_before_init_stops_no_sale`.
