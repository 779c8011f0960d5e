"""backup-orphans gets rows back from the replicas that servers have set aside."""

import subprocess

from harness import (BAD_INPUT, DONE, PATIENTLY, ROAMTREE, TIMEOUT_S, assert_one_sentence, lines,
                     roamtree, wait_until)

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
