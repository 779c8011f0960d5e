"""A pipeline goes as one ordered batch. test_gateway_against_redis.py compares its replies with Redis's."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from harness import PATIENTLY, wait_until
from spread import apart
from test_gateway_abandoned import warm_gateway
from test_monitoring import page_of, total


def test_a_pipeline_of_writes_is_one_write(gateway, key):
    wire = gateway.wire()
    keys = [f"{key}{number}" for number in range(20)]
    assert wire.pipeline(*(("SET", each, 1, "EX", 9000) for each in keys)) == ["OK"] * 20
    assert len({wire("PEXPIRETIME", each) for each in keys}) == 1


def test_a_pipeline_of_reads_needs_no_write(new_fleet, new_gateway):
    fleet = new_fleet()
    pages = [page_of(server) for server in fleet.servers]
    wire = warm_gateway(fleet, new_gateway, *PATIENTLY).wire()

    def are_seldom_logged():
        lookups, atomics = (total(pages, f"roamtree_{name}_total") for name in ("lookups", "atomics"))
        for _ in range(200):
            assert wire.pipeline(*[("GET", "warm"), ("GET", "absent")] * 10) == ["up", None] * 10
        wait_until(lambda: wire.pipeline(("GET", "a"), ("GET", "b")) and
                   total(pages, "roamtree_lookups_total") >= lookups + 4000)
        return total(pages, "roamtree_atomics_total") < atomics + 20

    wait_until(are_seldom_logged)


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


def test_reads_keep_their_order_though_a_key_changes_and_changes_back(spread, new_gateway, key):
    flags = ["--credentials", spread.credentials] if spread.credentials else []
    writer, reader = (new_gateway(spread, *PATIENTLY, *flags).wire() for _ in range(2))
    first, lock, second = apart(spread, key)

    def write():
        for value in range(1, 101):
            for words in [("SET", lock, 1), ("SET", first, value), ("SET", second, value), ("DEL", lock)]:
                assert writer(*words) in ("OK", 1)

    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(write)
        while not writing.done():
            before, is_locked, after = reader.pipeline(("GET", first), ("GET", lock), ("GET", second))
            assert is_locked or int(after or 0) >= int(before or 0)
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
    # The last first, since a batch that is in doubt may take effect between two reads.
    stored = [value == "sold" for value in reader.pipeline(*(("GET", each) for each in reversed(keys)))]
    assert stored == sorted(stored) and not stored[0]
