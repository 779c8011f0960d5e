"""A standby whose feeder was thought dead, and a takeover from a folder that is not whole."""

import re
import shutil
import signal

import pytest
from harness import (BAD_INPUT, DONE, NO, PATIENTLY, REFUSED, ROAMTREE, TIMEOUT_S, UNKNOWN, assert_one_sentence, lines,
                     pause, pause_when, request_id, roamtree, wait_until)
from instants import following
from last_release import LAST, LAST_LEVEL, needs_last_release
from test_restore import MANY, halt, restoring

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
        pause(feeder.process)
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


def rescue(cluster, program=ROAMTREE):
    cluster.kill(1, 2)
    command = ("rescue", "--lost", cluster.addresses.split(",", 1)[1], "--accept-data-loss", *PATIENTLY)
    wait_until(lambda: cluster(*command, program=program, expect=None).returncode == DONE)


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
    # A refill is pointed to the last instant that has the rows.
    main("delete", "seat", *PATIENTLY)
    refusal = main("restore", tmp_path, "--only-absent", *PATIENTLY, expect=BAD_INPUT).stderr
    assert main("restore", tmp_path, "--replace", "--from", "s", *PATIENTLY, expect=BAD_INPUT).stderr == refusal
    main("restore", tmp_path, "--only-absent", "--at", re.search(r"--at (\S+)", refusal)[1], *PATIENTLY)
    assert main("get", "seat", *PATIENTLY).stdout == "sold\n"
    main("put", "seat", "free", *PATIENTLY)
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


@pytest.fixture
def folder(new_cluster, tmp_path):
    """Instants of two events, whose follower has gone."""
    main = new_cluster()
    main("load", "-", *PATIENTLY, stdin="event1/seat\tfree\nevent2/seat\tfree\n")
    with following("backup", tmp_path / "instants", main) as follower:
        follower.catch_up()
    return tmp_path / "instants"


def assert_feeder_is_refused(folder, cluster, *flags):
    with following("restore", folder, cluster, *flags) as feeder:
        wait_until(lambda: feeder.process.poll() is not None or "holds the instant" in feeder.output.read_text())
        assert feeder.process.poll() == BAD_INPUT, feeder.output.read_text()


@pytest.mark.parametrize("event", ["takeover", "rescue"])
def test_a_feeder_that_had_not_begun_replaces_no_cluster_that_may_be_live(new_cluster, folder, event):
    cluster = new_cluster()
    cluster("restore", folder, *PATIENTLY) if event == "takeover" else rescue(cluster)
    cluster("put", "event1/seat", "sold", *PATIENTLY)
    assert_feeder_is_refused(folder, cluster, "--replace")
    assert cluster("get", "event1/seat", *PATIENTLY).stdout == "sold\n"


@pytest.mark.parametrize("end", ["takeover", "replacement", "rescue"])
def test_a_standbys_keys_take_no_write_until_it_ends(new_cluster, folder, end):
    standby = new_cluster()
    standby("restore", folder, "--replace", "--new-standby", "--from", "e", "--to", "f", *PATIENTLY)
    for words, text in ((["insert", "event3", "sold"], ""), (["delete-range", "--from", "a", "--to", "z"], ""),
                        (["atomic", "-"], "put\ta\t1\nput\tevent3\t1\n"), (["load", "-"], "a\t1\nevent3\t1\n")):
        assert "standby" in standby(*words, *PATIENTLY, stdin=text, expect=REFUSED).stderr
    for words in [*folder.glob("*.whole"), "--only-absent"], [folder, "--replace", "--to", "event2"]:
        assert_one_sentence(standby("restore", *words, *PATIENTLY, expect=BAD_INPUT), "take over first")
    standby("put", "other", "row", *PATIENTLY)
    assert standby("dump").stdout == "event1/seat\tfree\nevent2/seat\tfree\nother\trow\n"
    if end == "rescue":
        rescue(standby)
    else:
        standby("restore", folder, *PATIENTLY, *(["--replace"] if end == "replacement" else []))
    standby("insert", "event3", "sold", *PATIENTLY)


def test_a_standby_is_neither_fed_nor_taken_over_for_more_keys_than_it_has(new_cluster, folder):
    standby = new_cluster()
    standby("restore", folder, "--replace", "--new-standby", "--to", "event2", *PATIENTLY)
    for wider in [], ["--to", "event3"]:
        assert_feeder_is_refused(folder, standby, *wider)
    assert_one_sentence(standby("restore", folder, "--to", "event3", expect=BAD_INPUT), "exactly")
    assert "only the keys" in standby("restore", folder, *PATIENTLY).stdout
    assert_feeder_is_refused(folder, standby, "--replace", "--to", "event2")


def test_a_standby_is_not_backed_up_and_runs_no_retry_after_a_rescue(new_cluster, tmp_path):
    main, standby, folder = new_cluster(), new_cluster(), tmp_path / "instants"
    folder.mkdir()
    with following("backup", tmp_path / "own", standby) as own_follower:
        own_follower.catch_up()
        with following("backup", folder, main), following("restore", folder, standby) as feeder:
            feeder.catch_up()
            sale = "add", "sold", 1, "--request-id", request_id(), *PATIENTLY
            main(*sale)
            feeder.catch_up()
        assert own_follower.process.wait(TIMEOUT_S) == BAD_INPUT
    assert_one_sentence(standby("backup", tmp_path / "file", *PATIENTLY, expect=BAD_INPUT), "standby")
    rescue(standby)
    standby(*sale, expect=UNKNOWN)


def test_a_retry_does_not_confirm_a_sale_that_a_replace_undid_beside_a_standby(new_cluster, folder):
    standby = new_cluster()
    standby("restore", folder, "--replace", "--new-standby", "--to", "event2", *PATIENTLY)
    sale = "insert", "event3", "ann", "--request-id", request_id(), *PATIENTLY
    standby(*sale)
    standby("restore", folder, "--replace", *PATIENTLY)
    standby(*sale, expect=UNKNOWN)


def test_no_feeder_supersedes_a_takeover(new_cluster, tmp_path):
    main, standby = new_cluster(), new_cluster()
    with following("backup", tmp_path, main) as follower:
        follower.catch_up()
        standby("restore", tmp_path, "--replace", "--new-standby", *PATIENTLY)
        load_rows(main)
        follower.catch_up()
    with restoring(standby, tmp_path) as takeover:
        pause_when(takeover, lambda: standby("scan", "--limit", 1).stdout)
        assert_feeder_is_refused(tmp_path, standby)
        takeover.send_signal(signal.SIGCONT)
        assert takeover.wait(TIMEOUT_S) == DONE
    assert standby("count").stdout == f"{ROWS}\n"


def test_a_takeover_tells_two_instants_of_one_number_apart_and_needs_no_file(new_cluster, tmp_path):
    main, standby, folder = new_cluster(), new_cluster(), tmp_path / "instants"
    sale = "add", "sold", 1, "--request-id", request_id(), *PATIENTLY
    with following("backup", folder, main) as follower:
        follower.catch_up()
        standby("restore", folder, "--replace", "--new-standby", *PATIENTLY)
        main(*sale)
        follower.catch_up()
    last = max(folder.glob("*.changes"))
    at = re.search(r"as of (\S+Z)", roamtree("restore", folder, "--dry-run").stdout)[1]
    with following("restore", folder, standby) as feeder:
        wait_until(lambda: at in feeder.output.read_text())
    last.unlink()
    with following("backup", folder, main) as follower:
        follower.catch_up()
    for file in folder.glob("0*"):
        if file.name[:10] > last.name[:10]:
            file.unlink()
    assert_one_sentence(standby("restore", folder, *PATIENTLY, expect=BAD_INPUT), "another backup", f"--at {at}")

    shutil.rmtree(folder)
    folder.mkdir()
    standby("restore", folder, *PATIENTLY, expect=BAD_INPUT)
    standby("restore", folder, "--at", at, *PATIENTLY)
    standby(*sale, expect=UNKNOWN)
    assert standby("add", "sold", 1, *PATIENTLY).stdout == "2\n"


def test_read_only_credentials_are_told_that_they_cannot_feed(locked, new_cluster, tmp_path, key):
    with following("backup", tmp_path, new_cluster(), "--from", key, "--to", key + "~") as follower:
        follower.catch_up()
    assert "read-write" in locked("read-only", "restore", tmp_path, "--follow", expect=BAD_INPUT).stderr
    assert locked.cluster.status()["standby_lag_ms"] is None


def at_level_6(new_fleet):
    """At that level the last release records no job in group 0, and a standby has no phase."""
    return new_fleet(flags={"--feature-level": 6}, program=LAST)


def upgrade(fleet):
    for server in fleet.servers:
        server.stop()
        server.flags.pop("--feature-level", None)
        server.program = fleet.program = ROAMTREE
        server.start()
        fleet.await_health()
    fleet.await_status(lambda status: status["feature_level"] > LAST_LEVEL)


@needs_last_release
def test_a_restore_that_was_interrupted_before_an_upgrade_is_still_unfinished(new_fleet, new_cluster, tmp_path):
    main, spare, file = new_cluster(), at_level_6(new_fleet), tmp_path / "backup"
    main("load", "-", *PATIENTLY, stdin=lines(MANY))
    main("backup", file, *PATIENTLY)
    with restoring(spare, file, program=LAST) as job:
        halt(job, spare)
    upgrade(spare)
    assert_one_sentence(spare("backup", file, *PATIENTLY, expect=BAD_INPUT), "unfinished")
    spare("restore", file, *PATIENTLY)
    assert spare("dump", *PATIENTLY).stdout == lines(MANY)
    spare("restore", file, *PATIENTLY, expect=BAD_INPUT)
    spare("backup", file, *PATIENTLY)


@needs_last_release
def test_a_standby_from_level_6_takes_no_write_until_its_takeover(new_fleet, folder):
    standby, keys = at_level_6(new_fleet), ("--from", "e", "--to", "f", *PATIENTLY)
    standby("put", "other", "row", *PATIENTLY)
    standby("restore", folder, "--replace", "--new-standby", *keys, program=LAST)
    upgrade(standby)
    sale = "insert", "event3", "sold", *PATIENTLY
    assert "standby" in standby(*sale, expect=REFUSED).stderr
    standby("delete", "other", *PATIENTLY)
    standby("restore", folder, *keys, program=LAST)
    standby(*sale)


@needs_last_release
def test_a_rescue_by_the_last_releases_command_bars_earlier_request_ids(new_cluster):
    cluster, earlier = new_cluster(), request_id()
    # The survivor must then store this write, and so have the group's feature level.
    cluster.pause(2)
    cluster("put", "seat", "free", *PATIENTLY)
    rescue(cluster, LAST)
    cluster("put", "seat", "bob", *PATIENTLY)
    cluster("put", "seat", "ann", "--request-id", earlier, *PATIENTLY, expect=UNKNOWN)
    assert cluster("get", "seat", *PATIENTLY).stdout == "bob\n"


@needs_last_release
@pytest.mark.parametrize("level_rises", [False, True])
def test_no_feeder_undoes_a_restore_by_the_last_releases_command(new_cluster, new_fleet, tmp_path, level_rises):
    main, spare = new_cluster(), new_fleet([{}, {}, {"--feature-level": 7}])
    main("put", "seat", "free", *PATIENTLY)
    with following("backup", tmp_path, main) as follower:
        follower.catch_up()
    spare.await_status(lambda status: all(group["feature_level"] == 7 for group in status["groups"]))
    spare("restore", tmp_path, *PATIENTLY, program=LAST)
    spare("put", "seat", "sold", *PATIENTLY)
    if level_rises:
        upgrade(spare)
        spare.await_status(lambda status: all((group["feature_level"] or 0) > 7 for group in status["groups"]))
    with restoring(spare, tmp_path, "--follow", "--replace") as feeder:
        assert feeder.stdout.readline() == ""
        assert feeder.wait(TIMEOUT_S) == BAD_INPUT
    assert spare("get", "seat", *PATIENTLY).stdout == "sold\n"


@needs_last_release
def test_a_standby_that_is_upgraded_in_the_middle_of_an_instant_takes_over(new_fleet, new_cluster, tmp_path):
    main, standby, folder = new_cluster(), at_level_6(new_fleet), tmp_path / "instants"
    folder.mkdir()
    with (following("backup", folder, main, program=LAST) as follower,
          following("restore", folder, standby, program=LAST) as feeder):
        feeder.catch_up()
        pause(feeder.process)
        load_rows(main)
        follower.catch_up()
        pause_when(feeder.process, lambda: standby("scan", "--limit", 1).stdout)
        standby("get", LAST_KEY, expect=NO)
        upgrade(standby)
        standby("restore", folder, *PATIENTLY)
        standby("put", LAST_KEY, "sold", *PATIENTLY)
        feeder.process.send_signal(signal.SIGCONT)
        assert feeder.process.wait(TIMEOUT_S) == BAD_INPUT
    standby("restore", folder, "--follow", "--replace", *PATIENTLY, program=LAST, expect=BAD_INPUT)
    assert standby("get", LAST_KEY, *PATIENTLY).stdout == "sold\n"
    assert standby("count", *PATIENTLY).stdout == f"{ROWS}\n"


@needs_last_release
@pytest.mark.parametrize("program, level", [(LAST, 6), (LAST, LAST_LEVEL), (ROAMTREE, LAST_LEVEL)],
                         ids=["old-at-level-6", "old", "new"])
def test_a_feeder_outlives_the_upgrade_of_its_standby(new_fleet, new_cluster, tmp_path, program, level):
    main, folder = new_cluster(), tmp_path / "instants"
    standby = new_fleet(flags={"--feature-level": level}, program=LAST)
    folder.mkdir()
    with following("backup", folder, main), following("restore", folder, standby, program=program) as feeder:
        feeder.catch_up()
        upgrade(standby)
        main("put", "seat", "sold", *PATIENTLY)
        feeder.catch_up()
        wait_until(lambda: "standby" in standby("delete", "absent", expect=None).stderr)
        standby("put", "seat", "other", "--timeout", 1, program=LAST, expect=None)
    standby("restore", folder, *PATIENTLY)
    standby("delete", "seat", "--if-value", "sold", *PATIENTLY)
