"""Bad input gets one clear sentence and exit code 2. No server crashes, and nothing changes."""

import contextlib
import random
import socket
import struct

import pytest
from harness import (BAD_INPUT, MAX_KEY_BYTES, MAX_VALUE_BYTES, NO, TIMEOUT_S, REFUSED,
                     assert_one_sentence, free_ports, lines, roamtree, wait_until)
from hostile import GREETING

BAD_COMMANDS = {
    "no command": ([], "--help"),
    "unknown command": (["fetch", "k"], "fetch"),
    "unknown flag": (["get", "k", "--quickly"], "--quickly"),
    "flag of another command": (["insert", "k", "v", "--if-value", "w"], "--if-value"),
    "missing value": (["put", "k"], "VALUE"),
    "extra argument": (["get", "k", "extra"], "extra"),
    "empty key": (["get", ""], "key"),
    "oversized key": (["put", "k" * (MAX_KEY_BYTES + 1), "v"], "key"),
    "oversized value": (["put", "k", "v" * (MAX_VALUE_BYTES + 1)], "value"),
    "bad escape": (["get", "--escaped", "k\\q"], "backslash"),
    "bad request ID": (["put", "k", "v", "--request-id", "12345"], "UUID"),
    "negative limit": (["scan", "--limit", "-1"], "--limit"),
    "bad time-out": (["get", "k", "--timeout", "soon"], "--timeout"),
    "bad policy": (["get", "k", "--policy", "teleport"], "--policy"),
    "bad address": (["get", "k", "--cluster", "nowhere"], "HOST:PORT"),
    "missing file": (["load", "/no/such/file"], "/no/such/file"),
    "folder for a file": (["load", "/"], "readable file"),
    "unknown server": (["drain", "127.0.0.1:1"], "127.0.0.1:1"),
    "too few servers": (["up", "--dir", "/no/such/folder", "--servers", "2"], "--servers"),
    "too large a node": (["up", "--dir", "/dev/null", "--node-bytes", "65536"], "--node-bytes"),
    "file for a folder": (["up", "--dir", "/dev/null"], "/dev/null"),
    "nothing to stop": (["down", "--dir", "/"], "roamtree up"),
}


@pytest.mark.parametrize("case", BAD_COMMANDS)
def test_a_bad_command(cluster, case):
    arguments, word = BAD_COMMANDS[case]
    assert_one_sentence(cluster(*arguments, expect=BAD_INPUT), word)
    cluster("get", "k", expect=NO)


def test_no_cluster_is_named():
    assert_one_sentence(roamtree("get", "k", expect=BAD_INPUT), "--cluster", "ROAMTREE_CLUSTER")


@pytest.mark.parametrize("command", [["get", "k"], ["put", "k", "v"], ["dump"], ["load", "-"],
                                     ["init"], ["status"], ["verify"]], ids=lambda words: words[0])
def test_nobody_listens(command):
    result = roamtree(*command, "--timeout", 0.2, cluster="127.0.0.1:1", stdin="k\tv\n",
                      expect=REFUSED)
    assert_one_sentence(result)


@pytest.mark.parametrize("from_stdin", [False, True])
def test_a_bad_last_line_stops_a_load_before_it_stores_anything(cluster, key, tmp_path, from_stdin):
    text = lines((f"{key}{i}".encode(), b"v" * 500) for i in range(12_000)) + "no tab here\n"
    (tmp_path / "rows").write_text(text)
    result = cluster("load", "-" if from_stdin else tmp_path / "rows", stdin=text, expect=BAD_INPUT)
    assert "line 12001 has no tab" in result.stderr
    assert cluster("dump", "--from", key, "--to", key + "~").stdout == ""


def serve(directory, address, join):
    return roamtree("serve", "--dir", directory, "--listen", address, "--join", join,
                    expect=BAD_INPUT)


def test_a_port_in_use(cluster, tmp_path):
    taken = cluster.servers[1]["address"]
    assert_one_sentence(serve(tmp_path / "new", taken, cluster.addresses), taken, "in use")
    result = roamtree("up", "--dir", tmp_path, "--base-port", cluster.base_port + 1,
                      expect=BAD_INPUT)
    assert_one_sentence(result, taken, "in use")
    assert list(tmp_path.iterdir()) == []


def test_a_directory_that_another_server_holds(cluster):
    held = cluster.servers[0]["dir"]
    assert_one_sentence(serve(held, f"127.0.0.1:{free_ports(1)}", cluster.addresses), held)


def test_a_directory_that_belongs_to_another_cluster(cluster, new_fleet, key):
    other = new_fleet()
    other("put", key, "theirs", "--timeout", TIMEOUT_S)
    other.kill(*other.servers)
    stray = other.servers[0]
    stray.flags["--join"] = cluster.addresses
    stray.start()
    wait_until(lambda: "is in another cluster" in stray.log())
    for server in other.servers[1:]:
        server.start()
    other.await_health()
    assert other("get", key, "--timeout", TIMEOUT_S).stdout == "theirs\n"

    assert len(cluster.status()["servers"]) == 3
    cluster("get", key, expect=NO)


# The low half of the XXH3-64 of no bytes.
EMPTY_CHECKSUM = 0x38D394C2
BAD_STREAMS = {
    "another protocol": (b"GET / HTTP/1.1\r\n\r\n", "other than roamtree's protocol"),
    "newer version": (b"roamtree" + struct.pack("<II", 3, 0), "upgrade roamtree here"),
    "older version": (b"roamtree" + struct.pack("<II", 1, 0), "upgrade roamtree there"),
    "oversized frame": (GREETING + struct.pack("<II", 2**32 - 1, 0), "over the limit"),
    "wrong checksum": (GREETING + struct.pack("<II", 3, 0) + b"abc", "wrong checksum"),
    "truncated frame": (GREETING + struct.pack("<II", 100, 0) + b"abc", "truncated"),
    "malformed packet": (GREETING + struct.pack("<II", 0, EMPTY_CHECKSUM), "malformed packet"),
}


def send_and_await_close(port, stream):
    with socket.create_connection(("127.0.0.1", port), timeout=TIMEOUT_S) as connection:
        assert connection.recv(len(GREETING), socket.MSG_WAITALL) == GREETING
        # The server may hang up at any point.
        with contextlib.suppress(OSError):
            connection.sendall(stream)
            connection.shutdown(socket.SHUT_WR)
        with contextlib.suppress(ConnectionError):
            assert connection.recv(1) == b""


@pytest.mark.parametrize("case", BAD_STREAMS)
def test_a_bad_stream_costs_only_its_own_connection(cluster, key, case):
    stream, words = BAD_STREAMS[case]
    logged_before = cluster.log(0).count(words)
    send_and_await_close(cluster.base_port, stream)
    wait_until(lambda: cluster.log(0).count(words) == logged_before + 1)
    roamtree("put", key, "v", cluster=cluster.servers[0]["address"])


def test_random_bytes_change_nothing(cluster):
    before = cluster("dump").stdout
    chance = random.Random(1)
    for _ in range(300):
        stream = chance.choice([b"", GREETING]) + chance.randbytes(chance.choice([1, 9, 100_000]))
        send_and_await_close(cluster.base_port + chance.randrange(3), stream)
    assert cluster("dump").stdout == before
    cluster("verify")
