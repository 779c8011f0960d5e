"""backup --follow, restore --at, and the standby."""

import re
import shutil
import time

import pytest
from harness import (BAD_INPUT, BUILD, DONE, NO, PATIENTLY, REFUSED, ROOT, TIMEOUT_S, UNKNOWN,
                     assert_one_sentence, lines, pause_when, request_id, roamtree, wait_until)
from instants import following, instants_in
from test_disk_faults import mount_small_disk  # noqa: F401
from test_tutorial import blocks, new_shell, run

GUIDE = (ROOT / "docs/backups.md").read_text()


def large_rows(letter, count=3000):
    return lines((b"row %05d" % n, letter * 10_000) for n in range(count))


@pytest.mark.sanitized
def test_any_instant_is_restored_though_the_follower_was_killed(new_cluster, tmp_path):
    cluster, dumps = new_cluster(), {}
    for changes in ([("put", "a", 1), ("put", "b", 1), ("put", "c", 1, "--ttl", 3600)],
                    [("delete", "a"), ("put", "b", 2), ("put", "d", 2)],
                    [("delete-range", "--from", "b", "--to", "z"), ("put", "c", 3)]):
        for change in changes:
            cluster(*change)
        with following("backup", tmp_path, cluster) as follower:
            dumps[follower.catch_up()] = cluster("dump").stdout
            assert_one_sentence(cluster("backup", tmp_path, "--follow", expect=BAD_INPUT), "Another")
    assert cluster("dump", "--at-one-instant").stdout == "c\t3\n"
    for at, dump in dumps.items():
        assert instants_in(cluster("restore", tmp_path, "--at", at + 0.01, "--replace").stdout) == [at]
        assert cluster("dump").stdout == dump
    cluster("restore", tmp_path, "--at", min(dumps), "--to", "b")
    assert cluster("dump").stdout == "a\t1\nc\t3\n"
    assert_one_sentence(cluster("restore", tmp_path, "--at", "2020-01-01T01:00:00+01:00", expect=BAD_INPUT), "first")
    assert_one_sentence(cluster("restore", tmp_path, "--at", "2030-01-01 12:00:00", expect=BAD_INPUT), "zone")


def test_an_unsound_or_foreign_folder_changes_nothing(new_cluster, tmp_path):
    cluster, other = new_cluster(), new_cluster()
    cluster("put", "seat", "ann")
    with following("backup", tmp_path / "ours", cluster) as ours, following("backup", tmp_path / "theirs", other) as theirs:
        wait_until(lambda: min(len(ours.instants()), len(theirs.instants())) >= 3)
    names = sorted((tmp_path / "ours").iterdir())
    assert_one_sentence(other("backup", tmp_path / "ours", "--follow", expect=BAD_INPUT), "another cluster")
    assert_one_sentence(cluster("backup", tmp_path / "ours", "--follow", "--to", "m", expect=BAD_INPUT), "range")
    assert_one_sentence(cluster("restore", tmp_path / "ours", "--follow", "--replace", expect=BAD_INPUT), "its own")
    assert sorted((tmp_path / "ours").iterdir()) == names
    assert "sound, and holds 1 rows" in roamtree("restore", tmp_path / "ours", "--dry-run").stdout

    second = "0000000002-*"
    assert_one_sentence(other("restore", *(tmp_path / "ours").glob(second), expect=BAD_INPUT), "its folder")
    for words, spoil in {"cut short": lambda file: file.write_bytes(file.read_bytes()[:-1]),
                         "damaged": lambda file: file.write_bytes(file.read_bytes()[:-8] + bytes(8)),
                         "lacks": lambda file: file.unlink(),
                         "another cluster": lambda file: shutil.copy(*(tmp_path / "theirs").glob(second), file)}.items():
        copy = shutil.copytree(tmp_path / "ours", tmp_path / "copy", dirs_exist_ok=True)
        spoil(*copy.glob(second))
        assert_one_sentence(roamtree("restore", copy, "--dry-run", expect=BAD_INPUT), words)
        assert_one_sentence(other("restore", copy, expect=BAD_INPUT), words)
        assert_one_sentence(cluster("backup", copy, "--follow", expect=BAD_INPUT), words)
    assert other("dump").stdout == ""


def test_a_full_disk_loses_no_instant_that_was_reported(mount_small_disk, new_cluster, tmp_path):  # noqa: F811
    cluster, copy, folder = new_cluster(), new_cluster(), tmp_path / "small"
    mount_small_disk(folder, mib=16)
    (folder / "ballast").write_bytes(bytes(15 << 20))
    cluster("put", "seat", "ann")
    with following("backup", folder, cluster) as follower:
        follower.catch_up()
        cluster("load", "-", stdin=large_rows(b"v", 300))
        assert follower.process.wait(TIMEOUT_S) == BAD_INPUT and "No space" in follower.output.read_text()
        assert instants_in(copy("restore", folder).stdout) == follower.instants()[-1:]
    copy("get", "seat")
    (folder / "ballast").unlink()
    with following("backup", folder, cluster) as follower:
        follower.catch_up()
    copy("restore", folder, "--replace")
    assert copy("dump").stdout == cluster("dump").stdout


def test_changes_are_merged_and_old_files_removed(new_cluster, tmp_path):
    cluster, copy = new_cluster(), new_cluster()
    cluster("put", "kept", "v")
    cluster("put", "erased", "v")
    with following("backup", tmp_path, cluster, "--keep-hours", 0) as follower:
        follower.catch_up()
        first, = tmp_path.glob("*.whole")
        cluster("delete", "erased")
        for letter in b"a", b"b", b"c":
            cluster("load", "-", *PATIENTLY, stdin=large_rows(letter))
            follower.catch_up()
        wait_until(lambda: not first.exists())
    copy("restore", tmp_path, *PATIENTLY)
    assert copy("dump").stdout == cluster("dump").stdout


@pytest.mark.sanitized
def test_a_standby_follows_and_takes_over(new_cluster, tmp_path):
    main, standby = new_cluster(), new_cluster()
    main("load", "-", stdin="a\t1\nb\t1\nc\t1\nd\t1\n")
    release = ("delete", "a", "--request-id", request_id())
    with following("backup", tmp_path, main) as follower:
        follower.catch_up()
        with following("restore", tmp_path, standby) as feeder:
            feeder.catch_up()
            main(*release)
            main("delete-range", "--from", "c", "--to", "d")
            feeder.catch_up()
            assert standby("dump").stdout == "b\t1\nd\t1\n"
            assert 0 < standby.status()["standby_lag_ms"] < 1000 * TIMEOUT_S
            feeder.process.terminate()
            assert feeder.process.wait(TIMEOUT_S) == DONE
        # This hold replaces a row, and has ended by the time that the standby gets it.
        main("put", "b", "held", "--ttl", 6)
        main("put", "a", "sold")
        follower.catch_up()
        follower.process.terminate()
        assert follower.process.wait(TIMEOUT_S) == DONE and not [*tmp_path.glob("*partial*")]
    wait_until(lambda: main("get", "b", expect=None).returncode == NO)
    main.kill(0, 1, 2)

    assert "would bring" in standby("restore", tmp_path, "--dry-run").stdout
    assert "no longer" in standby("restore", tmp_path).stdout
    standby(*release, expect=UNKNOWN)
    assert standby("dump").stdout == "a\tsold\nd\t1\n"
    assert standby.status()["standby_lag_ms"] is None
    for flags in [], ["--follow"]:
        assert "already holds" in standby("restore", tmp_path, *flags, expect=BAD_INPUT).stderr


def test_a_takeover_finishes_the_instant_in_which_the_feeder_died(new_cluster, tmp_path):
    main, standby, folder = new_cluster(), new_cluster(), tmp_path / "instants"
    with following("backup", folder, main) as follower:
        follower.catch_up()
        with following("restore", folder, standby) as feeder:
            feeder.catch_up()
        stale = tmp_path / "stale"
        shutil.copytree(folder, stale, ignore=shutil.ignore_patterns("instant.*"))
        main("load", "-", *PATIENTLY, stdin=lines((b"%06d" % n, b"v" * 200) for n in range(200_000)))
        follower.catch_up()
    with following("restore", folder, standby) as feeder:
        pause_when(feeder.process, lambda: standby("scan", "--limit", 1).stdout)
    standby("get", "199999", expect=NO)
    assert_one_sentence(standby("restore", stale, expect=BAD_INPUT), "lacks")
    standby("restore", folder, *PATIENTLY)
    assert standby("dump").stdout == main("dump").stdout


def test_a_follower_that_is_stopped_stores_every_earlier_write_or_fails(new_cluster, tmp_path):
    cluster = new_cluster()
    with following("backup", tmp_path, cluster) as follower:
        follower.catch_up()
        cluster("put", "seat", "sold", *PATIENTLY)
        follower.process.terminate()
        assert follower.process.wait(TIMEOUT_S) == DONE
    assert "holds 1 rows" in roamtree("restore", tmp_path, "--dry-run").stdout
    with following("backup", tmp_path, cluster, patience=("--timeout", 10)) as follower:
        follower.catch_up()
        cluster.kill(0, 1, 2)
        follower.process.terminate()
        assert follower.process.wait(TIMEOUT_S) == REFUSED


def test_a_follower_prints_no_instant_whose_earlier_files_are_gone(cluster, key, tmp_path):
    with following("backup", tmp_path, cluster, "--from", key, "--to", key + "~") as follower:
        follower.catch_up()
        next(tmp_path.glob("*.whole")).unlink()
        assert follower.process.wait(TIMEOUT_S) == BAD_INPUT and "lacks" in follower.output.read_text()


def test_a_merge_needs_room_only_for_the_merged_file(mount_small_disk, new_cluster, tmp_path):  # noqa: F811
    cluster, folder = new_cluster(), tmp_path / "small"
    mount_small_disk(folder, mib=160)
    with following("backup", folder, cluster, "--keep-hours", 0) as follower:
        follower.catch_up()
        first, = folder.glob("*.whole")
        for letter in b"a", b"b", b"c", b"d":
            cluster("load", "-", *PATIENTLY, stdin=large_rows(letter, 1800))
            follower.catch_up()
        wait_until(lambda: not first.exists())


def test_a_standby_erases_before_it_stores(new_cluster, tmp_path):
    main, standby = new_cluster(), new_cluster()
    main("put", "old", "row", *PATIENTLY)
    with following("backup", tmp_path, main) as follower:
        follower.catch_up()
        standby("restore", tmp_path, "--replace", "--new-standby", *PATIENTLY)
        main("delete", "old", *PATIENTLY)
        main("load", "-", *PATIENTLY, stdin=lines((b"%06d" % n, b"v" * 200) for n in range(200_000)))
        follower.catch_up()
    with following("restore", tmp_path, standby) as feeder:
        pause_when(feeder.process, lambda: standby("scan", "--to", "1", "--limit", 1).stdout)
    standby("get", "old", *PATIENTLY, expect=NO)


def test_the_guides_commands_work(new_cluster, tmp_path):
    main, spare, standby, other = new_cluster(), new_cluster(), new_cluster(), new_cluster()
    main("put", "event7/seat", "ann")
    other("put", "event7/seat", "bob", *PATIENTLY)
    jobs = []
    with new_shell() as shell:
        run(shell, f"cd {tmp_path}; PATH={BUILD}/bin:$PATH; export ROAMTREE_CLUSTER={other.addresses}; "
                   f"MAIN={main.addresses}; SPARE={spare.addresses}; STANDBY={standby.addresses}", 0)
        for line in "".join(blocks("sh", GUIDE)).splitlines():
            command = re.sub(r" +#.*", "", line)
            # A command that only reads would also succeed on the cluster that the variable names.
            for part in re.split(r"[;&|]", command):
                if "roamtree " in part:
                    assert "--cluster " in part or "ROAMTREE_CLUSTER= roamtree " in part, command
            if command.endswith("&"):
                jobs.append(tmp_path / f"job{len(jobs)}")
                jobs[-1].touch()
                run(shell, f"{command[:-1]} >{jobs[-1]} &", 0)
                wait_until(lambda: re.search("(Stored|holds) the instant", jobs[-1].read_text()))
                continue
            if "$TIME" in command and "--dry-run" in command:
                run(shell, "TIME=$(date --utc +%FT%T.%3NZ); sleep 0.5", 0)
                main("put", "event7/seat", "spoiled")
            output = run(shell, f"{command}; echo $?", 0)
            assert output[-1] == "0", (command, output)
            if "$TIME" in command:
                now = time.time() + 0.2
                wait_until(lambda: instants_in(jobs[0].read_text())[-1] > now)
    for cluster in main, spare, standby:
        assert cluster("dump").stdout == "event7/seat\tann\n"
        assert cluster.status()["standby_lag_ms"] is None
    assert other("dump", *PATIENTLY).stdout == "event7/seat\tbob\n"


def test_the_guides_commands_for_a_new_standby_erase_only_the_cluster_that_they_are_for(new_cluster, tmp_path):
    live, main, standby = new_cluster(), new_cluster(), new_cluster()
    for folder, source in ("instants", main), ("way-back", standby):
        with following("backup", tmp_path / folder, source) as follower:
            follower.catch_up()
    live("put", "seat", "sold", *PATIENTLY)
    with new_shell() as shell:
        run(shell, f"cd {tmp_path}; PATH={BUILD}/bin:$PATH; export ROAMTREE_CLUSTER={live.addresses}; "
                   f"MAIN={main.addresses}; STANDBY={standby.addresses}", 0)
        for command in re.findall(r"`(roamtree [^`]*--new-standby[^`]*)`", GUIDE):
            assert run(shell, f"{command} --timeout {TIMEOUT_S}; echo $?", 0)[-1] == "0"
    assert live("dump", *PATIENTLY).stdout == "seat\tsold\n"
    for cluster in main, standby:
        assert "standby" in cluster("put", "seat", "sold", *PATIENTLY, expect=REFUSED).stderr


@pytest.mark.parametrize("had_exited", [False, True])
def test_the_guides_planned_switch_stops_if_the_follower_gets_no_last_instant(new_fleet, new_cluster, tmp_path,
                                                                              had_exited):
    serving, main, log = new_fleet(), new_cluster(), tmp_path / "log"
    log.touch()
    begin, switch = blocks("sh", GUIDE)[-2:]
    with new_shell() as shell:
        run(shell, f"cd {tmp_path}; PATH={BUILD}/bin:$PATH; MAIN={main.addresses}; STANDBY={serving.addresses}", 0)
        for command, sign in zip(re.findall(r"(.*)&\n(.*=.*)?", begin), ("Stored the", "holds the")):
            run(shell, f"{command[0]} >>{log} & {command[1] or ':'}", 0)
            wait_until(lambda sign=sign: sign in log.read_text())
        if had_exited:
            run(shell, "kill $follower; while kill -0 $follower 2>/dev/null; do sleep 0.1; done", 0)
        serving("put", "seat", "sold", *PATIENTLY)
        for server in serving.servers:
            server.kill()
        assert run(shell, f"{switch}echo $?", 0)[-1] == str(1 if had_exited else REFUSED)
        run(shell, "kill $(jobs -rp) 2>/dev/null; wait", 0)
    assert "standby" in main("insert", "seat", "again", *PATIENTLY, expect=REFUSED).stderr


def test_a_standbys_lag_grows_though_the_first_clusters_clocks_are_ahead(new_fleet, new_cluster, tmp_path):
    main = new_fleet(flags={"--clock-jump-wait": 2})
    for server in main.servers:
        server.set_dials(wall_error_s=3600)
    with following("backup", tmp_path / "instants", main) as follower:
        wait_until(lambda: max(follower.instants(), default=0) > time.time() + 3000)
    standby = new_cluster()
    standby("restore", tmp_path / "instants", "--replace", "--new-standby", *PATIENTLY)
    wait_until(lambda: (standby.status()["standby_lag_ms"] or 0) > 1000)
