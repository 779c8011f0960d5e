"""A standby whose feeder was thought dead, and a takeover from a folder that is not whole."""

import signal

import pytest
from harness import (BAD_INPUT, DONE, NO, PATIENTLY, TIMEOUT_S, assert_one_sentence, lines,
                     pause_when, wait_until)
from instants import following

ROWS = 200_000
LAST_KEY = f"{ROWS - 1:06}"


def load_rows(cluster):
    cluster("load", "-", *PATIENTLY, stdin=lines((b"%06d" % n, b"v" * 200) for n in range(ROWS)))


@pytest.mark.parametrize("successor", ["takeover", "feeder", "replacement"])
def test_a_feeder_that_wakes_after_its_successor_changes_nothing(new_cluster, tmp_path, successor):
    main, standby = new_cluster(), new_cluster()
    main("put", "seat", "held")
    with following("backup", tmp_path, main) as follower, following("restore", tmp_path, standby) as feeder:
        feeder.catch_up()
        feeder.process.send_signal(signal.SIGSTOP)
        load_rows(main)
        main("delete", "seat")
        follower.catch_up()
        pause_when(feeder.process, lambda: standby("scan", "--to", "1", "--limit", 1).stdout)
        standby("get", LAST_KEY, expect=NO)

        if successor != "feeder":
            standby("restore", tmp_path, *PATIENTLY, *(["--replace"] if successor == "replacement" else []))
        for key in LAST_KEY, "seat":
            (main if successor == "feeder" else standby)("put", key, "sold")
        if successor == "feeder":
            with following("restore", tmp_path, standby) as second:
                second.catch_up()

        feeder.process.send_signal(signal.SIGCONT)
        assert feeder.process.wait(TIMEOUT_S) == BAD_INPUT and "Another restore" in feeder.output.read_text()
    assert standby("scan", "--from", LAST_KEY).stdout == f"{LAST_KEY}\tsold\nseat\tsold\n"


def rescue(cluster):
    cluster.kill(1, 2)
    command = ("rescue", "--lost", cluster.addresses.split(",", 1)[1], "--accept-data-loss", *PATIENTLY)
    wait_until(lambda: cluster(*command, expect=None).returncode == DONE)


def test_a_feeder_that_is_started_again_does_not_undo_a_takeover(new_cluster, tmp_path):
    main, standby = new_cluster(), new_cluster()
    main("put", "seat", "free", *PATIENTLY)
    standby("put", "old", "row", *PATIENTLY)
    with following("backup", tmp_path, main) as follower:
        wait_until(follower.instants)

    def feed(*flags):
        with following("restore", tmp_path, standby, *flags) as feeder:
            wait_until(lambda: "holds the instant" in feeder.output.read_text() or feeder.process.poll() is not None)
            return feeder.process.poll()

    assert feed("--replace") is None and feed("--replace") is None
    standby("restore", tmp_path, *PATIENTLY)
    for change, rows in (["put", "seat", "sold"], "seat\tsold\n"), (["delete", "seat"], ""):
        standby(*change, *PATIENTLY)
        assert feed("--replace") == feed() == BAD_INPUT
        assert standby("dump", *PATIENTLY).stdout == rows
    standby("restore", tmp_path, "--replace", "--new-standby", "--follow", expect=BAD_INPUT)
    standby("restore", tmp_path, "--replace", "--new-standby", *PATIENTLY)
    assert feed() is None and standby("dump", *PATIENTLY).stdout == "seat\tfree\n"


def test_a_standby_stops_before_a_rescue_of_the_first_cluster(new_cluster, tmp_path):
    main, standby = new_cluster(), new_cluster()
    main("put", "seat", "sold", *PATIENTLY)
    with following("backup", tmp_path, main) as follower, following("restore", tmp_path, standby) as feeder:
        feeder.catch_up()
        rescue(main)
        main("put", "seat", "free", *PATIENTLY)
        follower.catch_up()
        assert feeder.process.wait(TIMEOUT_S) == BAD_INPUT
        assert "rescued" in feeder.output.read_text() and "rescued" in follower.output.read_text()
    assert "rescued" in standby("restore", tmp_path, "--follow", "--replace", *PATIENTLY, expect=BAD_INPUT).stderr
    assert "left out" in standby("restore", tmp_path, *PATIENTLY).stdout
    assert standby("get", "seat", *PATIENTLY).stdout == "sold\n"
    standby("restore", tmp_path, "--replace", "--new-standby", *PATIENTLY)
    with following("backup", tmp_path, main), following("restore", tmp_path, standby) as feeder:
        feeder.catch_up()
    assert standby("get", "seat", *PATIENTLY).stdout == "free\n"


def test_no_restore_stops_short_at_a_missing_file(new_cluster, tmp_path):
    main, standby, folder = new_cluster(), new_cluster(), tmp_path / "instants"
    with following("backup", folder, main) as follower:
        follower.catch_up()
        with following("restore", folder, standby) as feeder:
            feeder.catch_up()
        at = follower.catch_up()
        missing, = folder.glob(f"{follower.instants().index(at) + 1:010}-*")
        main("put", "seat", "sold")
        follower.catch_up()
    missing.rename(tmp_path / "aside")
    for flags in [], ["--dry-run"], ["--at", at, "--replace"]:
        assert_one_sentence(standby("restore", folder, *flags, expect=BAD_INPUT), "lacks")
    (tmp_path / "aside").rename(missing)
    standby("restore", folder)
    assert standby("dump").stdout == "seat\tsold\n"


def test_a_takeover_during_the_first_restore_reaches_the_last_instant(new_cluster, tmp_path):
    main, standby = new_cluster(), new_cluster()
    load_rows(main)
    with following("backup", tmp_path, main) as follower:
        with following("restore", tmp_path, standby) as feeder:
            pause_when(feeder.process, lambda: standby("scan", "--limit", 1).stdout)
        standby("get", LAST_KEY, expect=NO)
        main("put", "seat", "sold")
        follower.catch_up()
    standby("restore", tmp_path, *PATIENTLY)
    assert standby("get", "seat").stdout == "sold\n"
    assert standby("count").stdout == f"{ROWS + 1}\n"


def test_read_only_credentials_are_told_that_they_cannot_feed(locked, new_cluster, tmp_path, key):
    with following("backup", tmp_path, new_cluster(), "--from", key, "--to", key + "~") as follower:
        follower.catch_up()
    assert "read-write" in locked("read-only", "restore", tmp_path, "--follow", expect=BAD_INPUT).stderr
    assert locked.cluster.status()["standby_lag_ms"] is None
