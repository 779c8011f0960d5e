# J9: `init` through one name founded a second cluster

**Status: open.** The script is in `tests/open_bugs/J9`.

**Found by** a tester of founding, in the fix of [J6](J6-init-on-an-emptied-server.md). `init` and every `join` had one name for all the servers. While two of three were down, the third's disk was replaced, and two servers were added to the name. The same `init` founded a cluster, and a seat was sold twice. Release 0.7.0 does so too.

**Cause.** A name counted as answered once any of its servers had. It was dialled again until three had answered, which passed over the hosts that were down.
