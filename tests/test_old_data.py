"""Data directories and backups of every earlier feature level open whole. See old_clusters.py."""

import tempfile
import time

import pytest
from fleet import shimmed
from harness import DISK_FAILED, NO, PATIENTLY, wait_until
from old_clusters import COMMITS, HOLD_S, fleet_at_ports_of, unpack
from test_disk_faults import fill_up, giving_no_room_back, mount_small_disk  # noqa: F401 (a fixture)
from test_upgrade import await_newest_level

pytestmark = pytest.mark.parametrize("commit", COMMITS)

# Where a backup states its version, and the version that has the dates of request IDs.
VERSION_AT, WITH_DATES = 16, 2


@pytest.fixture(autouse=True)
def own_restart_tokens(monkeypatch):
    """A token goes with its lock's inode, which another test's copy of the archive may have had.

    The servers would then rightly take these disks for old copies.
    """
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        monkeypatch.setenv("RUNTIME_DIRECTORY", folder)
        yield


@pytest.fixture
def go_back(monkeypatch):
    """Sets the clocks of a fleet and of all commands to just after the stored cluster stopped.

    Otherwise its holds and retry records would have run out long ago.
    """
    def set_clocks(fleet, facts):
        for server in fleet.servers:
            server.set_dials(wall_error_s=round(facts["stopped_at"] + 5 - time.time()))
        for name, value in shimmed(SHIM_DIALS=fleet.servers[0].dials).items():
            monkeypatch.setenv(name, str(value))

    return set_clocks


def start(servers):
    for server in servers:
        server.start()
    wait_until(lambda: all("Serving" in server.log() for server in servers))


def assert_rows(fleet, facts):
    """Older programs' dumps have no expiry times."""
    rows = [line.split("\t") for line in fleet("dump", *PATIENTLY).stdout.splitlines()]
    assert [row[:2] for row in rows] == [line.split("\t")[:2] for line in facts["dump"].splitlines()]
    holds = [row[0] for row in rows if len(row) > 2]
    assert holds == [row[0] for row in rows if row[0].endswith(" hold")] != []
    for key in holds:
        assert HOLD_S - 300 < float(fleet("ttl", key, *PATIENTLY).stdout) < HOLD_S


def assert_whole(fleet, facts):
    for write, outcome in facts["answered"]:
        assert fleet(*write, *PATIENTLY, expect=outcome).stdout == ("won\n" if outcome == NO else "")
    assert_rows(fleet, facts)


def test_its_data_directories_open(commit, tmp_path, go_back):
    facts = unpack(commit, tmp_path)
    with fleet_at_ports_of(commit, tmp_path) as fleet:
        go_back(fleet, facts)
        start(fleet.servers)
        assert_whole(fleet, facts)
        await_newest_level(fleet)
        fleet("verify", *PATIENTLY)
        # Now from files that both programs have written.
        for server in fleet.servers:
            assert "damaged" not in server.log(), server.log()
            server.kill()
            server.start()
            fleet.await_health()
        assert_whole(fleet, facts)


def test_its_backup_is_restored(commit, new_fleet, tmp_path, go_back):
    stored = tmp_path / "stored"
    stored.mkdir()
    facts = unpack(commit, stored)
    fleet = new_fleet(prepare=lambda fleet: go_back(fleet, facts))
    fleet("restore", stored / "backup", *PATIENTLY)
    assert_rows(fleet, facts)


def test_a_full_disk_holds_no_group_back_and_spoils_no_backup(commit, mount_small_disk, tmp_path, go_back):
    mount_small_disk(tmp_path / "server-0")
    facts = unpack(commit, tmp_path)
    with fleet_at_ports_of(commit, tmp_path) as fleet:
        full, *others = fleet.servers
        go_back(fleet, facts)
        start([full])
        wait_until((full.disk / "identity.spare").exists)
        fill_up(full)
        start(others)
        fleet("backup", tmp_path / "new backup", "--cluster", full.address, *PATIENTLY)
        assert (tmp_path / "new backup").read_bytes()[VERSION_AT] >= WITH_DATES
        await_newest_level(fleet)
        assert_whole(fleet, facts)


def test_a_disk_that_was_full_beforehand_loses_nothing(commit, mount_small_disk, tmp_path, go_back):
    mount_small_disk(tmp_path / "server-0")
    facts = unpack(commit, tmp_path)
    with fleet_at_ports_of(commit, tmp_path) as fleet:
        full, *others = fleet.servers
        has_spare = (full.disk / "identity.spare").exists()
        ballast = fill_up(full)
        go_back(fleet, facts)
        start(others)
        if has_spare:
            full.start()
        else:
            with giving_no_room_back(full):
                full.start()
                assert full.await_exit() == DISK_FAILED and "make room" in full.log()
            ballast.unlink()
            start([full])
        await_newest_level(fleet)
        assert_whole(fleet, facts)
