"""A pipeline goes as one ordered batch. test_gateway_against_redis.py compares its replies with Redis's."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENTLY
from spread import apart
from test_gateway_abandoned import warm_gateway


def test_a_pipeline_of_writes_is_one_write(gateway, key):
    wire = gateway.wire()
    keys = [f"{key}{number}" for number in range(20)]
    assert wire.pipeline(*(("SET", each, 1, "EX", 9000) for each in keys)) == ["OK"] * 20
    assert len({wire("PEXPIRETIME", each) for each in keys}) == 1


def test_each_command_has_its_own_result_though_some_fail(gateway, key):
    wire = gateway.wire()
    keys = [f"{key}{number}" for number in range(300)]
    is_taken = [number % 41 == 40 or 100 < number < 130 for number in range(300)]
    wire("MSET", *(word for each in itertools.compress(keys, is_taken) for word in (each, "ann")))
    assert wire.pipeline(*(("SET", each, 7, "NX", "GET") for each in keys)) == [
        "ann" if taken else None for taken in is_taken]
    sums = wire.pipeline(*(("INCR", each) for each in keys))
    assert [reply if reply == 8 else reply.code for reply in sums] == ["ERR" if taken else 8 for taken in is_taken]


def test_a_pipeline_may_be_too_large_for_one_write(gateway, key):
    wire, value = gateway.wire(), "v" * 16_000
    keys = [f"{key}{number}" for number in range(200)]
    assert wire.pipeline(*(("SET", each, value) for each in keys)) == ["OK"] * 200
    assert wire.pipeline(*(("GETDEL", each) for each in keys)) == [value] * 200


def test_a_watch_sees_each_write_of_a_pipeline(gateway, key):
    wire = gateway.wire()
    token, changes, *_ = wire("RT.WATCH", key, key + "~")
    wire.pipeline(*(("SET", key + name, number) for number in range(5) for name in "ab"))
    while len(changes) < 10:
        token, more, *_ = wire("RT.WATCH", "", "", "RESUME", token)
        changes += more
    assert [value for _, name, value in changes if name == key + "a"] == list("01234")


def test_pipelines_keep_their_order_across_groups(spread, new_gateway, key):
    flags = ["--credentials", spread.credentials] if spread.credentials else []
    writer, reader = (new_gateway(spread, *PATIENTLY, *flags).wire() for _ in range(2))
    keys = apart(spread, key)

    def write():
        for value in range(1, 101):
            assert set(writer.pipeline(*(("SET", each, value) for each in keys))) == {"OK"}

    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(write)
        while not writing.done():
            seen = [int(value or 0) for value in reader.pipeline(*(("GET", each) for each in reversed(keys)))]
            assert seen == sorted(seen)
        writing.result()


def test_no_command_takes_effect_after_one_that_has_not(new_cluster, new_gateway):
    cluster = new_cluster()
    gateway = warm_gateway(cluster, new_gateway, "--timeout", 2)
    keys = [f"seat{number:04}" for number in range(1500)]
    wire = gateway.wire()
    cluster.pause(0, 1, 2)
    wire.send(*(("SET", each, "sold") for each in keys))
    assert wire.read().code in ("UNKNOWN", "REFUSED")
    cluster.resume(0, 1, 2)
    reader = warm_gateway(cluster, new_gateway, *PATIENTLY).wire()
    stored = [value == "sold" for value in reader.pipeline(*(("GET", each) for each in keys))]
    assert stored == sorted(stored, reverse=True) and not stored[-1]
