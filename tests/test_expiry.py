"""Holds that expire, through the command."""

import functools
import subprocess
import time

import pytest
from harness import (BAD_INPUT, BENCH, NO, TIMEOUT_S, assert_one_sentence, assert_promises_kept,
                     in_background, request_id, save_history, wait_until)
from load import Caller, contend_for_seats, under_load

HOUR_S = 3600


def seconds_left(cluster, key):
    return float(cluster("ttl", key).stdout)


def wait_until_gone(cluster, key):
    wait_until(lambda: cluster("get", key, expect=None).returncode == NO)


@pytest.mark.sanitized
@pytest.mark.parametrize("policy", ["adaptive", "fetch"])
def test_a_hold_ends_by_itself_and_no_sooner(cluster, key, policy):
    began = time.time()
    hold = ("insert", key, "alice", "--ttl", 0.7, "--policy", policy, "--request-id", request_id())
    cluster(*hold)
    wait_until_gone(cluster, key)
    assert time.time() - began >= 0.699
    cluster(*hold)
    cluster("put", key, "paid", "--if-value", "alice", expect=NO)
    cluster("ttl", key, expect=NO)


def test_a_hold_is_extended_and_then_kept(cluster, key):
    cluster("insert", key, "alice", "--ttl", HOUR_S)
    assert HOUR_S - TIMEOUT_S < seconds_left(cluster, key) <= HOUR_S
    cluster("put", key, "alice", "--if-value", "alice", "--ttl", 2 * HOUR_S)
    assert cluster("insert", key, "bob", "--ttl", 1, expect=NO).stdout == "alice\n"
    assert seconds_left(cluster, key) > HOUR_S
    cluster("put", key, "paid", "--if-value", "alice")
    assert cluster("ttl", key).stdout == "never\n"


@pytest.mark.parametrize("ttl", ["0", "-1", "soon", "1e30", "nan", ""])
def test_a_senseless_time_to_live_is_refused(cluster, key, ttl):
    assert_one_sentence(cluster("put", key, "v", "--ttl", ttl, expect=BAD_INPUT), "--ttl")
    cluster("get", key, expect=NO)


def test_holds_end_while_the_cluster_is_down(new_cluster):
    cluster = new_cluster()
    cluster("put", "long", "v", "--ttl", HOUR_S)
    cluster("put", "short", "v", "--ttl", 1)
    cluster.kill(0, 1, 2)
    time.sleep(1.2)
    cluster.up()
    assert cluster("scan").stdout == "long\tv\n"
    assert seconds_left(cluster, "long") < HOUR_S - 1


def test_many_holds_go_without_being_read(new_cluster):
    cluster = new_cluster()
    cluster("put", "permanent", "v")
    subprocess.run([BENCH, "hold", "--cluster", cluster.addresses,
                    "--holds", "100000", "--until", str(int(time.time()) + 2)], check=True)
    wait_until(lambda: cluster.status()["keys"] == 1)
    assert not any(group["next_expiry_ms"] for group in cluster.status()["groups"])
    cluster("verify")


@pytest.mark.sanitized
def test_holds_under_load_while_homes_fail(new_fleet):
    # Groups would follow at once, if they took one wrong clock for most.
    fleet = new_fleet(flags={"--clock-jump-wait": 0})
    calls = []

    def await_expiries():
        """Nobody deletes, so each insert that wins follows an expiry."""
        def count():
            return sum(call["op"] == "insert" and call["outcome"] == "done" for call in calls)
        goal = count() + 5
        wait_until(lambda: count() >= goal)

    contenders = [functools.partial(contend_for_seats, Caller(fleet, calls)) for _ in range(2)]
    with under_load(fleet), in_background(contenders):
        await_expiries()
        home = fleet.home_of("a-hold")
        home.pause()
        await_expiries()
        home.resume()
        fleet.await_health()
        home = fleet.home_of("a-hold")
        home.set_dials(wall_error_s=365 * 24 * HOUR_S)
        await_expiries()
        home.kill()
        await_expiries()
        home.set_dials()
        home.start()

    assert_promises_kept(save_history(calls, fleet.directory / "holds.jsonl"))
