"""What docs/operations.md promises: the settings file, a clean stop, and formats that are too new."""

import contextlib
import ctypes
import socket
import struct
import subprocess
import threading

import pytest
from harness import (BAD_INPUT, DONE, TIMEOUT_S, REFUSED, ROAMTREE, assert_one_sentence,
                     free_ports, roamtree)
from load import under_load
from store_files import LMDB_FILES, PAGE_FILE_MARK, PAGE_FILES, is_page_file


def test_the_settings_file_sets_what_the_flags_do_not(tmp_path):
    address = f"127.0.0.1:{free_ports(1)}"
    settings = tmp_path / "settings.toml"
    settings.write_text(f"""
        dir = "{tmp_path}/a #1"  # a comment
        listen = "127.0.0.1:1"
        join = ["{address}", "127.0.0.1:2"]
        cache-mib = 16
        stop-wait = 0.5""")
    with subprocess.Popen([ROAMTREE, "serve", "--settings", settings, "--listen", address],
                          stderr=subprocess.PIPE, text=True) as server:
        first_line = server.stderr.readline()
        server.terminate()
        assert server.wait(TIMEOUT_S) == DONE
    assert f"Serving as {address} from {tmp_path}/a #1." in first_line


BAD_SETTINGS = {
    "unknown key": ("\ncache-size = 1", ["cache-size", "line 2", "not a setting"]),
    "a table": ("[zone]\nname = 'a'", ["zone", "not a setting"]),
    "not TOML": ("zone = a b", ["line 1"]),
    "a key twice": ("zone = 'a'\nzone = 'b'", ["line 2"]),
    "bad value": ("cache-mib = 'lots'", ["cache-mib", "lots"]),
    "wrong type": ("zone = true", ["zone", "true or false"]),
    "lasting trust": ("trust-disk = true", ["trust-disk", "as a flag"]),
    "incomplete": ("zone = 'a'", ["--dir"]),
}


@pytest.mark.parametrize("case", BAD_SETTINGS)
def test_bad_settings(tmp_path, case):
    text, words = BAD_SETTINGS[case]
    (tmp_path / "settings.toml").write_text(text)
    result = roamtree("serve", "--settings", tmp_path / "settings.toml", expect=BAD_INPUT)
    assert_one_sentence(result, *words)


@pytest.mark.parametrize("servers", [3, 5])
def test_a_rolling_restart_fails_no_operation(new_fleet, servers):
    fleet = new_fleet(servers, {"--stop-wait": TIMEOUT_S})
    with under_load(fleet) as load:
        # Nothing waits for the last one to catch up, but the next one's stop.
        for server in fleet.servers:
            server.stop()
            load.await_progress()
            server.start()
    assert load.report["errors"] == 0
    assert {call["outcome"] for call in load.calls} <= {"done", "no"}


def test_a_stop_waits_while_the_server_is_needed_until_a_second_signal(new_fleet):
    fleet = new_fleet(3, {"--stop-wait": TIMEOUT_S})
    dead, needed, _ = fleet.servers
    dead.kill()
    needed.process.terminate()
    fleet.await_status(lambda status: status["serving"] and not any(
        group["leader"] == needed.address for group in status["groups"]))
    for number in range(20):
        fleet("put", "k", number)
    assert needed.process.poll() is None
    needed.stop()


def checksum(data, seed=0):
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.restype = ctypes.c_uint64
    return struct.pack("<Q", xxh3(data, ctypes.c_size_t(len(data)), ctypes.c_uint64(seed)))


NEWER = 1000


def renew_identity(disk):
    contents = b"something new"
    (disk / "identity").write_bytes(checksum(contents, NEWER) + struct.pack("<H", NEWER) + contents)


def renew_log(disk):
    block = b"RTLG" + struct.pack("<H", NEWER) + bytes(4096 - 14)
    for segment in (disk / "log").glob("*.segment"):
        with segment.open("r+b") as file:
            file.write(checksum(block) + block)


def renew_page_file(disk):
    store = max((disk / "nodes").glob("*.lmdb"))
    assert is_page_file(store)
    contents = b"something new"
    sealed = checksum(contents, NEWER) + struct.pack("<H", NEWER) + contents
    with store.open("r+b") as file:
        file.write(PAGE_FILE_MARK + struct.pack("<I", len(sealed)) + sealed)


def renew_lmdb_file(disk):
    """A new store holds one sealed record. It is found by its checksum, and sealed again."""
    store = max((disk / "nodes").glob("*.lmdb"))
    data = bytearray(store.read_bytes())
    key = bytes(12)
    for at in range(len(data) - 8):
        size, flags, key_size = struct.unpack_from("<IHH", data, at)
        if (flags, key_size) != (0, len(key)) or not 10 < size < 4096:
            continue
        start = at + 8 + len(key)
        contents = bytes(data[start + 10:start + size])
        if data[start:start + 8] == checksum(contents, struct.unpack_from("<H", data, start + 8)[0]):
            data[start:start + 10] = checksum(contents, NEWER) + struct.pack("<H", NEWER)
    store.write_bytes(data)


@pytest.mark.parametrize(("renew", "flags"), [(renew_identity, {}), (renew_log, {}), (renew_page_file, PAGE_FILES),
                                              (renew_lmdb_file, LMDB_FILES)])
def test_a_newer_disk_format_is_refused_and_not_taken_for_damage(new_fleet, renew, flags):
    server = new_fleet(3, flags).servers[0]
    server.stop()
    renew(server.disk)
    for _ in range(2):
        server.start()
        assert server.await_exit() == BAD_INPUT
        assert f"in format {NEWER}" in server.log() and "newer roamtree" in server.log()
        assert "damaged" not in server.log()


def test_a_client_says_that_a_server_is_too_new():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        def greet():
            with contextlib.suppress(OSError):
                while True:
                    with listener.accept()[0] as connection:
                        connection.sendall(b"roamtree" + struct.pack("<II", NEWER, 0))

        threading.Thread(target=greet, daemon=True).start()
        result = roamtree("get", "k", "--timeout", 1, expect=REFUSED,
                          cluster=f"127.0.0.1:{listener.getsockname()[1]}")
    assert f"wire version {NEWER}" in result.stderr and "upgrade" in result.stderr


def test_two_rescues_that_knew_nothing_of_each_other(new_fleet):
    fleet = new_fleet()
    first, second, third = fleet.servers

    def await_replicas(servers):
        fleet.await_status(lambda status: servers == sum(
            s["replicas"] == len(status["groups"]) for s in status["servers"]))

    def rescue(*lost, **options):
        await_replicas(3 - len(lost))
        return fleet("rescue", "--lost", ",".join(map(str, lost)), "--accept-data-loss",
                     "--timeout", TIMEOUT_S, **options)

    fleet("put", "aisle", "old")
    fleet("verify", "--timeout", TIMEOUT_S)
    fleet.kill(first, second, third)
    first.start()
    rescue(second, third)
    fleet("insert", "seat", "alice")
    first.kill()
    second.start()
    rescue(first, third)
    fleet("insert", "seat", "bob")

    first.start("--trust-disk")
    fleet.await_status(lambda status: "knew nothing of each other" in " ".join(status["notes"]))
    fleet("get", "seat", "--timeout", 1, expect=REFUSED)
    assert "Stop the servers" in rescue(third, expect=BAD_INPUT).stderr
    # The copy with the lower era has been kept too.
    second.kill()
    rescue(second, third)
    second.start()
    third.start()
    fleet.await_health()
    assert fleet("dump").stdout == "aisle\told\nseat\talice\n"


def test_a_rescue_of_a_lost_majority(new_fleet):
    fleet = new_fleet()
    first, second, survivor = fleet.servers
    fleet("put", "kept", "old")
    fleet("verify", "--timeout", TIMEOUT_S)
    survivor.kill()
    fleet("put", "forgotten", "old")
    fleet.kill(first, second)
    survivor.start()
    fleet.await_status(lambda status: any(s["replicas"] == len(status["groups"]) for s in status["servers"]))

    rescue = ["rescue", "--lost", f"{first},{second}", "--timeout", TIMEOUT_S]
    assert "CAN LOSE ACKNOWLEDGED WRITES" in fleet(*rescue, expect=BAD_INPUT).stderr
    fleet("get", "kept", "--timeout", 1, expect=REFUSED)
    fleet(*rescue, "--accept-data-loss")
    fleet("put", "written since", "new")
    rows = "kept\told\nwritten since\tnew\n"
    assert fleet("dump").stdout == rows

    # One machine is replaced. The other comes back, sure of a disk that now tells another story.
    fleet.add().start()
    first.start("--trust-disk")
    fleet.await_health()
    survivor.kill()
    assert fleet("dump").stdout == rows
    partial = fleet("verify", "--timeout", TIMEOUT_S, expect=REFUSED)
    assert "groups agree. Servers that are down, and were left out: 1." in partial.stderr
