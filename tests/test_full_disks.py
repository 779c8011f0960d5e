"""A full disk must not spread. These mount small file systems, so they are skipped without root."""

import os
import re
import shutil

import pytest
from harness import DONE, PATIENTLY, REFUSED, UNKNOWN, request_id, roamtree, wait_until
from last_release import LAST_LEVEL
from load import under_load
from store_files import LMDB_FILES, PAGE, committed_entries, is_page_file
from test_disk_faults import fill_up, kept_full, mount_small_disk  # noqa: F401 (a fixture)

# About 2 GB.
MORE_ROWS_THAN_FIT = 500_000


def rows(numbers):
    return "".join(f"key{number:07}\t{'v' * 3900}\n" for number in numbers)


def test_writes_are_refused_before_the_disks_are_full(mount_small_disk, new_fleet):
    def mount_all(fleet):
        for server in fleet.servers:
            mount_small_disk(server.disk, mib=600)

    fleet = new_fleet(prepare=mount_all)
    fleet("put", "a-seat", "alice", *PATIENTLY)

    def says_full(status):
        return any(outage["cause"] == "disks_full" for outage in status["outages"])

    for first in range(0, MORE_ROWS_THAN_FIT, 1000):
        load = fleet("load", "-", "--timeout", 4, stdin=rows(range(first, first + 1000)), expect=None)
        fleet.assert_none_has_ended(fleet.servers)
        if load.returncode != DONE and says_full(fleet.await_status(bool)):
            break
    else:
        pytest.fail("no write was refused for want of room")
    assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
    fleet("delete", "a-seat", *PATIENTLY)
    fleet.assert_none_has_ended(fleet.servers)


def test_deleted_keys_give_their_disk_back_to_a_full_cluster(mount_small_disk, new_fleet):
    fleet = new_fleet(4, {"--repair-after": 2, "--memory-mib": 192}, prepare=lambda fleet: [
        mount_small_disk(server.disk, mib=400) for server in fleet.servers])
    for end in range(1000, MORE_ROWS_THAN_FIT, 1000):
        load = fleet("load", "-", "--timeout", 4, stdin=rows(range(end - 1000, end)), expect=None)
        if load.returncode != DONE and "disks" in load.stderr:
            break
    else:
        pytest.fail("no write was refused for want of room")
    for first in range(0, end, 1000):
        fleet("delete-range", "--from", f"key{first + 50:07}", "--to", f"key{first + 1000:07}", *PATIENTLY)

    def files_are_small(status):
        try:
            stored = sum(file.stat().st_blocks * 512 for file in fleet.directory.glob("*/nodes/*.lmdb"))
        except FileNotFoundError:
            # A replica has just moved away.
            return False
        return stored < 2 * sum(server["bytes"] for server in status["servers"])

    fleet.await_status(files_are_small)
    lost = fleet.servers[3]
    lost.kill()
    fleet.await_status(lambda status: status["healthy"] and all(
        lost.address not in group["members"] for group in status["groups"]))
    fleet("verify", *PATIENTLY)


def test_data_goes_to_the_larger_disks(mount_small_disk, new_fleet):
    flags = [{"--zone": f"z{number % 3}", "--memory-mib": 192} for number in range(6)]
    fleet = new_fleet(flags, prepare=lambda fleet: [
        mount_small_disk(server.disk, mib=1200 if number % 2 else 300)
        for number, server in enumerate(fleet.servers)])
    for first in range(0, 120_000, 2000):
        chunk = rows(range(first, first + 2000))
        wait_until(lambda: fleet("load", "-", "--timeout", 4, stdin=chunk, expect=None).returncode == DONE)
    fleet.await_health()
    fleet("verify", *PATIENTLY)


def test_a_server_with_a_full_disk_can_be_drained(mount_small_disk, new_fleet):
    fleet = new_fleet(4, prepare=lambda fleet: mount_small_disk(fleet.servers[0].disk))
    full = fleet.servers[0]
    fleet("put", "a-seat", "alice", *PATIENTLY)
    fleet.await_health()
    fill_up(full)
    fleet("drain", full.address, *PATIENTLY)
    assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"


def test_disks_that_another_program_fills_serve_reads_and_deletes(mount_small_disk, new_fleet):
    fleet = new_fleet(prepare=lambda fleet: [mount_small_disk(server.disk) for server in fleet.servers])
    for seat in ("a-seat", "b-seat"):
        fleet("put", seat, "alice", *PATIENTLY)
    with under_load(fleet):
        with kept_full(fleet.servers) as ballasts:
            fleet.await_status(lambda status: any(outage["cause"] == "disks_full" for outage in status["outages"]))
            fleet("delete", "b-seat", *PATIENTLY)
            wait_until(lambda: all("waits for room" in server.log() for server in fleet.servers))
            assert fleet("put", "b-seat2", "bob", "--timeout", 2, expect=None).returncode in (REFUSED, UNKNOWN)
        assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
        fleet.assert_none_has_ended(fleet.servers)

        fleet.kill(*fleet.servers)
        for server in fleet.servers:
            fill_up(server)
            server.start()
        assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
        for ballast in ballasts:
            ballast.unlink()
        fleet("put", "b-seat2", "bob", *PATIENTLY)
        fleet.assert_none_has_ended(fleet.servers)
        assert not any("damaged" in server.log() for server in fleet.servers)


@pytest.mark.skipif(not shutil.which("mkfs.xfs"), reason="xfsprogs is not installed")
def test_servers_start_and_serve_deletes_on_full_xfs_disks(mount_small_disk, new_fleet):
    """XFS wants free room to allocate what a file has already, and to make a symbolic link."""
    fleet = new_fleet(prepare=lambda fleet: [
        mount_small_disk(server.disk, mib=400, xfs=True) for server in fleet.servers])
    fleet("load", "-", *PATIENTLY, stdin="".join(f"seat{n}\talice\n" for n in range(201)))
    wait_until(lambda: all((server.disk / "log" / "1.room").exists() for server in fleet.servers))
    fleet.kill(*fleet.servers)
    for server in fleet.servers:
        fill_up(server)
        server.start()
    for number in range(200):
        fleet("delete", f"seat{number}", *PATIENTLY)
    assert fleet("get", "seat200", *PATIENTLY).stdout == "alice\n"
    fleet.assert_none_has_ended(fleet.servers)


def free_mib(server):
    return shutil.disk_usage(server.disk).free >> 20


def test_a_server_that_filled_up_recovers_once_the_rows_are_deleted(mount_small_disk, new_fleet):
    fleet = new_fleet(prepare=lambda fleet: mount_small_disk(fleet.servers[0].disk, mib=128))
    small = fleet.servers[0]
    for first in range(0, 40_000, 2000):
        fleet("load", "-", *PATIENTLY, stdin=rows(range(first, first + 2000)))
    wait_until(lambda: "The disk is full" in small.log() or "too little room for a copy" in small.log())
    fleet("delete-range", "--from", "key0000001", "--to", "kez", *PATIENTLY)
    wait_until(lambda: free_mib(small) > 13)
    fleet.await_health()
    fleet("verify", *PATIENTLY)
    fleet.assert_none_has_ended(fleet.servers)


def test_a_damaged_store_is_rebuilt_in_the_room_that_it_had(mount_small_disk, new_fleet):
    fleet = new_fleet(prepare=lambda fleet: mount_small_disk(fleet.servers[0].disk, mib=400))
    server = fleet.servers[0]
    fleet("load", "-", *PATIENTLY, stdin=rows(range(30_000)))
    wait_until(lambda: all(sum(map(committed_entries, each.disk.glob("nodes/*.lmdb"))) > 30_000 for each in fleet.servers))
    server.kill()

    # Refilled by snapshots, it has no long log or dead pages whose room would do instead, unless rows still moved.
    def is_refilled_tightly():
        for folder in ("log", "nodes"):
            shutil.rmtree(server.disk / folder)
        server.start()
        fleet.await_health()
        server.kill()
        needed = PAGE * sum(map(committed_entries, server.disk.glob("nodes/*.lmdb")))
        held = sum(file.stat().st_blocks * 512 for file in server.disk.glob("log/*.room"))
        return shutil.disk_usage(server.disk).used - needed - held < 4 << 20

    wait_until(is_refilled_tightly)
    with max(server.disk.glob("nodes/*.lmdb"), key=lambda file: file.stat().st_blocks).open("r+b") as store:
        store.write(bytes(4096))
    ballast = fill_up(server)
    server.start()
    # Its other stores give their dead pages back, so it may or may not find room for an empty store.
    wait_until(lambda: re.search("The disk is full; make room|too little room for a copy of group", server.log()))
    assert "installed a snapshot" not in server.log()
    fleet.assert_none_has_ended(fleet.servers)
    # A little over a third of the reserve.
    os.truncate(ballast, ballast.stat().st_size - (16 << 20))
    fleet.await_health()
    fleet("verify", *PATIENTLY)
    fleet.assert_none_has_ended(fleet.servers)


def leave_less_than_the_reserve(server):
    """Whatever room the server gives back. Its own files must fit in the reserve, a tenth of the disk."""
    ballast = fill_up(server)
    wanted = shutil.disk_usage(server.disk).total * 9 // 10 + (1 << 20)
    wait_until(lambda: fill_up(server).stat().st_size >= wanted)
    os.truncate(ballast, wanted)
    return ballast


def test_a_store_keeps_its_format_until_the_disk_has_room_to_convert_it(mount_small_disk, new_fleet):
    fleet = new_fleet([{}, {}, dict(LMDB_FILES)], prepare=lambda fleet: mount_small_disk(fleet.servers[0].disk, mib=1600))
    full, roomy, last = fleet.servers
    loaded = rows(range(10_000))
    fleet("load", "-", *PATIENTLY, stdin=loaded)

    def stores_of(server):
        return list(server.disk.glob("nodes/*.lmdb"))

    wait_until(lambda: sum(map(committed_entries, stores_of(full))) > 10_000)
    assert not any(is_page_file(store) for server in fleet.servers for store in stores_of(server))
    ballast = leave_less_than_the_reserve(full)
    last.stop()
    del last.flags["--feature-level"]
    last.start()
    wait_until(lambda: all(map(is_page_file, stores_of(roomy))))
    # A store that a snapshot has replaced is a page file at once.
    assert sum(map(is_page_file, stores_of(full))) < len(stores_of(full)) / 2
    fleet.kill(*fleet.servers)
    for server in fleet.servers:
        server.start()
    assert fleet("dump", *PATIENTLY).stdout == loaded

    ballast.unlink()
    wait_until(lambda: all(is_page_file(store) for server in fleet.servers for store in stores_of(server)))
    fleet("verify", *PATIENTLY)
    assert fleet("dump", *PATIENTLY).stdout == loaded
    assert not any("damaged" in server.log() for server in fleet.servers)


def test_a_backup_through_a_server_that_cannot_save_the_new_level(mount_small_disk, new_fleet, new_cluster, tmp_path):
    fleet = new_fleet([{}, {}, {"--feature-level": LAST_LEVEL}], prepare=lambda fleet: mount_small_disk(fleet.servers[0].disk))
    full, _, last = fleet.servers
    release = "delete", "seat", "--request-id", request_id(), *PATIENTLY
    fleet("put", "seat", "ann", *PATIENTLY)
    fleet(*release)
    fleet("put", "seat", "bob", *PATIENTLY)
    # As if there had been no room for it since the start.
    wait_until((full.disk / "identity.spare").exists)
    (full.disk / "identity.spare").unlink()
    fill_up(full)
    last.stop()
    del last.flags["--feature-level"]
    last.start()
    fleet.await_status(lambda status: all((group["feature_level"] or 0) > LAST_LEVEL for group in status["groups"]))

    roamtree("backup", tmp_path / "backup", *PATIENTLY, cluster=full.address)
    spare = new_cluster()
    spare("restore", tmp_path / "backup", *PATIENTLY)
    spare(*release, expect=UNKNOWN)
    assert spare("dump", *PATIENTLY).stdout == "seat\tbob\n"
