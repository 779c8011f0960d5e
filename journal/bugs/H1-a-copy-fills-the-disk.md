# H1: a server that was 70% full crash-looped after a short absence, and repair filled sound servers

**Status: fixed.** A server takes one large snapshot at a time, and only one that leaves its reserve free. A copy that runs out of room all the same is given up,
and the server carries on. [disk_room.h](../../src/replica/disk_room.h) has the rules.

## How it showed

A server that came back after 35 s was sent a snapshot of every group at once, filled its disk with the drafts, and exited, at every start. With four disks 88% full, the
repair after one loss stopped a sound server again and again. The last words were mostly "Input/output error; check the disk".

## Cause

Nothing asked whether a copy fitted, any number could arrive at once, and a draft's lack of room was fatal. LMDB reports a short write as EIO.

## Fix

- The reserve is a tenth of the file system, and 1 GiB at most. An offer says how large the copy is. A new replica must leave the whole reserve free; one that is catching up, or that a quorum needs, half.
- A copy of over 2 MiB waits while another is getting on, unless a quorum needs it. A copy that has stored nothing for 2 s holds up no other. A waiting replica reports the other's progress, so that the planner does not replace it.
- Each chunk checks that a quarter of the reserve is left, which also covers older senders, whose offers have no size.
- EIO from LMDB on a disk with under 1 MiB free is reported as a lack of room.

The planner still knows nothing of free space. A server that declines a replica counts as stalled, and another is tried after 30 s.

## Cost

A server's groups catch up one after another, with up to 300 ms between two. A group stays under-replicated while no disk has room for it. The offer has two new fields, which older programs ignore.

## Tests

`SnapshotRoomTest.*`, on a simulated disk that now has a capacity, and `Directory.ACopyThatRunsOutOfRoomIsOnlyAbandoned`, on real files.
All four failed with the admission of copies, and their abandoning, taken out. Both original reproductions pass.

## Attempt to break it

By reading; nothing was found. A stalled copy gives up its turn, a claim ends with its receiver, and an error after the draft has taken the store's name is still fatal.
Both 72a7bf6 and 2d7bd97 look for forbidden fields only in the packets of clients and operators, so they accept the offer's new fields from a server, also over TLS.
