"""Watching, through the command and from Python, also while servers die and keys move."""

import asyncio
import collections
import contextlib
import itertools
import random
import re
import signal
import subprocess
import sys
import threading

import pytest
from harness import NO, PATIENTLY, REFUSED, ROOT, TIMEOUT_S, assert_one_sentence, lines, pause, wait_until
from spread import FILLER, ROWS, SMALL_NODES, apart, by_group
from test_python import WITH_PACKAGE, raised, roamtree
from test_tutorial import blocks
from watcher import watching

MANUAL = (ROOT / "docs/watching.md").read_text()


def client_of(cluster, kind=roamtree.Client):
    return kind(cluster.addresses, credentials=cluster.credentials or "", timeout=TIMEOUT_S)


@pytest.mark.parametrize("whole_instants", [False, True])
def test_each_call_may_come_from_a_new_client(cluster, key, whole_instants):
    with client_of(cluster) as index:
        token = next(index.watch(prefix=key, whole_instants=whole_instants)).token
    for value in b"held", b"sold":
        with client_of(cluster) as index:
            index.put(key, value)
            changes, token, *_ = next(index.watch(resume=token, whole_instants=whole_instants))
        assert [change.value for change in changes] == [value]


def test_a_watcher_that_falls_behind_is_told_and_slows_no_writer(new_cluster):
    cluster = new_cluster()
    with watching(cluster) as watcher, client_of(cluster) as index:
        watcher.batch()
        pause(watcher.process)
        # Each leaves 32 KiB in the stream, with the value that it replaced.
        for _ in range(600):
            index.put("big", "v" * 16384)
        watcher.process.send_signal(signal.SIGCONT)
        assert "fallen behind" in watcher.process.communicate()[1]
        assert watcher.process.returncode == REFUSED
        assert_one_sentence(cluster("watch", "--resume", "-", stdin=watcher.token + "\r\n", expect=NO), "too old")
        raised(roamtree.FellBehind, next, index.watch(resume=watcher.token))


def test_nothing_is_missed_while_servers_die_and_keys_move(new_cluster):
    cluster = new_cluster(3, *SMALL_NODES)
    counters = [f"{row:05}/counter" for row in random.sample(range(ROWS), 100)]
    sums, is_over = {}, threading.Event()

    def count_up(index):
        # Keys that are written without a rest would not be moved.
        for counter in itertools.takewhile(lambda _: not is_over.wait(0.002), itertools.cycle(counters)):
            sums[counter] = index.add(counter, 1)

    def follow(watcher):
        with contextlib.suppress(AssertionError):
            while True:
                for _, key, value in watcher.batch():
                    seen[key].append(value)

    def catch_up():
        wanted = dict(sums)
        wait_until(lambda: watcher.process.poll() or all(len(seen[key]) >= wanted[key] for key in wanted))
        assert watcher.process.poll() is None

    seen = collections.defaultdict(list)
    with watching(cluster) as watcher, client_of(cluster) as index:
        watcher.batch()
        threads = [threading.Thread(target=count_up, args=[index]), threading.Thread(target=follow, args=[watcher])]
        for thread in threads:
            thread.start()
        try:
            cluster("load", "-", *PATIENTLY, stdin=lines((b"%05d" % row, FILLER.encode()) for row in range(ROWS)))
            wait_until(lambda: len(by_group(cluster, "")) >= 3)
            for server in range(3):
                catch_up()
                cluster.kill(server)
                index.atomic([roamtree.steps.get(counter) for counter in counters])
                cluster.up()
                wait_until(lambda: cluster.status()["healthy"])
        finally:
            is_over.set()
            threads[0].join()
        catch_up()
        watcher.process.kill()
        threads[1].join()
    assert seen == {**{f"{row:05}": [FILLER] for row in range(ROWS)},
                    **{key: [str(number + 1) for number in range(last)] for key, last in sums.items()}}


def test_from_python(spread, key):
    with client_of(spread) as index:
        index.put(key + "a", "old", ttl=1000)
        # A move may lengthen the hold, before the watch reads it or after.
        end_before = index.get_entry(key + "a").expires_at
        watch = index.watch(prefix=key, with_rows=True, wait=0.05)
        first = next(watch)
        assert first.in_force and first.changes in (
            [("put", f"{key}a".encode(), b"old", end, None, None)]
            for end in (end_before, index.get_entry(key + "a").expires_at))
        assert next(watch).changes == []
        index.delete(key + "a")
        index.delete_range(key + "b", key + "c")
        raised(roamtree.BadInput, next, index.watch(resume=""))
        raised(TypeError, next, index.watch(resume=first))

    async def resume():
        changes = []
        async with client_of(spread, roamtree.AsyncClient) as index:
            async for batch in index.watch(resume=first.token):
                if len(changes := changes + batch.changes) >= 2:
                    return changes

    assert asyncio.run(resume()) == [
        roamtree.Change("delete", f"{key}a".encode(), None, None, b"old", None),
        roamtree.Change("delete-range", f"{key}b".encode(), None, None, None, f"{key}c".encode())]


def test_whole_instants_never_show_half_a_transfer(spread, key):
    a, b, c = (prefix.encode() for prefix in apart(spread, key))
    transfer = [roamtree.steps.add(a, -2), roamtree.steps.add(b, 1), roamtree.steps.add(c, 1)]
    copy = dict.fromkeys((a, b, c), 0)
    with client_of(spread) as index:
        watch = index.watch(whole_instants=True)
        next(watch)
        writer = threading.Thread(target=lambda: [index.atomic(transfer) for _ in range(500)])
        writer.start()
        while copy[c] < 500:
            batch = next(watch)
            copy.update((change.key, int(change.value)) for change in batch.changes if change.key in copy)
            assert batch.is_instant and sum(copy.values()) == 0
        writer.join()


def test_the_manuals_commands_print_what_it_shows(new_cluster):
    cluster = new_cluster()
    shown, typed = blocks("console", MANUAL)
    command, *expected = shown.splitlines()
    with watching(cluster, *command.split()[3:]) as watcher:
        watcher.batch()
        for line in typed.splitlines():
            cluster(*line.split()[2:])
        changes = [tuple(line.split("\t")) for line in expected if not line.startswith("resume")]
        assert watcher.until(*changes[-1]) == changes


def test_the_manuals_program_keeps_a_copy(new_cluster):
    cluster = new_cluster()
    cluster("put", "event8/seat1", "alice")
    with subprocess.Popen([sys.executable, "-u", "-c", *blocks("python", MANUAL)], stdout=subprocess.PIPE,
                          env={**WITH_PACKAGE, "ROAMTREE_CLUSTER": cluster.addresses}, text=True) as program:
        try:
            # It also prints when a call has ended with no change.
            counts = (count for count, _ in itertools.groupby(
                int(re.match(r"\d+", line)[0]) for line in program.stdout))
            assert next(counts) == 1
            cluster("put", "event8/seat2", "bob")
            assert next(counts) == 2
            cluster("delete-range", "--from", "event8/", "--to", "event9/")
            assert next(counts) == 0
        finally:
            program.kill()
