# F24: the scrub threw away deleted stores that were still open

**Status: fixed.** A node store is put back as [a segment is](F22-a-log-was-lost-while-it-was-put-back.md): each second, before a checkpoint counts, before a step of the scrub, and before it is closed.

**Found by** a tester of the record of requests, with `rm nodes/*` on every running server. The rescue then said that all keys were lost.

**Cause.** The scrub opened a store by its name, and took the failure for damage. Setting the replica aside closed the only copy.

**What is left.** A server that is killed before it has made the copy loses the file, as if it had been deleted while the server was down.

**Cost.** Two system calls a second for each store.

**Tests.** `test_deleted_stores_are_put_back`, `Directory.ADeletedStoreIsPutBack*`.

**Attempt to break it.** See [F25](F25-a-store-was-given-up-for-a-bad-copy.md).
