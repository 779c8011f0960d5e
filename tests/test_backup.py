"""backup and restore."""

import re
import subprocess
import time

import pytest
from harness import (BAD_INPUT, NO, TIMEOUT_S, REFUSED, ROAMTREE, UNKNOWN, assert_one_sentence,
                     lines, request_id, roamtree, wait_until)
from load import CALLERS_KEYS, bench, under_load

HOUR_S = 3600
EXPIRY_TIME = re.compile(r"(?<=\texpires=)\d+$", re.MULTILINE)


@pytest.mark.sanitized
def test_a_backup_moves_rows_and_expiry_times_to_another_cluster(new_cluster, tmp_path):
    old, new = new_cluster(), new_cluster()
    rows = [(b"row %05d" % n, bytes([n % 256]) * (n % 200)) for n in range(10_000)]
    rows.append((b"\xff" * 1024, bytes(16384)))
    old("load", "-", stdin=lines(rows))
    put_at = time.monotonic()
    old("put", "long", "v", "--ttl", HOUR_S)
    old("put", "short", "v", "--ttl", 2)

    # Both clusters are spreading these rows over their groups, and a move may lengthen a hold.
    def end_in(cluster):
        return int(EXPIRY_TIME.search(cluster("dump", "--to", "m").stdout)[0]) / 1000

    end_before = end_in(old)
    assert "as of" in old("backup", tmp_path / "backup").stderr
    earliest, latest = sorted([end_before, end_in(old)])
    assert [file.name for file in tmp_path.iterdir()] == ["backup"]
    wait_until(lambda: old("get", "short", expect=None).returncode == NO)

    new("put", "row 00000", "overwritten")
    new("put", "other", "erased")
    began = time.monotonic()
    new("restore", tmp_path / "backup", "--replace")
    assert end_in(new) - latest <= time.monotonic() - began + 0.05
    new("get", "short", expect=NO)
    assert EXPIRY_TIME.sub("", new("dump").stdout) == EXPIRY_TIME.sub("", old("dump").stdout)
    assert new("ttl", "row 00000").stdout == "never\n"
    time_left = float(new("ttl", "long").stdout)
    assert earliest - time.time() - 0.01 < time_left < HOUR_S
    # Each cluster's time may be a second off the wall clocks.
    assert time_left > HOUR_S - (time.monotonic() - put_at) - 2 and end_in(new) > earliest - 2


def test_a_restored_hold_that_does_not_move_keeps_its_expiry_time_exactly(new_cluster, tmp_path):
    old, new = new_cluster(), new_cluster()
    old("put", "long", "v", "--ttl", HOUR_S)
    old("backup", tmp_path / "backup")
    new("restore", tmp_path / "backup")
    dump = old("dump").stdout
    assert dump.startswith("long\tv\texpires=") and new("dump").stdout == dump


def test_a_retry_does_not_run_again_in_a_restored_cluster(new_cluster, tmp_path):
    old = new_cluster()
    old("put", "seat", "ann")
    release = ("delete", "seat", "--request-id", request_id())
    old(*release)
    old("insert", "seat", "bob")
    old("backup", tmp_path / "backup")

    new = new_cluster()
    new("restore", tmp_path / "backup")
    assert new("get", "seat").stdout == "bob\n"
    new(*release, expect=None)
    assert new("get", "seat", expect=None).stdout == "bob\n"


def test_a_restore_bars_used_dates_in_every_group_also_where_it_has_no_row(new_cluster, tmp_path):
    old, new, third = new_cluster(), new_cluster(), new_cluster()
    # Each key's date is its own, and half are from clocks that run ahead.
    keys = [f"{n:04d} seat" for n in range(0, 4000, 400)]
    holds = [("insert", key, "ann", "--request-id", request_id(age_s=30 * n - 135))
             for n, key in enumerate(keys)]
    for cluster in old, new:
        spread_rows(cluster)
    for key, hold in zip(keys, holds):
        old(*hold)
        old("delete", key)
    old("backup", tmp_path / "first")
    new("restore", tmp_path / "first", "--replace")
    new("backup", tmp_path / "second")
    third("restore", tmp_path / "second")

    for cluster in new, third:
        for key, hold in zip(keys, holds):
            assert_one_sentence(cluster(*hold, expect=UNKNOWN), "too old")
            cluster("insert", key, "bob", "--request-id", request_id(age_s=400))


def spread_rows(cluster):
    cluster("load", "-", stdin=lines((b"%04d" % n, b"v" * 10_000) for n in range(4000)))
    home_of = lambda key: cluster("explain", "get", key).stdout.split("branch, leaf")[-1].split()[0]
    wait_until(lambda: len({home_of(f"{n:04d}") for n in range(0, 4000, 400)}) > 1)


def test_a_backup_under_load_can_be_piped_and_misses_no_key_that_stayed(new_fleet, new_cluster):
    fleet, copy = new_fleet(), new_cluster()
    with under_load(fleet) as load:
        with subprocess.Popen([ROAMTREE, "backup", "-", "--cluster", fleet.addresses, "--timeout",
                               str(TIMEOUT_S)], stdout=subprocess.PIPE) as backup:
            # The pipe is full long before the scan is over.
            saved = backup.stdout.read(100_000)
            victim = fleet.busiest()
            victim.kill()
            saved += backup.stdout.read()
        assert backup.returncode == 0
        load.await_progress()
        victim.start()
    subprocess.run([ROAMTREE, "restore", "-", "--cluster", copy.addresses], input=saved, check=True)
    for key in CALLERS_KEYS:
        copy("delete", key, expect=None)
    # This checks every value, and that each key which nobody deletes is there.
    subprocess.run(bench(copy, "count"), check=True)


@pytest.mark.sanitized
def test_with_tls_a_reader_may_back_up_but_only_a_writer_restore(locked, key, tmp_path):
    file = tmp_path / "backup"
    locked("read-write", "put", key, "ann", "--ttl", HOUR_S)
    roamtree("backup", file, "--timeout", 1, cluster=locked.addresses[0], expect=REFUSED)
    locked("read-only", "backup", file)
    locked("read-write", "delete", key)

    restore = ("restore", file, "--from", key, "--to", key + "!")
    locked("read-only", *restore, "--dry-run")
    assert_one_sentence(locked("read-only", *restore, expect=BAD_INPUT), "read-only")
    locked("read-only", "get", key, expect=NO)
    locked("read-write", *restore)
    assert locked("read-only", "get", key).stdout == "ann\n"
    assert 0 < float(locked("read-only", "ttl", key).stdout) <= HOUR_S


def without_its_dates(saved):
    """They are in the last block, which in a plain scan has a word before it."""
    last = end = 20
    while end < len(saved):
        last, end = end, end + 12 + int.from_bytes(saved[end:end + 4], "little")
    return saved[:last]


@pytest.mark.parametrize("flags", [[], ["--plain-scan"]], ids=["instant", "plain"])
@pytest.mark.parametrize("damage, words", [
    (lambda saved: saved[:-12], "cut short"),
    (without_its_dates, "cut short"),
    (lambda saved: saved[:-100] + bytes([saved[-100] ^ 1]) + saved[-99:], "damaged"),
    (lambda saved: saved[:16] + b"\6" + saved[17:], "newer"),
], ids=["truncated", "cut before its dates", "flipped", "newer"])
def test_an_unsound_backup_stores_nothing(cluster, key, tmp_path, damage, words, flags):
    cluster("load", "-", stdin=lines((f"{key}{n}".encode(), bytes(10_000)) for n in range(200)))
    file = tmp_path / "backup"
    cluster("backup", file, *flags)
    cluster("delete", f"{key}0")
    file.write_bytes(damage(file.read_bytes()))
    assert_one_sentence(cluster("restore", file, expect=BAD_INPUT), words)
    cluster("get", f"{key}0", expect=NO)


def test_a_failed_backup_leaves_the_last_one(cluster, tmp_path):
    file = tmp_path / "backup"
    file.write_text("the last one")
    roamtree("backup", file, "--timeout", 0.1, cluster="127.0.0.1:1", expect=REFUSED)
    assert list(tmp_path.iterdir()) == [file] and file.read_text() == "the last one"
    assert_one_sentence(cluster("backup", "/dev/full", expect=BAD_INPUT), "No space")
