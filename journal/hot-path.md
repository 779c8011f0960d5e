# The CPU that an operation costs

[A later account](cost-of-an-operation.md) includes the kernel and the client, and tries optimisation at link time.

**The problem.** On the fleet a hot home saturated at 110,000 to 200,000 `onsale` operations a second, on its one
thread. The aim was to halve what an operation costs in user space, at homes, followers and relays. **It fell by
about a tenth.** Most of the rest is waiting for memory, which the changes below do not touch.

## How it was measured

A 32-core virtual machine (Intel Xeon) with a load average of 25 to 135 and no hardware counters. Two runs of one
build differed by more than any change here, even side by side, if unpinned. What worked was to run
a cluster of each build **at the same time on the same cores**, so that both meet the same neighbours and, as on the
fleet, cold caches. `perf record -e cpu-clock` sampled the servers' loop threads for 6 s.

```sh
roamtree up --servers 3 --cpus 5,6,7 --lend-above 1 --pace-ms 5
roamtree-bench load --keys 1000000
roamtree-bench run --keys 1000000 --clients 8 --rate 80000 --batch-ms 5 --policy route
```

User-space µs for an operation, summed over the servers, in four rounds. Each row includes those above it. The first is
`5be0c64`; the others also have what else was committed in the quarter of an hour after it.

| | | | | |
|---|---|---|---|---|
| Before | 4.88 | 4.88 | 5.51 | 5.01 |
| Scans, erasures and mail, with whole leaves prefetched | 4.29 | 4.42 | 4.91 | 4.64 |
| **Without that prefetching, and with the changes to applying** | **4.35** | **4.42** | **4.95** | **4.70** |
| And protobuf, jemalloc and xxHash linked statically (not kept) | 4.28 | 4.34 | 5.00 | 4.79 |

With six servers, 72 clients, `--relay-above 1` and 100,000 a second, over nine in ten of them relayed: 7.72 and 8.08
before, **6.93 and 7.28** after. A relay's own share was not measured apart.

Instructions for an operation, by callgrind on three servers with one client at 2,500 a second, in one run each:

| | Before | Scans, erasures and mail | And applying |
|---|---|---|---|
| `Homes::take`, which now includes encoding most replies | 5,364 | 4,947 | 4,913 |
| of which `Reader::scan` | 2,655 | 2,054 | 2,054 |
| `Mailroom::flush`, much of it for each packet at this rate | 5,069 | 3,326 | 3,406 |
| `Member::apply`, on all three replicas | 6,959 | 6,708 | 6,222 |
| of which `Sessions::record` | 1,186 | 1,117 | 897 |

## What was changed

- **Mail is encoded at once.** A turn's replies used to be kept as messages, a scan's with seven allocations, and then
  walked three times when they had left the cache: to size, to encode and to free them. Now one message is filled in,
  appended to its peer's bytes and used again. A relay parses into messages that keep their memory, and does the same.
  The wire is unchanged, since joined encodings parse as one message.
- **A scan copies short keys and values a word at a time**, into slack that every node now has behind it. Twenty rows
  take 236 ns in `tree_bench`, against 426 and 484.
- **An erasure leaves the parent alone** if its summary stands, as an insertion did already.
- **Applying a write** descends once, not twice, and a small retry record allocates nothing. That saved 7% of applying's
  instructions and **no time that could be measured**: the second descent ran in a warm cache.

## What did not help

Lookups in `tree_bench`, in ns, among 32,768 rows and among 2 million. Three rounds, side by side.

| Search within a node | Hot | Cold |
|---|---|---|
| **As it is** | 340, 365, 342 | 1,051, 1,031, 1,196 |
| Comparing the first 16 bytes as one number | 297, 363, 333 | 946, 975, 1,106 |
| That, and prefetching the whole leaf | 301, 404, 303 | 734, 702, 855 |
| Both, and with no branches | 402, 438, 401 | 839, 830, 884 |
| Numbers, and four ways at each step with no branches | 349, 469, 346 | 1,201, 1,374, 1,514 |

The search was 14% of the profile, and the guess was that its branches were mispredicted. It was waiting for memory, and a
branch, even one that is wrong half the time, starts the next load early. Prefetching the whole leaf looked like the answer, but in a
server it only moved the wait: search and descent together were 16.9% of the profile before and 17.0% after.

## What remains

- **Cache misses in turn**: the pager's table, the leaf's header and the search are a fifth of the loop's time, and
  followers pay most. Only descending for several operations at once would overlap them. That was not built.
- Copying a leaf and taking its checksum for each write: about 3% each, at most. A group's digest sums the checksum of every
  version, so deferring it would change what an audit compares. ([It is now deferred](cheap-writes.md).)
- Allocation, 7%, mostly for protobuf's `oneof` members and strings. Link-time optimisation was not tried.

## Commits

Scans and erasures are f595a02, mail 9c42222, and applying 052c142. The figures were recorded in d99196c. No commit
holds the other searches, or the static build.
