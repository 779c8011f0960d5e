"""Transactions at gateways, under contention."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT_S
from spread import apart

MULTI, EXEC = ("MULTI",), ("exec",)


@pytest.mark.sanitized
def test_workers_at_two_gateways_each_get_a_count_of_their_own(cluster, new_gateway, key):
    gateways = [new_gateway(cluster, "--timeout", TIMEOUT_S) for _ in range(2)]

    def work(number):
        wire, add = gateways[number % 2].wire(), ("INCR", key)
        counts = [wire.pipeline(MULTI, add, ("EXPIRE", key, 9000), EXEC)[-1][0] for _ in range(4)]
        return [*counts, *wire.insist(add, 1), *wire.insist(add, 5)]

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


@pytest.mark.parametrize("changes", [[("SET", "b"), ("SET", "a")], [("SET", "a")], [("DEL",), ("SET", "a")]],
                         ids=["changed-back", "set-again", "made-anew"])
def test_watch_notices_a_write_that_leaves_the_same_value(cluster, new_gateway, key, changes):
    wire, other = (new_gateway(cluster).wire() for _ in range(2))
    for _ in range(20):
        assert wire.pipeline(("SET", key, "a"), ("WATCH", key, key + "absent")) == ["OK", "OK"]
        other("SET", key + "neighbour", 1)
        assert wire.pipeline(MULTI, ("GET", key), EXEC, ("WATCH", key))[2:] == [["a"], "OK"]
        for name, *rest in changes:
            other(name, key, *rest)
        assert wire.pipeline(MULTI, ("SET", key, "lost"), EXEC, ("GET", key))[2:] == [None, "a"]


def test_rivals_that_watch_a_counter_lose_no_increment(cluster, new_gateway, key):
    gateways = [new_gateway(cluster, "--timeout", TIMEOUT_S) for _ in range(2)]

    def add_one(pipeline):
        count = int(pipeline.get(key) or 0)
        pipeline.multi()
        pipeline.set(key, count + 1)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda number: gateways[number % 2].redis().transaction(add_one, key), range(60)))
    assert gateways[0].wire()("GET", key) == "60"


def test_a_transaction_sees_no_part_of_an_mset_over_groups(spread, new_gateway, key):
    flags = ["--credentials", spread.credentials] if spread.credentials else []
    writer, reader = (new_gateway(spread, "--timeout", TIMEOUT_S, *flags).wire() for _ in range(2))
    keys = apart(spread, key)
    for value in range(20):
        writer.send(("MSET", *(word for each in keys for word in (each, value))))
        for _ in range(3):
            assert len(set(reader.pipeline(MULTI, ("MGET", *keys), EXEC)[-1][0])) == 1
        assert writer.read() == "OK"


def test_a_watch_of_a_lock_misses_no_holder(gateway, key):
    wire = gateway.wire()
    token = wire("RT.WATCH", key, key + "~")[0]
    toggle = "if redis.call('del', KEYS[1]) == 0 then redis.call('set', KEYS[1], 1) end"
    rivals = [gateway.wire() for _ in range(20)]
    for rival in rivals:
        rival.send(("EVAL", toggle, 1, key))
    assert [rival.read() for rival in rivals] == [None] * 20
    assert wire("SET", key + "end", 1) == "OK"
    changes = []
    while ["put", key + "end", "1"] not in changes:
        token, more, *_ = wire("RT.WATCH", "", "", "RESUME", token)
        changes += more
    assert [change[0] for change in changes[:-1]] == ["put", "delete"] * 10
