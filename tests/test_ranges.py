"""The commands take, count and delete-range."""

import concurrent.futures

import pytest
from harness import BAD_INPUT, MAX_VALUE_BYTES, NO, PATIENTLY, assert_one_sentence, request_id
from spread import FILLER, ROWS, SMALL_NODES, fill, text_of


def within(key):
    return "--from", key, "--to", key + "~", *PATIENTLY


@pytest.mark.sanitized
def test_take_is_a_queue(spread, key):
    assert_one_sentence(spread("take", *within(key), expect=NO), "no key")
    rows = [(f"{key}{number}", r"job\x0a") for number in range(4)]
    spread("load", "-", stdin=text_of(*rows))
    again = ["take", *within(key), "--request-id", request_id()]
    assert spread(*again).stdout == spread(*again).stdout == text_of(rows[0])
    assert spread("take", *within(key), "--limit", 2).stdout == text_of(*rows[1:3])
    assert spread("count", *within(key)).stdout == "1\n"


def test_the_limits_of_take(cluster, key):
    rows = [(f"{key}{number:04}", "v" * (MAX_VALUE_BYTES if number >= 1000 else 1)) for number in range(1070)]
    cluster("load", "-", stdin=text_of(*rows))
    for limit in 0, 1001:
        assert_one_sentence(cluster("take", *within(key), "--limit", limit, expect=BAD_INPUT), "1000")
    taken = []
    while (result := cluster("take", *within(key), "--limit", 1000, expect=None)).returncode != NO:
        taken.append(result.stdout)
        assert 0 < len(result.stdout) - 2 * result.stdout.count("\n") <= 2**20
    assert "".join(taken) == text_of(*rows)


@pytest.mark.parametrize("command", ["take", "delete-range"])
def test_what_removes_needs_both_bounds(cluster, key, command):
    cluster("put", key, "kept")
    for flags in ["--from", key], ["--to", key + "~"], ["--from", key, "--to", ""], ["--from=", "--to=~"]:
        assert_one_sentence(cluster(command, *flags, expect=BAD_INPUT))
    cluster("get", key)


def test_a_repeated_delete_range_spares_later_writes(spread, key):
    spread("load", "-", stdin=text_of((key, "in"), (key + "a", "in"), (key + "~", "out")))
    again = ["delete-range", *within(key), "--request-id", request_id()]
    assert spread(*again).stdout == ""
    spread("put", key + "b", "later")
    spread(*again)
    assert spread("scan", "--from", key, "--to", key + "~~").stdout == text_of(
        (key + "b", "later"), (key + "~", "out"))


@pytest.mark.parametrize("flags", [[], ["--tls"]], ids=["plain", "tls"])
def test_over_several_groups(new_cluster, flags):
    cluster = new_cluster(3, *SMALL_NODES, *flags)
    fill(cluster)
    assert cluster("count").stdout == f"{ROWS}\n"
    assert cluster("count", "--from", "00010", "--to", "05990").stdout == "5980\n"
    assert cluster("count", "--from", "05990", "--to", "00010").stdout == "0\n"

    def take_all(_):
        taken = []
        while (result := cluster("take", "--from", "0", "--to", "03000", "--limit", 150, *PATIENTLY,
                                 expect=None)).returncode != NO:
            assert result.stdout
            taken += result.stdout.splitlines(keepends=True)
        return taken

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        taken = sum(pool.map(take_all, range(4)), [])
    assert "".join(sorted(taken)) == text_of(*((f"{row:05}", FILLER) for row in range(3000)))
    cluster("delete-range", "--from", "03001", "--to", "05999", *PATIENTLY)
    assert cluster("scan").stdout == text_of(("03000", FILLER), ("05999", FILLER))
    cluster("verify")


def test_a_reader_may_count_and_remove_nothing(locked, key):
    locked("read-write", "put", key, "kept")
    for command in "take", "delete-range":
        assert_one_sentence(locked("read-only", command, *within(key), expect=BAD_INPUT), "read-only")
    assert locked("read-only", "count", *within(key)).stdout == "1\n"
