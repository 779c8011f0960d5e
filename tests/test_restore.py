"""What restore does to an index that is not empty, and load to rows that have ended."""

import contextlib
import itertools
import os
import signal
import subprocess
import time

import pytest
from harness import (BAD_INPUT, DONE, NO, PATIENTLY, ROAMTREE, TIMEOUT_S, UNKNOWN, assert_one_sentence, lines,
                     pause_when, request_id, wait_until)
from instants import following
from spread import group_of
from test_python import roamtree as package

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


def test_an_empty_bound_or_a_time_that_has_not_come_is_refused(cluster, key, saved):
    cluster("put", key + "sale", "later")
    for flags, words in (["--to", ""], "empty"), (["--from="], "empty"), (["--at", time.time() + 3600], "not come"):
        assert_one_sentence(cluster("restore", saved, "--replace", *flags, expect=BAD_INPUT), words)
    assert cluster("get", key + "sale").stdout == "later\n"
    assert_one_sentence(cluster("backup", saved, "--to", "", expect=BAD_INPUT), "empty")


@contextlib.contextmanager
def restoring(cluster, *words, program=ROAMTREE):
    command = map(str, [program, "restore", *words, "--cluster", cluster.addresses, *PATIENTLY])
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as job:
        try:
            yield job
        finally:
            job.kill()


def halt(job, cluster):
    pause_when(job, lambda: cluster("get", "00000", expect=None).stdout)
    cluster("get", "09999", expect=NO)


@pytest.fixture
def halted(new_cluster, tmp_path, request):
    """A cluster, and a restore of MANY to it that is stopped part of the way."""
    old, new = new_cluster(), new_cluster()
    old("load", "-", *PATIENTLY, stdin=lines(MANY))
    old("backup", tmp_path / "backup", *PATIENTLY)
    with restoring(new, tmp_path / "backup", *getattr(request, "param", [])) as job:
        halt(job, new)
        yield new, job


@pytest.mark.parametrize("halted, flags", [([], []), (["--replace"], ["--replace"])], indirect=["halted"])
def test_a_restore_that_wakes_after_its_repeat_changes_nothing(halted, tmp_path, flags):
    cluster, job = halted
    cluster("restore", tmp_path / "backup", *flags, *PATIENTLY)
    cluster("delete", "09998", *PATIENTLY)
    cluster("put", "09999", "sold", *PATIENTLY)
    job.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT_S) == BAD_INPUT
    assert cluster("scan", "--from", "09998").stdout == "09999\tsold\n"


def test_a_restore_that_was_slow_to_begin_does_not_undo_a_later_one(new_cluster, tmp_path):
    cluster = new_cluster()
    cluster("put", "seat", "free", *PATIENTLY)
    with following("backup", tmp_path / "slow", cluster) as follower:
        wait_until(lambda: len(follower.instants()) >= 2)
        first = follower.instants()[0]
    whole, = (tmp_path / "slow").glob("*.whole")
    copy = whole.rename(tmp_path / "backup")
    os.mkfifo(whole)
    with restoring(cluster, tmp_path / "slow", "--replace", "--at", first) as job:
        # This waits until the restore has begun to check the file.
        with whole.open("wb") as pipe:
            cluster("restore", copy, "--replace", *PATIENTLY)
            cluster("put", "seat", "sold", *PATIENTLY)
            pipe.write(copy.read_bytes())
        assert job.wait(TIMEOUT_S) == BAD_INPUT
    assert cluster("get", "seat").stdout == "sold\n"


def test_a_repeat_brings_back_no_deleted_key_though_its_keys_have_moved(halted, tmp_path):
    cluster, job = halted
    job.kill()
    stored = [row.split("\t")[0] for row in cluster("dump", *PATIENTLY).stdout.splitlines()]
    homes = {key: group_of(cluster, key + "+") for key in stored[::len(stored) // 12 + 1]}

    # A few rows make one piece, and the range's end decides which server gets it. That may be its own.
    ends = itertools.count(1)

    def moved_keys():
        cluster("prepare", "--from", "0", "--to", next(ends), "--for", 600, *PATIENTLY)
        return {key for key, home in homes.items() if group_of(cluster, key + "+") != home}

    deleted = {"00000", *wait_until(moved_keys)}
    for key in deleted:
        cluster("delete", key, *PATIENTLY)
    assert "an earlier run" in cluster("restore", tmp_path / "backup", *PATIENTLY).stdout
    assert cluster("dump", *PATIENTLY).stdout == lines(row for row in MANY if row[0].decode() not in deleted)


@pytest.mark.parametrize("flags", [[], ["--only-absent"]])
@pytest.mark.parametrize("halted", [[], ["--only-absent"]], indirect=True)
def test_a_repeat_leaves_out_the_keys_that_were_restored_ahead_of_it(halted, tmp_path, flags):
    cluster, job = halted
    job.kill()
    cluster("restore", tmp_path / "backup", "--from", "09990", *flags, *PATIENTLY)
    for key in "00000", "09999":
        cluster("delete", key, *PATIENTLY)
    cluster("restore", tmp_path / "backup", *flags, *PATIENTLY)
    assert cluster("dump", *PATIENTLY).stdout == lines(MANY[1:-1])


@pytest.mark.parametrize("flags", [[], ["--only-absent"]])
def test_a_repeat_knows_what_it_had_stored_beside_keys_that_were_restored(halted, tmp_path, flags):
    cluster, job = halted
    job.kill()
    cluster("delete", "00001", *PATIENTLY)
    cluster("restore", tmp_path / "backup", *flags, "--to", "00001", *PATIENTLY)
    cluster("restore", tmp_path / "backup", *PATIENTLY)
    assert cluster("dump", *PATIENTLY).stdout == lines(MANY[:1] + MANY[2:])


@pytest.mark.parametrize("halted", [["--replace"]], indirect=True)
def test_a_restore_that_loses_some_keys_writes_to_none(halted, tmp_path):
    cluster, job = halted
    cluster("restore", tmp_path / "backup", "--replace", "--to", "00001", *PATIENTLY)
    cluster("put", "09999", "sold", *PATIENTLY)
    job.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT_S) == BAD_INPUT
    assert cluster("get", "09999", *PATIENTLY).stdout == "sold\n"


@pytest.mark.parametrize("halted", [["--replace"]], indirect=True)
def test_a_retry_does_not_confirm_a_sale_that_was_made_during_a_replace(halted):
    cluster, job = halted
    sale = "insert", "09999", "ann", "--request-id", request_id(), *PATIENTLY
    cluster(*sale)
    job.send_signal(signal.SIGCONT)
    assert job.wait(TIMEOUT_S) == DONE
    cluster(*sale, expect=UNKNOWN)


def test_a_refill_of_some_keys_is_no_repeat_and_a_dry_run_knows_which_is(halted, tmp_path):
    cluster, job = halted
    job.kill()
    cluster("delete", "00000", *PATIENTLY)
    two_keys = "restore", tmp_path / "backup", "--to", "00002", *PATIENTLY
    assert "add 1 rows" in cluster(*two_keys, "--only-absent", "--dry-run").stdout
    repeat = cluster(*two_keys, "--dry-run").stdout
    cluster(*two_keys, "--only-absent")
    cluster("get", "00000", *PATIENTLY)
    assert "add 0 rows" in repeat


def test_a_retry_does_not_confirm_a_sale_that_replace_undid(new_cluster, tmp_path):
    cluster = new_cluster()
    cluster("backup", tmp_path / "backup", "--to", "t", *PATIENTLY)
    undone, kept = (("insert", key, "ann", "--request-id", request_id(), *PATIENTLY) for key in ("seat", "ticket"))
    cluster(*undone)
    cluster(*kept)
    cluster("restore", tmp_path / "backup", "--replace", *PATIENTLY)
    cluster("insert", "seat", "bob", "--request-id", request_id(), *PATIENTLY)
    cluster(*undone, expect=UNKNOWN)
    cluster(*kept)


def test_only_a_repeat_takes_the_instant_of_an_interrupted_restore(new_cluster, tmp_path):
    main, spare = new_cluster(), new_cluster()
    main("load", "-", *PATIENTLY, stdin=lines(MANY))
    first_keys = "--only-absent", "--to", "1"
    with following("backup", tmp_path, main) as follower:
        follower.catch_up()
        with restoring(spare, tmp_path, *first_keys) as job:
            halt(job, spare)
        for key in "09999", "seat":
            main("put", key, "later", *PATIENTLY)
        follower.catch_up()
    for flags in [], ["--only-absent"]:
        assert_one_sentence(spare("restore", tmp_path, *flags, *PATIENTLY, expect=BAD_INPUT), "unfinished")
    spare("restore", tmp_path, *first_keys, *PATIENTLY)
    assert spare("dump", *PATIENTLY).stdout == lines(MANY)


def test_a_restored_range_bars_exactly_the_writes_that_name_its_keys(new_cluster, tmp_path):
    main, spread, whole = new_cluster(), new_cluster(), new_cluster()
    for cluster in main, spread:
        with package.Client(cluster.addresses, timeout=TIMEOUT_S) as client:
            client.load({f"{prefix}/{n:03}": "x" for prefix in ("config", "drafts", "event6") for n in range(100)})

            def is_spread():
                client.prepare("a", "z", seconds=600)
                return len({client.explain_get(key).path[-1].group for key in ("config/000", "event7/sold")}) == 2

            wait_until(is_spread)
    whole("put", "config/000", "x", *PATIENTLY)
    same_id = "--request-id", request_id(), *PATIENTLY
    steps = "expect\tconfig/000\tx\nadd\tevent7/sold\t1\n"
    main("atomic", "-", *same_id, stdin=steps)
    main("backup", tmp_path / "backup", "--from", "event7/", "--to", "event70", *PATIENTLY)
    for cluster in main, spread, whole:
        cluster("restore", tmp_path / "backup", "--replace", *PATIENTLY)
        # The first cluster has the write's retry record, in a group that holds none of the range.
        cluster("atomic", "-", *same_id, stdin=steps, expect=UNKNOWN)
        assert cluster("get", "event7/sold", *PATIENTLY).stdout == "1\n"
        cluster("insert", "event8/seat", "sold", *same_id)
        cluster("atomic", "-", "--request-id", request_id(), *PATIENTLY, stdin=steps)


def test_restores_of_different_keys_do_not_stop_each_other(new_cluster, tmp_path):
    old, new, rows = new_cluster(), new_cluster(), lines((key, b"v") for key, _ in MANY)
    old("load", "-", *PATIENTLY, stdin=rows)
    old("backup", tmp_path / "backup", *PATIENTLY)
    with contextlib.ExitStack() as stack:
        jobs = [stack.enter_context(restoring(new, tmp_path / "backup", "--from", f"{low:05}", "--to", f"{low + 500:05}"))
                for low in range(0, len(MANY), 500)]
        assert {job.wait(TIMEOUT_S) for job in jobs} == {DONE}
    assert new("dump", *PATIENTLY).stdout == rows


def test_only_absent_keeps_present_keys_and_the_ends_of_holds(new_cluster, tmp_path):
    cluster = new_cluster()
    cluster("load", "-", *PATIENTLY, stdin="a\told\nb\told\n")
    cluster("put", "hold", "old", "--ttl", 3600)
    cluster("backup", tmp_path / "backup")
    for change in ("delete", "a"), ("put", "b", "new"), ("delete", "hold"):
        cluster(*change)
    cluster("restore", tmp_path / "backup", "--only-absent", *PATIENTLY)
    assert cluster("scan").stdout == "a\told\nb\tnew\nhold\told\n"
    assert 3000 < float(cluster("ttl", "hold").stdout) < 3700


def test_no_backup_is_made_of_an_unfinished_restore(halted, tmp_path):
    cluster, job = halted
    job.kill()
    for words in ["backup", tmp_path / "backup"], ["backup", tmp_path / "backup", "--plain-scan"], ["dump", "--at-one-instant"]:
        assert_one_sentence(cluster(*words, *PATIENTLY, expect=BAD_INPUT), "unfinished")
    # This is the guide's way to give a restore up.
    cluster("backup", tmp_path / "scan", "--plain-scan", *PATIENTLY)
    cluster("restore", tmp_path / "scan", "--only-absent", *PATIENTLY)
    cluster("backup", tmp_path / "backup", *PATIENTLY)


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


@pytest.mark.parametrize("written", ["00000", "05000x", "09999"], ids=["stored", "unsaved", "to-come"])
def test_a_plain_repeat_is_refused_for_a_key_written_since_and_only_absent_goes_on(halted, tmp_path, written):
    cluster, job = halted
    job.kill()
    cluster("put", written, "sold", *PATIENTLY)
    cluster("delete", "00001", *PATIENTLY)
    repeat = "restore", tmp_path / "backup", *PATIENTLY
    assert_one_sentence(cluster(*repeat, expect=BAD_INPUT), written, "--only-absent")
    cluster("get", "09998", *PATIENTLY, expect=NO)
    cluster(*repeat, "--only-absent")
    expected = dict(MANY[:1] + MANY[2:]) | {written.encode(): b"sold"}
    assert cluster("dump", *PATIENTLY).stdout == lines(sorted(expected.items()))


def test_a_file_that_is_cut_during_the_comparison_has_no_saved_row_erased(new_cluster, tmp_path):
    cluster, file = new_cluster(), tmp_path / "backup"
    cluster("load", "-", *PATIENTLY, stdin=lines(MANY))
    cluster("backup", file, *PATIENTLY)
    cluster("load", "-", *PATIENTLY, stdin=lines((key + b"x", b"new") for key, _ in MANY))
    with restoring(cluster, file, "--replace") as job:
        pause_when(job, lambda: cluster("get", "00000x", expect=None).returncode == NO)
        cluster("get", "09999x", *PATIENTLY)
        os.truncate(file, 100)
        job.send_signal(signal.SIGCONT)
        assert job.wait(TIMEOUT_S) == UNKNOWN
    assert set(lines(MANY).splitlines()) <= set(cluster("dump", *PATIENTLY).stdout.splitlines())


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


def test_a_loaded_row_that_has_ended_erases_nothing(new_cluster):
    cluster, in_seconds = new_cluster(), int(time.time()) + 600
    cluster("put", "a", "sold")
    rows = f"a\tx\texpires={in_seconds}\nb\tfirst\nb\tx\texpires=1\nc\tx\texpires={in_seconds}\n"
    said = cluster("load", "-", stdin=rows).stdout
    assert said.startswith("Loaded 1 rows.\nSkipped 3 rows that had ended") and "milliseconds" in said
    assert cluster("dump").stdout == "a\tsold\nb\tfirst\n"
