"""Killing servers loses no acknowledged write, and a write retried across the kill applies once."""

import contextlib
import re

import pytest
from harness import DONE, NO, REFUSED, UNKNOWN, in_background, request_id, wait_until


class Buyer:
    """Holds one new seat after another, retrying each under one request ID until it knows."""

    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.holds = {}

    def buy_until(self, stop):
        while not stop.is_set():
            seat, identity = f"{self.name}/{len(self.holds)}", request_id()
            wait_until(lambda: self.hold(seat, identity))
            self.holds[seat] = identity

    def hold(self, seat, identity):
        result = self.cluster("insert", seat, self.name, "--request-id", identity, "--timeout", 1,
                              expect=None)
        # Nobody else wants this seat, so a no would mean that the write ran twice.
        assert result.returncode in (DONE, REFUSED, UNKNOWN), result.stderr
        return result.returncode == DONE


@contextlib.contextmanager
def buying(buyers):
    """Yields a function that waits until every buyer has made some more progress."""
    with in_background([buyer.buy_until for buyer in buyers]) as futures:
        def await_progress():
            goals = [len(buyer.holds) + 10 for buyer in buyers]
            wait_until(lambda: any(future.done() for future in futures) or
                       all(len(buyer.holds) >= goal for buyer, goal in zip(buyers, goals)))

        yield await_progress


@pytest.mark.parametrize("rounds", [[(0,), (1,), (2,)], [(0, 1, 2)] * 2], ids=["each", "all"])
def test_kills_under_load(new_cluster, rounds):
    cluster = new_cluster(3, "--node-bytes", 256)
    buyers = [Buyer(cluster, f"buyer{i}") for i in range(4)]
    with buying(buyers) as await_progress:
        await_progress()
        for victims in rounds:
            cluster.kill(*victims)
            if len(victims) == 1:
                await_progress()
            cluster.up()
            await_progress()

    held = sorted(f"{seat}\t{buyer.name}" for buyer in buyers for seat in buyer.holds)
    assert cluster("dump").stdout.splitlines() == held
    # Each buyer's first write, from before every kill, is still recognised and not run again.
    for buyer in buyers:
        seat, identity = next(iter(buyer.holds.items()))
        cluster("delete", seat)
        cluster("insert", seat, buyer.name, "--request-id", identity)
        cluster("get", seat, expect=NO)
    cluster("verify")


def test_a_lone_server_refuses_reads_and_acknowledges_no_write(new_cluster):
    cluster = new_cluster()
    cluster("put", "seat", "alice")
    cluster.kill(0, 1)
    write = cluster("put", "other", "bob", "--timeout", 2, expect=None)
    assert write.returncode in (REFUSED, UNKNOWN)
    cluster("get", "seat", "--timeout", 1, expect=REFUSED)

    cluster.up()
    assert cluster("get", "seat").stdout == "alice\n"
    if write.returncode == REFUSED:
        cluster("get", "other", expect=NO)


def test_an_unknown_outcome_tells_how_to_retry(new_cluster):
    cluster = new_cluster(3, "--rtt-ms", 20)
    # Some deadline falls between the write's leaving and its answer's coming back.
    for timeout_ms in range(20, 2000, 3):
        seat = f"seat{timeout_ms}"
        attempt = cluster("insert", seat, "alice", "--timeout", timeout_ms / 1000, expect=None)
        if attempt.returncode == UNKNOWN:
            break
    assert attempt.returncode == UNKNOWN
    identity = re.search(r"--request-id (\S+)", attempt.stderr)[1]

    cluster.kill(0, 1, 2)
    cluster.up()
    cluster("insert", seat, "alice", "--request-id", identity)
    assert cluster("get", seat).stdout == "alice\n"
