"""The room for a log outlasts jobs that tidy, and is measured on the disk that the log is on."""

import time
from types import SimpleNamespace

import pytest
from harness import DONE, PATIENTLY, wait_until
from known_issues import known_issue, promise
from test_disk_faults import fill_up, mount_small_disk  # noqa: F401 (a fixture)
from test_tidied_files import on_paused_servers


def room_files(fleet):
    return [server.disk / "log" / f"{number}.room" for server in fleet.servers for number in range(2)]


def holds_room(fleet):
    return all(file.exists() and file.stat().st_blocks * 512 >= 16 << 20 for file in room_files(fleet))


@pytest.fixture
def seated_fleet(mount_small_disk, new_fleet):
    fleet = new_fleet(prepare=lambda fleet: [mount_small_disk(server.disk) for server in fleet.servers])
    fleet("load", "-", *PATIENTLY, stdin="".join(f"seat{number}\talice\n" for number in range(601)))
    wait_until(lambda: holds_room(fleet))
    return fleet


def test_a_job_that_deletes_old_or_empty_files_leaves_the_room(seated_fleet):
    fleet = seated_fleet
    on_paused_servers(fleet, "find $D -exec touch -c -d '30 days ago' {} +")
    wait_until(lambda: all(file.stat().st_size and time.time() - file.stat().st_mtime < 3600
                           for file in room_files(fleet)))
    on_paused_servers(fleet, r"find $D/log -name '*.room' \( -mtime +7 -o -empty \) -delete")
    assert holds_room(fleet)


def test_room_that_was_deleted_is_held_again(seated_fleet):
    fleet = seated_fleet
    on_paused_servers(fleet, "rm $D/log/*.room")
    wait_until(lambda: holds_room(fleet))
    for server in fleet.servers:
        fill_up(server)
    for number in range(600):
        fleet("delete", f"seat{number}", *PATIENTLY)
    assert fleet("get", "seat600", *PATIENTLY).stdout == "alice\n"


def test_a_full_disk_under_the_log_alone_stops_writes_but_not_reads(mount_small_disk, new_fleet):
    def mount_logs(fleet):
        for server in fleet.servers:
            server.disk.mkdir()
            mount_small_disk(server.disk / "log", mib=400)

    fleet = new_fleet(prepare=mount_logs)
    for seat in ("a-seat", "b-seat"):
        fleet("put", seat, "alice", *PATIENTLY)
    wait_until(lambda: holds_room(fleet))
    ballasts = [fill_up(SimpleNamespace(disk=server.disk / "log")) for server in fleet.servers]
    fleet.await_status(lambda status: any(outage["cause"] == "disks_full" for outage in status["outages"]))
    wait_until(lambda: all("The log's disk has only" in server.log() for server in fleet.servers))
    wait_until(lambda: "disks" in fleet("put", f"seat{time.time()}", "bob", "--timeout", 2, expect=None).stderr)
    fleet("delete", "b-seat", *PATIENTLY)
    assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
    for ballast in ballasts:
        ballast.unlink()
    fleet("put", "c-seat", "bob", *PATIENTLY)


def test_a_job_that_deletes_empty_folders_before_init_stops_no_sale(new_fleet):
    def tidy_and_found(fleet):
        for server in fleet.servers:
            server.start()
        wait_until(lambda: all("Serving" in server.log() for server in fleet.servers))
        on_paused_servers(fleet, "find $D -mindepth 1 -empty -delete")
        fleet("init", *PATIENTLY)

    fleet = new_fleet(prepare=lambda fleet: setattr(fleet, "found", lambda: tidy_and_found(fleet)))
    fleet("put", "seat", "alice", *PATIENTLY)
    wait_until(lambda: not list(fleet.directory.glob("*/*/.keep")))


@known_issue("E45", always=False)
def test_deletes_go_on_though_the_room_was_deleted_and_taken_at_once(seated_fleet):
    fleet = seated_fleet
    for server in fleet.servers:
        server.pause()
        for file in server.disk.glob("log/*.room"):
            file.unlink()
        fill_up(server)
        server.resume()
    time.sleep(5)
    for number in range(600):
        delete = fleet("delete", f"seat{number}", "--timeout", 5, expect=None)
        promise(delete.returncode == DONE, f"{number}: {delete.stderr}")
