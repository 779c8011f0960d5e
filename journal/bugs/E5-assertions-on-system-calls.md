# E5: a failed XFS aborted the server

**Status: fixed.** No assertion in the programs rests on a system call.

**Found by** a tester of storage, who shut an XFS down. The server ended with SIGABRT, and not with code 5.

**Cause.** `File::size` took it that `fstat` cannot fail. Every assertion was read for the same mistake:

| Call | Now |
|---|---|
| `fstat` of a data file | A failed disk, and code 5. To an audit or a salvage it is a read that failed, which is no damage |
| `ftruncate` of a restart token that could not be written | An exception, which ends the server with a sentence before it writes more |
| `getentropy`, for a request ID or a stream's secret | An exception. `roamtree_new_request_id` cannot return an error, so a C program still ends |
| `epoll_create1` and `eventfd`, in a server or an operator's command | An exception |

Also, a write or a sync that failed with EROFS, as after a disk's error, gave code 2 and blamed the choice of directory. It now gives 5.

**Test.** `Directory.AFileWhoseSizeCannotBeToldIsAFailedDisk`. The other calls have none.
