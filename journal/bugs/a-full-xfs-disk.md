# On a full XFS disk a server could not use the room that it held, nor start

**Decision.** A server no longer asks for room that a file already has, and on a full disk it makes LMDB's lock file in `/dev/shm`, beside a link to the store.
Deletes and reads now go on there as they do on ext4.

## The problem

[The handling of full disks](disks-filled-by-another-program.md) was tested on ext4 and tmpfs. XFS differs twice. Its `fallocate` wants free room for the whole range, even if that is allocated, so a held file that had become a segment failed at once, and was then replaced by the next.
And it makes no symbolic link without free blocks, so the stand-in for the lock file failed, and every server exited with code 5. Of 3,000 deletes 30 to 60 were done; now all are.

## Options

| For | Option | Verdict |
|---|---|---|
| The room | Take `fallocate`'s refusal for success if the file has enough blocks | ext4 counts its own index blocks among those, so a write could then fail, which stops the server |
| | Do not allocate what is known to be allocated | Chosen, for a held file and for an identity that does not grow |
| The lock | Keep the lock file from start to start | It would have to follow every rename of a store, and older directories have none |
| | Open the store through a link in `/dev/shm` | Chosen. It needs nothing of the full disk. Without `/dev/shm` the server exits with code 5 |

An identity that must grow still waits for room on XFS.

## Tests

`test_servers_start_and_serve_deletes_on_full_xfs_disks`.
