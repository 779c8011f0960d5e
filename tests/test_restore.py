"""What restore does to an index that is not empty, and load to rows that have ended."""

import signal
import subprocess
import time

import pytest
from harness import (BAD_INPUT, NO, PATIENTLY, ROAMTREE, TIMEOUT_S, assert_one_sentence, lines,
                     pause_when, wait_until)

MANY = [(b"%05d" % n, b"v" * 4000) for n in range(10_000)]


def range_of(key):
    return "--from", key, "--to", key + "~"


@pytest.fixture
def saved(cluster, key, tmp_path):
    """A backup of a sale and of a hold that has since ended. The index holds neither."""
    def is_saved_while_held():
        cluster("put", key + "hold", "ann", "--ttl", 3)
        (tmp_path / "backup").unlink(missing_ok=True)
        cluster("backup", tmp_path / "backup", *range_of(key))
        return cluster("get", key + "hold", expect=None).stdout

    cluster("put", key + "sale", "bob")
    wait_until(is_saved_while_held)
    cluster("delete", key + "sale")
    wait_until(lambda: cluster("get", key + "hold", expect=None).returncode == NO)
    return tmp_path / "backup"


def test_a_range_that_holds_any_key_is_refused(cluster, key, saved):
    assert cluster("restore", saved).stdout == "Restored 1 rows.\nSkipped 1 rows that had ended.\n"
    # That restore has finished, so even its own rows count.
    for flags in [], ["--dry-run"]:
        assert_one_sentence(cluster("restore", saved, *flags, expect=BAD_INPUT), "sale", "--replace")
    cluster("restore", saved, "--to", key + "s")


def test_only_absent_keeps_later_sales(cluster, key, saved):
    cluster("put", key + "hold", "sold")
    cluster("put", key + "sale", "carol")
    assert "1 rows whose keys hold other" in cluster("restore", saved, "--only-absent").stdout
    assert cluster("dump", *range_of(key)).stdout == f"{key}hold\tsold\n{key}sale\tcarol\n"


def test_replace_makes_the_backups_range_exactly_the_backups(cluster, key, saved):
    for name in "hold", "sale", "new", "~outside":
        cluster("put", key + name, "later")
    before = cluster("dump", *range_of(key)).stdout
    said = cluster("restore", saved, "--replace", "--dry-run").stdout
    assert "add 0 rows, overwrite 1, erase 2" in said and "skip 1" in said
    assert cluster("dump", *range_of(key)).stdout == before

    cluster("restore", saved, "--replace")
    assert cluster("dump", *range_of(key)).stdout == f"{key}sale\tbob\n"
    cluster("get", key + "~outside")
    assert_one_sentence(cluster("restore", saved, "--replace", "--to", key, expect=BAD_INPUT), "only of")
    assert_one_sentence(cluster("restore", saved, "--from", "b", "--to", "a", expect=BAD_INPUT), "empty")


@pytest.fixture
def halted(new_cluster, tmp_path):
    """A cluster, and a restore of MANY to it that is stopped part of the way."""
    old, new = new_cluster(), new_cluster()
    old("load", "-", *PATIENTLY, stdin=lines(MANY))
    old("backup", tmp_path / "backup", *PATIENTLY)
    words = [ROAMTREE, "restore", tmp_path / "backup", "--cluster", new.addresses, "--timeout", str(TIMEOUT_S)]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as job:
        pause_when(job, lambda: new("scan", "--limit", 1).stdout)
        new("get", "09999", expect=NO)
        yield new, job
        job.kill()


def test_a_sale_during_a_restore_stays(halted):
    cluster, job = halted
    cluster("insert", "09999", "sold", *PATIENTLY)
    job.send_signal(signal.SIGCONT)
    assert "Skipped 1 rows whose keys" in job.communicate(timeout=TIMEOUT_S)[0]
    assert cluster("dump", *PATIENTLY).stdout == lines([*MANY[:-1], (b"09999", b"sold")])


def test_an_interrupted_restore_can_be_run_again(halted, tmp_path):
    cluster, job = halted
    job.kill()
    cluster.down()
    cluster.up()
    cluster("insert", "09999", "sold", *PATIENTLY)
    assert "09999" in cluster("restore", tmp_path / "backup", *PATIENTLY, expect=BAD_INPUT).stderr
    cluster("delete", "09999")
    cluster("restore", tmp_path / "backup", *PATIENTLY)
    assert cluster("dump", *PATIENTLY).stdout == lines(MANY)
    cluster("restore", tmp_path / "backup", *PATIENTLY, expect=BAD_INPUT)
    cluster("verify", *PATIENTLY)


def test_an_interrupted_restore_that_was_finished_in_parts_does_not_run_again(halted, tmp_path):
    cluster, job = halted
    job.kill()
    middle = ("--from", "03000", "--to", "06000")
    cluster("restore", tmp_path / "backup", *middle, *PATIENTLY)
    cluster("restore", tmp_path / "backup", *middle, *PATIENTLY, expect=BAD_INPUT)
    cluster("restore", tmp_path / "backup", "--to", "03000", *PATIENTLY)
    cluster("restore", tmp_path / "backup", "--from", "06000", *PATIENTLY)
    cluster("delete", "00007")
    cluster("restore", tmp_path / "backup", *PATIENTLY, expect=BAD_INPUT)
    cluster("get", "00007", expect=NO)


@pytest.mark.parametrize("flags", [(), ("--feature-level", 3)])
def test_a_loaded_row_that_has_ended_erases_nothing(new_cluster, flags):
    cluster, in_seconds = new_cluster(3, *flags), int(time.time()) + 600
    cluster("put", "a", "sold")
    rows = f"a\tx\texpires={in_seconds}\nb\tfirst\nb\tx\texpires=1\nc\tx\texpires={in_seconds}\n"
    said = cluster("load", "-", stdin=rows).stdout
    assert said.startswith("Loaded 1 rows.\nSkipped 3 rows that had ended") and "milliseconds" in said
    assert cluster("dump").stdout == "a\tsold\nb\tfirst\n"
