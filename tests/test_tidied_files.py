"""Another program deletes, renames or empties the files of every running server."""

import os
import shutil
import subprocess
import time

import pytest
from harness import DONE, PATIENTLY, roamtree, wait_until
from load import under_load
from test_disk_faults import fill_up, giving_no_room_back, mount_small_disk  # noqa: F401 (a fixture)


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
        with giving_no_room_back(server):
            shutil.rmtree(server.disk / "log")
            ballast = fill_up(server)
            server.resume()
            wait_until(lambda: "Cannot put back" in server.log())
        ballast.unlink()
        fleet.await_health()
        fleet.assert_none_has_ended(fleet.servers)


def link_every_directory(fleet):
    for server in fleet.servers:
        target = server.disk.with_suffix(".target")
        target.mkdir()
        server.disk.symlink_to(target)


@pytest.mark.parametrize("case", ["idle", "busy", "linked"])
def test_a_deleted_data_directory_is_put_back(new_fleet, case):
    fleet = new_fleet(prepare=link_every_directory) if case == "linked" else new_fleet()
    fleet("put", "first", "alice", *PATIENTLY)
    for server in fleet.servers:
        server.pause()
        shutil.rmtree(server.disk.resolve())
        server.resume()
    if case == "busy":
        assert fleet("put", "second", "bob", "--timeout", 2, expect=None).returncode != DONE
        wait_until(lambda: any("confirms no more" in server.log() for server in fleet.servers))
    for server in fleet.servers:
        server.stop()
    assert all((server.disk / "identity").exists() for server in fleet.servers)
    for server in fleet.servers:
        server.start()
    assert fleet("get", "first", *PATIENTLY).stdout == "alice\n"
    fleet("put", "first", "bob", *PATIENTLY)
    assert fleet("get", "first", *PATIENTLY).stdout == "bob\n"


@pytest.mark.parametrize("folder", ["log", "nodes"])
def test_the_deleted_target_of_a_linked_folder_is_put_back(new_fleet, folder):
    def link(fleet):
        for server in fleet.servers:
            server.disk.with_suffix(".target").mkdir()
            server.disk.mkdir()
            (server.disk / folder).symlink_to(server.disk.with_suffix(".target"))

    fleet = new_fleet(prepare=link)
    fleet("put", "first", "alice", *PATIENTLY)
    for server in fleet.servers:
        server.pause()
        shutil.rmtree(server.disk.with_suffix(".target"))
        server.resume()
    for server in fleet.servers:
        server.stop()
    assert all((server.disk / folder).exists() for server in fleet.servers)
    for server in fleet.servers:
        server.start()
    assert fleet("get", "first", *PATIENTLY).stdout == "alice\n"


@pytest.mark.parametrize("what", ["whole", "contents"])
def test_no_sale_is_lost_with_a_directory_that_is_moved_to_another_disk(new_fleet, what):
    fleet = new_fleet()
    fleet("put", "first", "alice", *PATIENTLY)
    for server in fleet.servers:
        server.pause()
        moved = shutil.copytree(server.disk, server.disk.with_suffix(".moved"))
        doomed = [server.disk] if what == "whole" else server.disk.iterdir()
        subprocess.run(["rm", "-r", *doomed], check=True)
        server.disk = moved
        server.resume()
    is_sold = fleet("insert", "seat", "alice", "--timeout", 5, expect=None).returncode == DONE
    for server in fleet.servers:
        server.stop()
    for server in fleet.servers:
        server.start()
    rows = fleet("dump", *PATIENTLY).stdout
    assert "first\talice" in rows
    assert not is_sold or "seat\talice" in rows


# In the last two, the move is still copying the rest at the time of the sale.
@pytest.mark.parametrize("first", ["*", "log nodes", "identity* lock", "identity* nodes"])
def test_no_sale_is_lost_with_files_that_are_moved_one_after_another(new_fleet, first):
    fleet = new_fleet()
    fleet("put", "first", "alice", *PATIENTLY)
    for server in fleet.servers:
        server.pause()
        shutil.copytree(server.disk, server.disk.with_suffix(".moved"))
        subprocess.run(f"rm -r {first}", shell=True, cwd=server.disk, check=True)
        server.resume()
    is_sold = fleet("insert", "seat", "alice", "--timeout", 2, expect=None).returncode == DONE
    fleet.kill(*fleet.servers)
    for server in fleet.servers:
        server.disk = server.disk.with_suffix(".moved")
        server.start()
    rows = fleet("dump", *PATIENTLY).stdout
    assert "first\talice" in rows
    assert not is_sold or "seat\talice" in rows


def on_paused_servers(fleet, command):
    for server in fleet.servers:
        server.pause()
        in_shell(server, command)
        server.resume()


def in_shell(server, command):
    """$D is the data directory, and $O a folder beside it."""
    places = {"D": str(server.disk), "O": str(server.disk.with_suffix(".other"))}
    subprocess.run(["sh", "-ec", command], env=os.environ | places, check=True)


def laid_out(command):
    return lambda fleet: [in_shell(server, f"mkdir $D $O; {command}") for server in fleet.servers]


def keeps_its_sales(fleet, while_running, while_stopped):
    fleet("put", "first", "alice", *PATIENTLY)
    on_paused_servers(fleet, while_running)
    # This one may still reach the files that were open.
    fleet("put", "early", "alice", "--timeout", 1, expect=None)
    is_sold = fleet("insert", "seat", "alice", "--timeout", 3, expect=None).returncode == DONE
    for server in fleet.servers:
        server.stop()
    for server in fleet.servers:
        in_shell(server, while_stopped)
        server.lose_token()
        server.start()
    rows = fleet("dump", *PATIENTLY).stdout
    assert "first\talice" in rows
    return not is_sold or "seat\talice" in rows


@pytest.fixture
def mount_points():
    """Name it before new_fleet, so that the servers have stopped when it unmounts."""
    paths = []
    yield paths
    for path in paths:
        subprocess.run(["umount", "-l", path], check=False)


@pytest.mark.parametrize("layout", ["mkdir $D/log", "mkdir $O/point; ln -s $O/point $D/log"],
                         ids=["mounted", "linked"])
def test_a_log_whose_disk_is_unmounted_is_awaited(mount_points, new_fleet, layout):
    mount = "mount --bind $O/disk $D/log"

    def prepare(fleet):
        laid_out(f"mkdir $O/disk; {layout}")(fleet)
        for server in fleet.servers:
            try:
                in_shell(server, mount)
            except subprocess.CalledProcessError:
                pytest.skip("only root can mount a disk")
            mount_points.append((server.disk / "log").resolve())

    fleet = new_fleet(prepare=prepare)
    assert keeps_its_sales(fleet, "umount -l $(realpath $D/log)", mount)
    on_paused_servers(fleet, "umount -l $(realpath $D/log)")
    assert fleet("put", "second", "bob", "--timeout", 2, expect=None).returncode != DONE
    on_paused_servers(fleet, mount)
    fleet("put", "second", "bob", *PATIENTLY)


def test_no_sale_is_lost_with_the_files_of_a_linked_log_that_are_moved(new_fleet):
    fleet = new_fleet(prepare=laid_out("mkdir $O/old $O/new; ln -s $O/old $D/log"))
    assert keeps_its_sales(fleet, "cp -a $O/old/* $O/new; rm $O/old/*", "ln -sfn $O/new $D/log")


def restart_after(servers, command):
    """As a reboot would."""
    for server in servers:
        server.stop()
    for server in servers:
        in_shell(server, command)
        server.lose_token()
        server.start()


LINK_THE_MOVED_LOG = "mv $D/log $O/true; ln -s $O/log $D/log"


@pytest.mark.parametrize("move", ["cp -a $D/log $O; rm -r $D/log", "mv $D/log $O",
                                  "mkdir $O/log; mv $D/log/* $O/log"], ids=["copied", "renamed", "files"])
@pytest.mark.parametrize("then", ["sale", "restart", "tidying"])
def test_no_seat_is_sold_again_on_a_plain_log_that_was_moved(new_fleet, move, then):
    fleet = new_fleet(prepare=laid_out(""))
    fleet("put", "first", "alice", *PATIENTLY)
    on_paused_servers(fleet, move)
    if then == "restart":
        restart_after(fleet.servers, "true")
    # This one may still reach the files that were open.
    fleet("put", "early", "alice", *PATIENTLY)
    if then == "tidying":
        on_paused_servers(fleet, "rm -f $D/log.end")
    fleet("insert", "seat", "alice", *PATIENTLY)
    for command in (LINK_THE_MOVED_LOG, "true"):
        restart_after(fleet.servers, command)
        wait_until(lambda: all("Serving" in server.log() for server in fleet.servers))
        assert fleet("insert", "seat", "bob", "--timeout", 3, expect=None).returncode != DONE
        assert fleet("get", "seat", "--timeout", 3, expect=None).returncode != 1
    restart_after(fleet.servers, "rm $D/log; mv $O/true $D/log")
    assert fleet("dump", *PATIENTLY).stdout == "early\talice\nfirst\talice\nseat\talice\n"


@pytest.mark.parametrize("command", [LINK_THE_MOVED_LOG, "rm -r $D/log"], ids=["moved", "empty"])
def test_one_server_on_an_older_log_than_it_put_back_catches_up(new_fleet, command):
    fleet = new_fleet(prepare=laid_out(""))
    server = fleet.servers[0]
    server.pause()
    in_shell(server, "mv $D/log $O")
    server.resume()
    for key in ("early", "later", "seat"):
        fleet("insert", key, "alice", *PATIENTLY)
        fleet("verify", *PATIENTLY)
    restart_after([server], command)
    wait_until(lambda: "This log is older" in server.log())
    fleet.await_health()
    fleet("verify", *PATIENTLY)
    restart_after(fleet.servers, "true")
    assert fleet("get", "seat", *PATIENTLY).stdout == "alice\n"
    assert "This log is older" not in server.log()


def test_a_deleted_log_is_put_back_behind_a_link_in_the_middle_of_its_path(new_fleet):
    fleet = new_fleet(prepare=laid_out("mkdir -p $O/x/log; ln -s $O/x $O/fast; ln -s $O/fast/log $D/log"))
    fleet("put", "first", "alice", *PATIENTLY)
    on_paused_servers(fleet, "rm -r $O/x")
    for server in fleet.servers:
        server.stop()
    assert all(list(server.disk.glob("log/*.segment")) for server in fleet.servers)
    for server in fleet.servers:
        server.start()
    assert fleet("get", "first", *PATIENTLY).stdout == "alice\n"


def test_a_damaged_store_on_another_file_system_is_rebuilt(mount_small_disk, new_fleet):
    def prepare(fleet):
        fleet.servers[0].disk.mkdir(exist_ok=True)
        mount_small_disk(fleet.servers[0].disk / "nodes")

    fleet = new_fleet(prepare=prepare)
    server = fleet.servers[0]
    fleet("put", "first", "alice", *PATIENTLY)
    server.stop()
    with (server.disk / "nodes" / "1.lmdb").open("r+b") as store:
        store.write(os.urandom(8192))
    server.start()
    wait_until(lambda: "has been set aside" in server.log())
    fleet.await_health()
    fleet("verify", *PATIENTLY)
    wait_until(lambda: not os.listdir(server.disk / "quarantine"))
    # The damaged store has gone, unless an orphan leads to it.
    assert set(server.disk.glob("nodes/*.aside-*")) == {
        store.resolve() for store in server.disk.glob("orphans/*.lmdb")}


def test_an_orphan_that_was_copied_without_its_store_is_refused(tmp_path):
    (tmp_path / "1-0.lmdb").symlink_to("../nodes/1.lmdb.aside-0")
    assert "cp -rL" in roamtree("backup-orphans", tmp_path, expect=None).stderr


def test_a_job_that_deletes_old_or_empty_files_stops_no_sale(new_fleet):
    fleet = new_fleet()
    fleet("put", "first", "alice", *PATIENTLY)
    on_paused_servers(fleet, "find $D -exec touch -c -d '30 days ago' {} +")
    needed = [file for server in fleet.servers
              for name in ("identity", "identity.spare", "lock", "log", "nodes", "log/*.segment", "nodes/*.lmdb")
              for file in server.disk.glob(name)]
    wait_until(lambda: all(time.time() - file.stat().st_mtime < 3600 for file in needed))
    on_paused_servers(fleet, r"find $D -type f \( -mtime +7 -o -empty \) -delete")
    assert all(file.exists() for file in needed)
    on_paused_servers(fleet, "rm $D/log/*")
    fleet("put", "second", "bob", *PATIENTLY)


def test_old_identity_files_give_way_to_the_copy_in_the_log(new_fleet):
    fleet = new_fleet()
    last = fleet.servers[0]
    identity = last.disk / "identity"
    old = identity.read_bytes()
    added = fleet.add()
    added.start()
    wait_until(lambda: added.address.encode() in identity.read_bytes())
    fleet.await_health()
    fleet("verify", *PATIENTLY)
    fleet.kill(*fleet.servers)
    for file in (identity, identity.with_suffix(".spare")):
        file.write_bytes(old)
    assert added.address.encode() not in old
    last.start()
    wait_until(lambda: added.address.encode() in identity.read_bytes())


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
