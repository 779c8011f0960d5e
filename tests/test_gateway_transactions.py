"""Transactions and joined pipelines under contention, the RT. commands on ranges, and the Unix socket."""

import grp
import os
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import BAD_INPUT, ROAMTREE, TIMEOUT_S, wait_until

MULTI, EXEC = ("MULTI",), ("exec",)


@pytest.mark.sanitized
def test_workers_at_two_gateways_each_get_a_count_of_their_own(cluster, new_gateway, key):
    gateways = [new_gateway(cluster, "--timeout", TIMEOUT_S) for _ in range(2)]

    def work(number):
        wire, add = gateways[number % 2].wire(), ("INCR", key)
        counts = [wire.pipeline(MULTI, add, ("EXPIRE", key, 9000), EXEC)[-1][0] for _ in range(4)]
        return [*counts, wire(*add), *wire.pipeline(*[add] * 5)]

    with ThreadPoolExecutor(25) as pool:
        counts = [count for some in pool.map(work, range(25)) for count in some]
    assert sorted(counts) == list(range(1, 251))


@pytest.mark.parametrize("change", ["SET b KEEPTTL", "EXPIRE 50000", "PERSIST", "DEL", "PEXPIRE 1"])
def test_watch_notices_another_value_or_time_to_live(gateway, key, change):
    wire, (name, *rest) = gateway.wire(), change.split()
    wire.pipeline(("SET", key, "a", "EX", 9000), ("WATCH", key))
    assert wire.pipeline(MULTI, ("INCR", key + "n"), EXEC, ("WATCH", key))[2] == [1]
    gateway.wire()(name, key, *rest)
    assert wire.pipeline(MULTI, ("INCR", key + "n"), EXEC, ("GET", key + "n"))[2:] == [None, "1"]


def test_a_new_value_leaves_the_expiry_time_exactly_as_it_was(gateway, key):
    wire = gateway.wire()
    wire("SET", key, 1, "EX", 9000)
    end = wire("PEXPIRETIME", key)
    wire.pipeline(("SET", key, 5, "KEEPTTL"), MULTI, ("INCR", key), EXEC)
    assert wire.pipeline(("GET", key), ("PEXPIRETIME", key)) == ["6", end]


def test_of_rivals_that_read_only_a_time_to_live_one_wins(cluster, new_gateway, key):
    wires = [new_gateway(cluster).wire() for _ in range(3)]
    for _ in range(20):
        wires[0]("SET", key, "a")
        for wire in wires:
            wire.send(("EXPIRE", key, 9000, "NX"))
        assert sorted(wire.read() for wire in wires) == [0, 0, 1]


def test_mget_sees_no_part_of_an_mset_or_a_del(cluster, new_gateway, key):
    writer, reader = new_gateway(cluster).wire(), new_gateway(cluster).wire()
    keys = [f"{key}{number}" for number in range(400)]
    for value in range(10):
        writer.send(("MSET", *(word for each in keys for word in (each, value))), ("DEL", *keys))
        assert [len(set(reader("MGET", *keys))) for _ in range(4)] == [1] * 4
        assert [writer.read(), writer.read()] == ["OK", 400]


def test_a_pipeline_too_large_to_be_joined_runs_one_by_one(gateway, key):
    wire, value = gateway.wire(), "v" * 16_000
    keys = [f"{key}{number}" for number in range(70)]
    assert wire.pipeline(*(("SET", each, value) for each in keys)) == ["OK"] * 70
    assert wire.pipeline(*(("GETDEL", each) for each in keys)) == [value] * 70


@pytest.mark.sanitized
def test_claim_count_take_and_watch(cluster, new_gateway, key):
    wire, bounds = new_gateway(cluster, "--timeout", TIMEOUT_S).wire(), (key, key + "~")
    token, changes = wire("RT.WATCH", *bounds)
    claim = ("RT.CLAIM", 2, "ann", "EX", 9000, "SPAN", key, "08", "12")
    once = ("RT.ONCE", wire("RT.ID"), *claim)
    assert wire(*once) == wire(*once) == [key + "08", key + "09"]
    assert wire.pipeline((*claim, "NOSINGLE"), ("RT.COUNT", *bounds), ("RT.TAKE", *bounds),
                         ("RT.TAKE", *bounds, 5), ("RT.TAKE", *bounds)) == [
        [], 2, [[key + "08", "ann"]], [[key + "09", "ann"]], []]
    assert wire(*claim[:-1], "9").code == wire("RT.WATCH", *bounds, "RESUME", "x").code == "ERR"

    def has_all_changes():
        nonlocal token
        token, more = wire("RT.WATCH", *bounds, "RESUME", token)
        changes.extend(more)
        return len(changes) >= 4

    wait_until(has_all_changes)
    assert sorted(changes, key=lambda change: change[1]) == [
        ["put", key + "08", "ann"], ["delete", key + "08"], ["put", key + "09", "ann"], ["delete", key + "09"]]


def test_the_unix_socket_is_private_and_replaces_only_a_dead_one(cluster, new_gateway, tmp_path, monkeypatch, key):
    # A socket's path must be short.
    monkeypatch.chdir(tmp_path)
    path = tmp_path / "socket"
    gateway = new_gateway(cluster, "--socket", "socket")
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    (tmp_path / "notes").write_text("kept")
    for taken in ("socket", "notes"):
        command = [ROAMTREE, "gateway", "--cluster", cluster.addresses, "--socket", taken]
        assert subprocess.run(command, timeout=TIMEOUT_S).returncode == BAD_INPUT
    assert (tmp_path / "notes").read_text() == "kept"
    assert redis.Redis(unix_socket_path="socket").incr(key) == 1
    gateway.kill()
    gateway.command[4:6] = ["--socket-group", grp.getgrgid(os.getgid()).gr_name]
    gateway.start()
    assert stat.S_IMODE(path.stat().st_mode) == 0o660
    assert "Serving the Redis protocol on socket." in gateway.log.read_text()
    assert redis.Redis(unix_socket_path="socket").incr(key) == 2
    gateway.close()
    assert not path.exists()
