# H9: writes filled every disk alike, and then nothing could be read or deleted

**Status: fixed.** A group refuses writes that grow its data while every majority includes a voter whose disk is down to its reserve. Reads, deletes, expiry and
writes that add nothing carry on, and `status` names the outage `disks_full`.

## How it showed

A plain load stopped two of three servers, and they stopped again at each start.

## Cause

Nothing refused a write before the disk did.

## Fix

See [disk_room.h](../../src/replica/disk_room.h). A server that is short of room tells the other voters, and checkpoints sixteen times sooner, so that its files reuse their space. Such a group takes no keys from others either.

One full disk among three refuses nothing, since that would let it spread. It fills up, and its server stops and is replaced, as before.

A node store never shrinks, so deletes give nothing back to the file system. A group therefore counts as having room while its own store has over 4 MiB unused, and a quarter of the reserve is left.

The reserve is no defence against another program that fills the disks, and deletes leave retry records, which take a little of it.
On a file system of a few hundred MiB it is hardly larger than one segment of the log: on one of 256 MiB, half of it was gone when the refusals began.

## Cost

A tenth of each disk, and 1 GiB at most, holds no data. The loop calls `statvfs` up to 20 times a second. Replicas have a new message, which older programs ignore; an older leader refuses nothing.

## Tests

`FullDisks.*`, a new random fault of the simulator, and `test_writes_are_refused_before_the_disks_are_full`, on small file systems.
With the refusal taken out, a server stopped for a full disk in `FullDisks.RefuseGrowthAndServeTheRest`. The original reproduction passes.

## Attempt to break it

By reading, 72a7bf6 and 2d7bd97 drop the new message unread, also over TLS. `statvfs` runs on the loop's thread. On a network file system that hangs it would stop the loop, and the server would be taken for dead; that was not run.
One full disk among three still stops its server, at every start, until room is made. The other two then refuse growth as soon as either is down to its reserve, so it does not spread.

On a machine that was busy with builds, `test_writes_are_refused_before_the_disks_are_full` passed 4 times of 4, and `test_a_full_disk` 12 of 12. Both mount file systems of their own.
Every other test on real files now needs over 1 GiB free where it keeps them, or its servers refuse to grow.
