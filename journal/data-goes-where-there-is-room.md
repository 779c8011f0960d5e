# Data goes where there is room

Each server reports the room that it has beyond its reserve. Nothing changes until its replicas take three quarters of what they could have.
It then gives a replica to a server that would still have twice as much room, and takes none back until it would be under three fifths.
Groups stay equal in size; it is their number on a server that differs.

## The problem

Three servers with disks of 500 MiB were joined by three with 2,500. At 450 MiB of rows the small ones were down to their reserve, and writes were refused, with over 2,000 MiB free on each large one.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Weigh each server by its disk, from the start | Replicas are also work. A cluster with little data would leave the cores beside its small disks idle |
| Give smaller groups to the replica sets that have a small disk | It does nothing if every set has one |
| Call a disk tight at some share of its size | Another program's files would then keep a server from taking a few megabytes |
| **Move replicas, and compare the room with the server's own data** | |

## Figures

The same cluster now stores all 900 MiB, in 25 s from its start. The small servers end with 149 to 189 MiB of data and 122 to 168 free, and the large ones with 717 to 758.
A load that fills a disk faster than replicas can leave is still refused for a few seconds. Memory still limits how many replicas a large server takes, as does three times its share.
