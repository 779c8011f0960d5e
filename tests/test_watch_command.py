"""Watching with the programs alone, which a build with sanitizers has too."""

import json

import pytest
from harness import BAD_INPUT, BENCH, NO, PATIENTLY, assert_one_sentence
from spread import FILLER, ROWS, text_of
from watcher import watching, within


@pytest.mark.sanitized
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


@pytest.mark.sanitized
def test_the_rows_come_before_the_first_token(spread):
    # Another test of this cluster claims the numbers that follow.
    with watching(spread, "--with-rows", "--to", f"{ROWS:05}") as watcher:
        rows = [line for line in watcher.batch() if line[1].isdigit()]
    assert sorted(rows) == [("put", f"{row:05}", FILLER) for row in range(ROWS)]


@pytest.mark.sanitized
def test_a_token_resumes_exactly(cluster, key):
    with watching(cluster, *within(key)) as first:
        first.batch()
        cluster("put", key, "seen")
        first.until("put", key, "seen")
    cluster("put", key, "missed")
    for bounds in within(key), ():
        with watching(cluster, *bounds, "--resume", first.token) as second:
            assert second.batch() == [("put", key, "missed")]


@pytest.mark.sanitized
def test_it_outlasts_the_death_of_each_server(new_cluster):
    cluster = new_cluster()
    with watching(cluster) as watcher:
        watcher.batch()
        for server in range(3):
            cluster.kill(server)
            cluster("put", "seat", server, *PATIENTLY)
            assert watcher.until("put", "seat", str(server)) == [("put", "seat", str(server))]
            cluster.up()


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


def test_read_only_credentials_will_do(locked, key):
    with watching(locked.cluster, *within(key), credentials=locked.certs / "read-only") as watcher:
        watcher.batch()
        locked.cluster("put", key, "seen")
        assert watcher.until("put", key, "seen") == [("put", key, "seen")]


def test_the_benchmarks_watchers_see_every_timed_write(new_cluster):
    run = new_cluster()("watch", "--keys", 100_000, "--watchers", 3, "--seconds", 1, "--json", program=BENCH)
    figures = json.loads(run.stdout)
    assert figures["watched_changes"] > 0 and figures["unseen_writes"] == figures["failed_watchers"] == 0
