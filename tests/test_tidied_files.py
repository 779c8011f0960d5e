"""Another program deletes, renames or empties the files of every running server."""

import shutil
import subprocess
import time

import pytest
from harness import PATIENTLY, wait_until
from load import under_load
from test_disk_faults import fill_up, mount_small_disk  # noqa: F401 (a fixture)


def on_every_server(fleet, command):
    for server in fleet.servers:
        # It fails if the server has put a file back in time.
        subprocess.run(command, shell=True, cwd=server.disk, check=False)


def restart_all(fleet):
    fleet.assert_none_has_ended(fleet.servers)
    fleet.kill(*fleet.servers)
    for server in fleet.servers:
        server.start()


@pytest.mark.parametrize("command", [
    "for turn in $(seq 20); do rm -rf log; sleep 0.01; done",
    "truncate -s 0 log/*",
    "for file in log/*; do mv $file $file.1; touch $file; done",
], ids=["removed", "emptied", "rotated"])
def test_no_write_is_lost_with_a_log_that_is(new_fleet, command):
    fleet = new_fleet()
    with under_load(fleet) as load:
        fleet("put", "a-first", "alice", *PATIENTLY)
        on_every_server(fleet, command)
        fleet("put", "a-second", "bob", *PATIENTLY)
        load.await_progress()
        fleet("verify", *PATIENTLY)
        restart_all(fleet)
        assert fleet("get", "a-first", *PATIENTLY).stdout == "alice\n"
        assert fleet("get", "a-second", *PATIENTLY).stdout == "bob\n"
    assert not any("damaged" in server.log() for server in fleet.servers)


def test_a_deleted_log_waits_for_the_room_to_be_put_back(mount_small_disk, new_fleet):
    fleet = new_fleet(prepare=lambda fleet: mount_small_disk(fleet.servers[0].disk))
    server = fleet.servers[0]
    with under_load(fleet):
        server.pause()
        shutil.rmtree(server.disk / "log")
        ballast = fill_up(server)
        server.resume()
        wait_until(lambda: "Cannot put back" in server.log())
        ballast.unlink()
        fleet.await_health()
        fleet.assert_none_has_ended(fleet.servers)


def test_deleted_stores_are_put_back(new_fleet):
    fleet = new_fleet(3, {"--scrub-pause": 1})
    fleet("put", "first", "alice", *PATIENTLY)
    stores = list(fleet.directory.glob("*/nodes/*.lmdb"))
    on_every_server(fleet, "rm -rf nodes")
    wait_until(lambda: all(store.exists() for store in stores))
    fleet("put", "second", "bob", *PATIENTLY)
    fleet("verify", *PATIENTLY)
    assert not any("damaged" in server.log() for server in fleet.servers)
    restart_all(fleet)
    assert fleet("dump", *PATIENTLY).stdout == "first\talice\nsecond\tbob\n"


def test_a_store_is_not_given_up_for_a_copy_that_was_deleted_at_once(new_fleet):
    fleet = new_fleet()
    stores = list(fleet.directory.glob("*/nodes/*.lmdb"))
    until = time.monotonic() + 5
    while time.monotonic() < until:
        for store in stores:
            store.unlink(missing_ok=True)
        time.sleep(0.0002)
    wait_until(lambda: all(store.exists() for store in stores))
    fleet("verify", *PATIENTLY)
    assert not any("damaged" in server.log() for server in fleet.servers)
    fleet.assert_none_has_ended(fleet.servers)
