"""Watching, through the command and from Python, also while servers die and keys move."""

import asyncio
import collections
import contextlib
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time

import pytest
from expiry_times import most_drift_s
from harness import (BAD_INPUT, BENCH, NO, PATIENTLY, REFUSED, ROAMTREE, ROOT, TIMEOUT_S,
                     assert_one_sentence, lines, wait_until)
from spread import FILLER, ROWS, SMALL_NODES, apart, by_group, text_of
from test_python import WITH_PACKAGE, raised, roamtree
from test_tutorial import blocks

MANUAL = (ROOT / "docs/watching.md").read_text()


class Watcher:
    """A running `roamtree watch`."""

    def __init__(self, process):
        self.process = process
        self.token = None

    def batch(self):
        """The lines before the next token, each split at its tabs."""
        found = []
        for line in self.process.stdout:
            kind, *words = line.rstrip("\n").split("\t")
            if kind == "resume":
                (self.token,) = words
                return found
            found.append((kind, *words))
        raise AssertionError(f"The watch ended: {self.process.stderr.read()}")

    def until(self, *last):
        found = []
        while last not in (batch := self.batch()):
            found += batch
        return found + batch


@contextlib.contextmanager
def watching(cluster, *flags, credentials=None):
    environment = {**os.environ, "ROAMTREE_CLUSTER": cluster.addresses,
                   "ROAMTREE_CREDENTIALS": str(credentials or cluster.credentials or "")}
    with subprocess.Popen([ROAMTREE, "watch", *map(str, (*flags, *PATIENTLY))], env=environment, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        watchdog = threading.Timer(TIMEOUT_S, process.kill)
        watchdog.start()
        try:
            yield Watcher(process)
        finally:
            watchdog.cancel()
            process.kill()


def within(key):
    return "--from", key, "--to", key + "~"


def client_of(cluster, kind=roamtree.Client):
    return kind(cluster.addresses, credentials=cluster.credentials or "", timeout=TIMEOUT_S)


def test_every_kind_of_change(new_cluster, key):
    """So few keys stay in one group, where all changes have one order."""
    cluster = new_cluster()
    cluster("put", key + "old", "before")
    with watching(cluster, *within(key)) as watcher:
        assert watcher.batch() == []
        cluster("put", key + "~outside", "unseen")
        cluster("insert", key + "old", "lost", expect=NO)
        cluster("put", key + "a", "one\ttab")
        cluster("touch", key + "a", "--ttl", 1000)
        cluster("delete", key + "a")
        cluster("add", key + "n", 5)
        cluster("load", "-", stdin=text_of((key + "b", ""), (key + "c", "3")))
        cluster("take", *within(key))
        cluster("delete-range", "--from", key + "c", "--to", key + "~~")
        cluster("insert", key + "hold", "alice", "--ttl", 0.1)
        assert watcher.until("expire", key + "hold") == [
            ("put", key + "a", r"one\x09tab"), ("put", key + "a", r"one\x09tab"), ("delete", key + "a"),
            ("put", key + "n", "5"), ("put", key + "b", ""), ("put", key + "c", "3"), ("delete", key + "b"),
            ("delete-range", key + "c", key + "~"), ("put", key + "hold", "alice"), ("expire", key + "hold")]


def test_the_rows_come_before_the_first_token(spread):
    # Another test of this cluster claims the numbers that follow.
    with watching(spread, "--with-rows", "--to", f"{ROWS:05}") as watcher:
        rows = [line for line in watcher.batch() if line[1].isdigit()]
    assert sorted(rows) == [("put", f"{row:05}", FILLER) for row in range(ROWS)]


def test_a_token_resumes_exactly(cluster, key):
    with watching(cluster, *within(key)) as first:
        first.batch()
        cluster("put", key, "seen")
        first.until("put", key, "seen")
    cluster("put", key, "missed")
    for bounds in within(key), ():
        with watching(cluster, *bounds, "--resume", first.token) as second:
            assert second.batch() == [("put", key, "missed")]


@pytest.mark.parametrize("whole_instants", [False, True])
def test_each_call_may_come_from_a_new_client(cluster, key, whole_instants):
    with client_of(cluster) as index:
        token = next(index.watch(prefix=key, whole_instants=whole_instants)).token
    for value in b"held", b"sold":
        with client_of(cluster) as index:
            index.put(key, value)
            changes, token, *_ = next(index.watch(resume=token, whole_instants=whole_instants))
        assert [change.value for change in changes] == [value]


def test_bad_input(cluster, spread, key):
    with watching(cluster, *within(key)) as watcher:
        watcher.batch()
    token = watcher.token
    for words, *flags in (("whole token", "--resume", token[:-1]), ("whole token", "--resume", "x"),
                          ("empty", "--resume", ""), ("empty", "--resume", "-"),
                          ("another range", "--resume", token, "--from", "a"),
                          ("excludes", "--resume", token, "--with-rows"),
                          ("empty", "--from", "b", "--to", "a"), ("too long", "--from", "a" * 1026)):
        assert_one_sentence(cluster("watch", *flags, expect=BAD_INPUT), words)
    assert_one_sentence(spread("watch", "--resume", token, expect=BAD_INPUT), "another cluster")


def test_a_watcher_that_falls_behind_is_told_and_slows_no_writer(new_cluster):
    cluster = new_cluster()
    with watching(cluster) as watcher, client_of(cluster) as index:
        watcher.batch()
        watcher.process.send_signal(signal.SIGSTOP)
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
        began = time.monotonic()
        index.put(key + "a", "old", ttl=1000)
        watch = index.watch(prefix=key, with_rows=True, wait=0.05)
        first = next(watch)
        end = pytest.approx(index.get_entry(key + "a").expires_at, abs=most_drift_s(began))
        assert first.in_force and first.changes == [("put", f"{key}a".encode(), b"old", end, None, None)]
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


def test_read_only_credentials_will_do(locked, key):
    with watching(locked.cluster, *within(key), credentials=locked.certs / "read-only") as watcher:
        watcher.batch()
        locked.cluster("put", key, "seen")
        assert watcher.until("put", key, "seen") == [("put", key, "seen")]


def test_the_benchmarks_watchers_see_every_timed_write(new_cluster):
    run = new_cluster()("watch", "--keys", 100_000, "--watchers", 3, "--seconds", 1, "--json", program=BENCH)
    figures = json.loads(run.stdout)
    assert figures["watched_changes"] > 0 and figures["unseen_writes"] == figures["failed_watchers"] == 0
