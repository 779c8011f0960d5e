"""backup-orphans gets rows back from the replicas that servers have set aside."""

import shutil
import subprocess

import pytest
from harness import (BAD_INPUT, DONE, PATIENTLY, ROAMTREE, TIMEOUT_S, assert_one_sentence, lines,
                     roamtree, wait_until)
from known_issues import known_issue, promise
from last_release import LAST, needs_last_release

# So few that they stay in one group.
ROWS = [(b"row %04d" % number, b"v") for number in range(500)]


def back_up_orphans(servers, path):
    with path.open("wb") as backup:
        return subprocess.run([ROAMTREE, "backup-orphans", *(server.disk / "orphans" for server in servers)],
                              stdout=backup, stderr=subprocess.PIPE, text=True, timeout=TIMEOUT_S)


def test_each_key_comes_from_the_newest_orphan(new_fleet, new_cluster, tmp_path):
    fleet = new_fleet(3)
    _, behind, ahead = fleet.servers
    fleet("load", "-", *PATIENTLY, stdin=lines(ROWS))
    fleet("put", "seat", "ann", *PATIENTLY)
    fleet("verify", *PATIENTLY)
    behind.kill()
    fleet("put", "seat", "bob", "--ttl", 3600, *PATIENTLY)
    before = fleet("dump", *PATIENTLY).stdout
    ahead.kill()
    wait_until(lambda: fleet("rescue", "--lost", f"{behind},{ahead}", "--accept-data-loss", *PATIENTLY,
                             expect=None).returncode == DONE)
    for server in behind, ahead:
        server.start()
        wait_until(lambda server=server: "Saved 501 rows" in back_up_orphans([server], tmp_path / "backup").stderr)

    copy = new_cluster()
    for servers in [behind, ahead], [ahead, behind]:
        wait_until(lambda servers=servers: back_up_orphans(servers, tmp_path / "backup").returncode == DONE)
        copy("restore", tmp_path / "backup", "--replace", *PATIENTLY)
        assert copy("dump", *PATIENTLY).stdout == before


def test_a_folder_without_replicas_is_refused(tmp_path):
    assert_one_sentence(roamtree("backup-orphans", tmp_path, expect=BAD_INPUT), "No replica")
    assert_one_sentence(roamtree("backup-orphans", tmp_path / "absent", expect=BAD_INPUT), "absent")


def test_a_folders_name_is_not_taken_for_a_list(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in "a", "b", "c":
        (tmp_path / name).mkdir()
    assert_one_sentence(roamtree("backup-orphans", "c", "[a,b]", expect=BAD_INPUT), "[a,b]")


def test_an_old_disk_keeps_the_rows_that_moved_to_groups_which_went_back(new_fleet):
    fleet = new_fleet(6, {"--node-bytes": 512})
    groups = fleet.await_health()["groups"]
    sources = [fleet.at(address) for address in groups[1]["members"]]
    targets = [server for server in fleet.servers if server not in sources]
    rows = [(b"row %05d" % number, b"v" * 200) for number in range(10_000)]

    def stop_and_copy(*servers):
        fleet.kill(*servers)
        for server in servers:
            shutil.copytree(server.disk, server.disk.with_suffix(".old"))

    def targets_have_rows(status):
        return any(group["keys"] > 0 for group in status["groups"]
                   if all(fleet.at(address) in targets for address in group["members"]))

    # With one of the sources down too, each write needs the holder's disk.
    holder, absent, _ = sources
    stop_and_copy(*targets)
    absent.kill()
    fleet("load", "-", *PATIENTLY, stdin=lines(rows))
    before = fleet("dump", *PATIENTLY).stdout
    stop_and_copy(holder)
    for server in holder, absent, *targets:
        server.start()
    fleet.await_status(lambda status: status["healthy"] and targets_have_rows(status))
    fleet("verify", *PATIENTLY)

    fleet.kill(*fleet.servers)
    for server in holder, *targets:
        shutil.rmtree(server.disk)
        server.disk.with_suffix(".old").rename(server.disk)
    for server in fleet.servers:
        server.lose_token()
        server.start()
    wait_until(lambda: "No group holds" in fleet("rescue", *PATIENTLY, expect=None).stderr)
    rescued = fleet("rescue", "--accept-data-loss", *PATIENTLY)
    assert "STALE" in rescued.stdout and "LOST: all" not in rescued.stdout
    assert fleet("dump", *PATIENTLY).stdout == before


@needs_last_release
@known_issue("F48", always=False)
@pytest.mark.parametrize("place", ["log", "checkpoint"])
def test_a_forgotten_history_of_an_older_release_is_set_aside(new_fleet, tmp_path, place):
    fleet = new_fleet(program=LAST)
    last = fleet.servers[2]

    def cut_power(change_disk):
        fleet.kill(*fleet.servers)
        for server in fleet.servers:
            server.lose_token()
            change_disk(server.disk)
            server.start()
        fleet.await_health()

    def go_back(disk):
        disk.rename(disk.with_suffix(".forgotten"))
        disk.with_suffix(".snapshot").rename(disk)

    cut_power(lambda disk: shutil.copytree(disk, disk.with_suffix(".snapshot")))
    for key in "seat", "later", "latest":
        fleet("put", key, "alice", *PATIENTLY)
    fleet("verify", *PATIENTLY)
    if place == "checkpoint":
        wait_until(lambda: b"latest" in (last.disk / "nodes" / "1.lmdb").read_bytes())
    for server in fleet.servers:
        server.program = ROAMTREE
    cut_power(go_back)
    if place == "log":
        # A later term, whose entries replace those of the last server.
        cut_power(lambda disk: None)
    for number in range(10):
        fleet("put", f"new {number}", "bob", *PATIENTLY)
    last.kill()
    shutil.rmtree(last.disk)
    last.disk.with_suffix(".forgotten").rename(last.disk)
    last.start()
    fleet.await_health()
    verified = fleet("verify", *PATIENTLY, expect=None)
    promise(verified.returncode == DONE, verified.stderr)
    back_up_orphans([last], tmp_path / "backup")
    promise(b"alice" in (tmp_path / "backup").read_bytes(), "no orphan has the forgotten sale")
