"""Disks come back old, empty or damaged, fill up, and fail."""

import collections
import contextlib
import errno
import os
import shutil
import struct
import subprocess
from pathlib import Path

import pytest
from harness import DISK_FAILED, PATIENTLY, REFUSED, UNKNOWN, in_background, wait_until
from load import under_load
from store_files import PAGE, committed_entries, in_either_format, pages_of_large_nodes

# For a second fault that must come before the first one's victim is demoted, however slow the test.
NO_DEMOTION = {"--demote-after": 3600}

Block = collections.namedtuple("Block", "position batch released file offset")


def log_blocks(server):
    """Oldest first. See docs/formats/log.md."""
    blocks = []
    for file in server.disk.glob("log/*.segment"):
        data = file.read_bytes()
        for offset in range(0, len(data) - PAGE + 1, PAGE):
            magic, position, batch, released = struct.unpack_from("<8x4s4xQQ8xQ", data, offset)
            if magic == b"RTLG":
                blocks.append(Block(position, batch, released, file, offset))
    return sorted(blocks)


def live_log_blocks(server):
    blocks = log_blocks(server)
    released = max(block.released for block in blocks)
    return [block for block in blocks if block.position >= released]


def flip_bit(file, offset):
    with file.open("r+b") as stream:
        byte = os.pread(stream.fileno(), 1, offset)[0]
        os.pwrite(stream.fileno(), bytes([byte ^ 1]), offset)


def await_checkpoint(server):
    """Returns a node store that holds a good many nodes."""
    def large_stores():
        return [file for file in server.disk.glob("nodes/*.lmdb") if committed_entries(file) > 64]

    return wait_until(large_stores)[0]


def rot_nodes(store):
    """Flips a bit in every node that has a page to itself, and none in the file's own structure."""
    for offset in pages_of_large_nodes(store):
        flip_bit(store, offset + 1000)


def assert_waits(fleet, server, missing):
    """Nothing is served, and status tells the operator why and what to do."""
    sentence = f"{server} has restarted, and waits for {missing} before it votes"
    fleet.await_status(lambda status: any(sentence in note for note in status["notes"]))
    # A restart can take less than a lease, and until that ends the third member may rightly answer.
    fleet.await_status(lambda status: not any(group["leader"] for group in status["groups"]))
    fleet("get", "a-seat", "--timeout", 3, expect=REFUSED)
    fleet("insert", "a-seat", "mallory", "--timeout", 2, expect=REFUSED)
    text = fleet("status", expect=None).stdout
    for words in ("NOT SERVING", sentence, "might be an old copy", f"Start {missing}."):
        assert words in text


@pytest.mark.sanitized
def test_a_wiped_disk(new_fleet):
    fleet = new_fleet()
    with under_load(fleet) as load:
        # By the end, no byte that was there at the start is left.
        for server in fleet.servers:
            server.kill()
            shutil.rmtree(server.disk)
            server.start()
            load.await_progress()
            fleet.await_health()


def test_a_disk_rolled_back(new_fleet):
    fleet = new_fleet()
    with under_load(fleet) as load:
        for server in fleet.servers:
            roll_back = server.back_up()
            fleet.await_health()
            load.await_progress()
            server.kill()
            roll_back()
            server.start()
            load.await_progress()
            fleet.await_health()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_write_waits_for_its_only_copy(new_fleet, disk):
    fleet = new_fleet(switched=True)
    a, b, c = fleet.servers
    with under_load(fleet) as load:
        roll_back = b.back_up()
        fleet.await_health()
        # C is cut off and not killed, so it stays a voter that has no doubts about itself.
        fleet.switchboard.cut([a.source, b.source], [c.source])
        fleet("insert", "a-seat", "alice", *PATIENTLY)
        load.await_progress()

        fleet.kill(a, b)
        fleet.switchboard.hang_up()
        fleet.switchboard.heal()
        if disk == "old":
            roll_back()
        else:
            shutil.rmtree(b.disk)
        b.start()
        # B and C are a majority, and neither has heard of the write.
        assert_waits(fleet, b, missing=a)

        a.start()
        assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"


def test_trusting_a_disk_ends_the_wait(new_fleet):
    fleet = new_fleet(flags=NO_DEMOTION)
    a, b, _ = fleet.servers
    with under_load(fleet) as load:
        a.kill()
        fleet("insert", "a-seat", "alice", *PATIENTLY)
        b.kill()
        b.lose_token()
        b.start()
        assert_waits(fleet, b, missing=a)

        b.kill()
        b.start("--trust-disk")
        assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"
        load.await_progress()
        a.start()


def test_a_restart_with_no_reboot_does_not_wait(new_fleet):
    fleet = new_fleet(flags=NO_DEMOTION)
    a, b, _ = fleet.servers
    fleet.await_health()
    if "No restart token" in b.log():
        pytest.skip("there is no tmpfs for restart tokens")
    a.kill()
    fleet("insert", "a-seat", "alice", *PATIENTLY)
    b.kill()
    b.start()
    fleet("insert", "b-seat", "bob", *PATIENTLY)
    assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"


def test_a_copy_that_is_restored_with_no_reboot_still_waits(new_fleet):
    """No start comes between the copy and its return, so only the restart token can tell."""
    fleet = new_fleet(flags=NO_DEMOTION, switched=True)
    a, b, c = fleet.servers
    fleet.await_health()
    copy = b.disk.with_suffix(".copy")
    b.pause()
    shutil.copytree(b.disk, copy, ignore=shutil.ignore_patterns("lock"))
    b.resume()
    fleet.switchboard.cut([a.source, b.source], [c.source])
    fleet("insert", "a-seat", "alice", *PATIENTLY)

    fleet.kill(a, b)
    fleet.switchboard.hang_up()
    fleet.switchboard.heal()
    for folder in ("log", "nodes"):
        shutil.rmtree(b.disk / folder)
    shutil.copytree(copy, b.disk, dirs_exist_ok=True)
    b.start()
    assert_waits(fleet, b, missing=a)
    a.start()
    assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"


def test_a_torn_log(new_fleet):
    fleet = new_fleet()
    with under_load(fleet):
        server = fleet.busiest()
        server.kill()
        last = live_log_blocks(server)[-1]
        flip_bit(last.file, last.offset + PAGE - 1)
        server.start()
        fleet.await_health()
        assert "damaged" not in server.log()


def test_a_damaged_log(new_fleet):
    fleet = new_fleet(flags=NO_DEMOTION)
    a, b, _ = fleet.servers
    with under_load(fleet) as load:
        a.kill()
        fleet("insert", "a-seat", "alice", *PATIENTLY)
        load.await_progress()
        b.kill()
        blocks = live_log_blocks(b)
        middle = blocks[len(blocks) // 2]
        assert middle.batch < blocks[-1].batch
        flip_bit(middle.file, middle.offset + 100)

        # Nobody can vouch for a disk that is known to have lost something.
        b.start("--trust-disk")
        assert_waits(fleet, b, missing=a)
        assert "The log is damaged" in b.log()
        a.start()
        assert fleet("get", "a-seat", *PATIENTLY).stdout == "alice\n"


DAMAGE = {
    "rotten": rot_nodes,
    "cut_short": lambda store: os.truncate(store, 3 * PAGE),
    "overwritten": lambda store: store.write_bytes(b"\xa5" * store.stat().st_size),
}


@pytest.mark.parametrize("damage", DAMAGE)
@in_either_format
def test_a_damaged_node_store(new_fleet, damage, store_flags):
    fleet = new_fleet(3, store_flags)
    with under_load(fleet):
        server = fleet.busiest()
        store = await_checkpoint(server)
        server.kill()
        DAMAGE[damage](store)
        server.start()
        fleet.await_health()
        assert f"{store} is damaged" in server.log()
        assert server.log().count("will be rebuilt") == 1


@pytest.mark.sanitized
@in_either_format
def test_nodes_rot_under_a_running_server(new_fleet, store_flags):
    fleet = new_fleet(3, {"--cache-mib": 1, **store_flags})
    with under_load(fleet):
        server = fleet.busiest()
        store = await_checkpoint(server)
        server.pause()
        rot_nodes(store)
        server.resume()
        wait_until(lambda: f"{store} is damaged" in server.log())


def assert_stops_with(server, *words):
    assert server.await_exit() == DISK_FAILED
    for word in (str(server.disk), *words):
        assert word in server.log().splitlines()[-1]


@pytest.mark.parametrize("error", [errno.EIO, errno.ENOSPC], ids=errno.errorcode.get)
@pytest.mark.sanitized
def test_failing_disks(new_fleet, error):
    fleet = new_fleet()
    with under_load(fleet):
        # The home's own disk is sound, so it is the followers who must not say yes.
        home = fleet.home_of("a-seat")
        failing = [server for server in fleet.servers if server is not home]
        for server in failing:
            server.set_dials(log_error=error)
        write = fleet("put", "a-seat", "alice", "--timeout", 3, expect=None)
        assert write.returncode in (REFUSED, UNKNOWN)
        for server in failing:
            assert_stops_with(server, os.strerror(error))
        home.kill()
        for server in fleet.servers:
            server.set_dials()
            server.start()


def test_a_slow_disk_is_relieved_of_its_groups(mount_small_disk, new_fleet):
    # Only a member that has not itself been slow for a minute takes over, so the disks are apart
    # from the one that other tests and builds keep busy.
    fleet = new_fleet(prepare=lambda fleet: [mount_small_disk(server.disk, 2048) for server in fleet.servers])
    with under_load(fleet) as load:
        slow = fleet.home_of("a")
        slow.set_dials(log_delay_ms=200)
        wait_until(lambda: "check its machine" in slow.log() and fleet.home_of("a") is not slow)
        load.await_progress()
        slow.set_dials()


@in_either_format
def test_a_checkpoint_whose_sync_fails(new_fleet, store_flags):
    fleet = new_fleet(3, store_flags)
    with under_load(fleet) as load:
        server = fleet.busiest()
        server.set_dials(store_error=errno.EIO)
        assert_stops_with(server, ".lmdb", "check the disk")
        load.await_progress()
        server.set_dials()
        server.start()


@pytest.fixture
def mount_small_disk():
    """Name it before new_fleet, so that the servers have stopped when it unmounts."""
    mounted = []

    def mount(path, mib=256, xfs=False):
        path.mkdir()
        source = ["-t", "tmpfs", "-o", f"size={mib}m", "small"]
        if xfs:
            source = ["-o", "loop", path.with_suffix(".image")]
            subprocess.run(["truncate", "-s", f"{mib}M", source[-1]], check=True)
            subprocess.run(["mkfs.xfs", "-q", source[-1]], check=True)
        if subprocess.run(["mount", *source, path]).returncode:
            pytest.skip("only root can mount a small disk; test_failing_disks stands in for this")
        mounted.append(path)

    yield mount
    for path in mounted:
        subprocess.run(["umount", path], check=True)


def fill_up(server):
    """As another program would. Returns the file that has taken all the room.

    The disk may not stay full. A server that is short of room deletes the spare files of its log, and
    gives back the unused pages of its stores, which can come to more than its reserve.
    """
    assert server.disk.is_mount(), "this would fill the disk that all tests share"
    ballast = server.disk / "ballast"
    with pytest.raises(OSError), ballast.open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
    return ballast


@contextlib.contextmanager
def kept_full(servers):
    """As by a program that goes on writing, and so takes whatever room the servers give back."""
    def write(stop):
        while not stop.wait(0.02):
            for server in servers:
                fill_up(server)

    ballasts = [fill_up(server) for server in servers]
    with in_background([write]):
        yield ballasts


@contextlib.contextmanager
def giving_no_room_back(server):
    """Holds a stopped server's files open, so that a full disk stays full when it lets some go."""
    with contextlib.ExitStack() as stack:
        for file in filter(Path.is_file, server.disk.rglob("*")):
            stack.enter_context(file.open("rb"))
        yield


@pytest.mark.parametrize("restarts_with_room", [False, True], ids=["runs-on", "restarts-with-room"])
def test_a_full_disk(mount_small_disk, new_fleet, restarts_with_room):
    fleet = new_fleet(prepare=lambda fleet: mount_small_disk(fleet.servers[0].disk))
    server = fleet.servers[0]
    with under_load(fleet) as load:
        ballast = fill_up(server)
        # More than the room that its log holds.
        fleet("load", "-", *PATIENTLY, stdin="".join(f"b{number:05}\t{'v' * 4000}\n" for number in range(15_000)))
        wait_until(lambda: f"The disk is full; make room on the one that holds {server.disk}." in server.log())
        load.await_progress()
        fleet.assert_none_has_ended(fleet.servers)
        server.kill()
        server.start()
        wait_until(lambda: "make room" in server.log())
        load.await_progress()
        fleet.assert_none_has_ended(fleet.servers)
        if restarts_with_room:
            assert "damaged" not in server.log()
            server.kill()
        ballast.unlink()
        if restarts_with_room:
            server.start()
        fleet.await_health()
        assert "damaged" not in server.log()
        load.survive_kill([server])
        assert "damaged" not in server.log()
