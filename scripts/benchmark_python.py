#!/usr/bin/python3
"""Measures one Python process against the cluster in ROAMTREE_CLUSTER, and checks every answer.

Each of --callers tasks, or threads, makes one call after another. Lookups favour a few hot keys.
Writes are inserts of new keys, which expire after a minute.
"""

import argparse
import asyncio
import concurrent.futures
import itertools
import json
import random
import time

import roamtree

KEYS = 100_000


def lookups(prefix, write_share):
    """Endless keys to look up, with None in place of each write. They are drawn before timing."""
    return itertools.cycle([None if random.random() < write_share
                            else b"%s/%08d" % (prefix, KEYS * random.random() ** 3)
                            for _ in range(3 * KEYS)])


def with_tasks(callers, keys, new_keys, end, latencies):
    async def call_until_end(index):
        while (began := time.perf_counter()) < end:
            if key := next(keys):
                assert await index.get(key) == key
            else:
                await index.insert(next(new_keys), b"held", ttl=60)
            latencies.append(time.perf_counter() - began)

    async def run():
        async with roamtree.AsyncClient() as index:
            await asyncio.gather(*(call_until_end(index) for _ in range(callers)))

    asyncio.run(run())


def with_threads(callers, keys, new_keys, end, latencies):
    def call_until_end(index):
        while (began := time.perf_counter()) < end:
            if key := next(keys):
                assert index.get(key) == key
            else:
                index.insert(next(new_keys), b"held", ttl=60)
            latencies.append(time.perf_counter() - began)

    with roamtree.Client() as index, concurrent.futures.ThreadPoolExecutor(callers) as pool:
        list(pool.map(call_until_end, [index] * callers))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--callers", type=int, default=1000)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--write-share", type=float, default=0.2)
    # Measures the other client, and gains nothing: 9,900 calls a second on 16 threads, against
    # 58,000 or more with asyncio, which is why it is off (journal/bindings.md). Turn it on if your
    # program uses threads.
    parser.add_argument("--blocking", action="store_true", help="use threads, and not asyncio")
    flags = parser.parse_args()

    prefix = b"benchmark/" + random.randbytes(4).hex().encode()
    with roamtree.Client() as index:
        index.load((key, key, time.time() + flags.seconds + 60)
                   for key in (b"%s/%08d" % (prefix, number) for number in range(KEYS)))
    keys = lookups(prefix, flags.write_share)
    new_keys = map((prefix + b"/new/%d").__mod__, itertools.count())

    latencies = []
    clocks = (time.perf_counter, time.process_time, time.thread_time)
    before = [clock() for clock in clocks]
    run = with_threads if flags.blocking else with_tasks
    run(flags.callers, keys, new_keys, before[0] + flags.seconds, latencies)
    seconds, cpu, loop_cpu = (clock() - start for clock, start in zip(clocks, before))

    calls = len(latencies)
    latencies.sort()
    print(json.dumps({**vars(flags), "calls_per_s": round(calls / seconds),
                      "cpu_us": round(cpu / calls * 1e6, 1),
                      "event_loop_cpu_us": None if flags.blocking else round(loop_cpu / calls * 1e6, 1),
                      "p50_ms": round(latencies[calls // 2] * 1e3, 2),
                      "p99_ms": round(latencies[calls * 99 // 100] * 1e3, 2)}))


if __name__ == "__main__":
    main()
