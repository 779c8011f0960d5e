# A C interface, and Python on it

**Decision.** `libroamtree_c.so.1` is a thin layer on the C++ library. Its asynchronous calls end in a completion queue with one file
descriptor, never in a callback, and its options are structs that begin with their size. Python reaches it through a small extension module
on the stable ABI, and all else in the package is Python. One `asyncio` process made 58,000 to 101,000 calls a second, a fifth of them
writes, at 11 to 14 µs of CPU each. The queue is what matters: with it, ctypes and cffi also pass 50,000, and without it Python makes 11,000.

## The problem

Every language but C++ went through the gateway, and so never fetched or shipped, and paid for a second hop. From Python, redis-py's `asyncio`
client made 9,000 lookups a second that way, at 81 µs each, not counting the gateway's own CPU. The aim was 50,000, which leaves the event loop 20 µs for a call.

## How results come back

| Option | |
|---|---|
| A callback on the client's thread | Not built. In Python that thread would wait for the interpreter's lock, with every other call's deadline behind it, and then wake the event loop for each result. Each language would have its own trouble with a foreign thread, and at exit |
| Blocking calls on a pool of threads | Built: 10,700 a second, at 109 µs |
| Driving the client from the caller's event loop, with no thread | Not built. It would move the library's 3 to 4 µs a call onto the one thread that limits the rate, and a slow handler would stall retries |
| **A completion queue** | The descriptor is written when the queue stops being empty, and read when it becomes empty. So a batch of any size costs two system calls, and batches grow by themselves as the loop gets busy |

A blocking call in Python is an asynchronous one with a queue of its own, which needs no descriptor. It waits 50 ms at a time, so Ctrl-C works whichever
thread the signal reaches. An interrupted call's result goes to a queue that nobody holds, and so cannot be mistaken for the next call's.

## How Python reaches C

Each way replaced only the calls into C, under the same package and benchmark (`scripts/python_alternatives.py`, in commit 00381f3).
They made lookups from 1,000 tasks, with every answer checked, against three
local servers. There were two runs of 3 s, in opposite orders. **The machine's 32 cores had a load of about 65 from other work,** so trust CPU more than rates.

| | Calls a second | CPU for a call, µs | Of that, on the event loop |
|---|---|---|---|
| ctypes | 76,000 and 100,000 | 13.9 and 12.4 | 10.2 and 8.4 |
| cffi, loading the library | 80,000 and 105,000 | 13.0 and 9.5 | 9.0 and 6.6 |
| cffi, compiled | 83,000 and 108,000 | 11.7 and 8.8 | 8.1 and 6.1 |
| **An extension module** | 96,000 and 126,000 | 10.3 and 8.3 | 6.7 and 5.4 |

The first three did less than the module: they passed no options, and read only three fields of a result. The expectation was that ctypes would miss
50,000, and that was wrong. The module was chosen because it is still the cheapest, by a fifth or more of the loop's time against either way that needs no compiler;
because the compiler checks it against the header, where ctypes would repeat every struct by hand; because it adds no dependency, where cffi does; and because
Ctrl-C cannot fall between taking a result and freeing it. It costs 250 lines and `python3-dev`. pybind11 and Cython were not tried.

## The package as it is

From `scripts/benchmark_python.py`, on the same loaded machine, without TLS. A fifth of the calls are inserts, unless the row says otherwise.

| Callers | Calls a second | CPU for a call, µs | p50 / p99, ms |
|---|---|---|---|
| 1,000 tasks, four runs | 58,000, 98,000, 101,000, 88,000 | 13.6, 10.6, 11.3, 11.9 | 14 / 66 at worst, 9 / 26 at best |
| 1,000 tasks, all inserts | 79,000 | 10.5 | 12 / 27 |
| 4,000 tasks | 59,000 | 18.8 | 65 / 102 |
| 100 tasks | 33,000 | 14.7 | 2.1 / 13 |
| 100 tasks, all lookups | 52,000 | 13.7 | 1.5 / 8.3 |
| 1 task | 1,800 | 169 | 0.18 / 4.6 |
| 16 threads, blocking | 9,900 | 41 | 1.1 / 8.0 |
| 1 thread, blocking | 2,200 | 83 | 0.11 / 5.0 |

These are closed loops, so with many tasks the latency is mostly the wait for the event loop. A lone call is dear because it wakes two threads and fills a packet by itself.
Why a call costs more among 4,000 tasks was not profiled.

## Keeping the interface stable

- **Structs that begin with their size,** and not opaque objects with setters. A setter is one more foreign call for each option, and an object to free.
  An option that an older library does not know is bad input, as with Linux's `openat2`: to ignore a condition would turn a conditional write into a plain one.
- **`if_value` is a pointer to bytes.** Had a null `data` meant "no condition", an empty string from Go or C++ would have dropped the condition unnoticed.
- **One result struct, which only the library allocates,** so that fields can be added. An atomic batch needs one for the step that failed, a count needs a number, and the
  keys of a claim fit `rows`. A watch fits as a handle with a call for its next changes. Every call then still has exactly one result, and a slow reader makes no queue grow.
- **A library of its own.** The C++ library's name changes with each minor version, and this one's must not. It offers only the counters that do not name a mechanism.

## `fork()`

A queue follows the client's rule: a child never touches what it inherited, and gets a fresh one at first use. Sharing the descriptor would let a child consume its parent's
wake-up. Python's package never removes its reader from an event loop, since parent and child share the loop's epoll set.

## What is left

The wheel uses the system's protobuf and OpenSSL, so it is not a `manylinux` one. Go takes 81 MB to download and 450 MB of disk, so only `scripts/test all` installs it.
