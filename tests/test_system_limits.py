"""Servers that meet a limit of their machine or their network."""

import contextlib
import json
import os
import resource
import subprocess

import pytest
from harness import (DISK_FAILED, MAX_VALUE_BYTES, PATIENTLY, REFUSED, ROAMTREE, TIMEOUT_S,
                     assert_one_sentence, free_ports, lines, roamtree)
from hostile import GREETING, connect

IN_NAMESPACES = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


def test_a_server_that_can_start_no_thread_exits_so_that_it_is_restarted(tmp_path):
    # Each thread's stack would take more than all the address space.
    address = f"127.0.0.1:{free_ports(1)}"
    ended = roamtree(f"--stack={1 << 40}", f"--as={1 << 39}", ROAMTREE, "serve", "--dir", tmp_path / "data",
                     "--listen", address, "--join", address, program="prlimit", expect=REFUSED)
    assert_one_sentence(ended, "limits on tasks")


def test_a_limit_on_the_size_of_files_is_named_and_loses_nothing(new_fleet):
    fleet = new_fleet()
    limited = fleet.servers[0]
    resource.prlimit(limited.process.pid, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    rows = lines((b"%05d" % number, b"v" * MAX_VALUE_BYTES) for number in range(1000))
    fleet("load", "-", *PATIENTLY, stdin=rows)
    assert limited.await_exit() == DISK_FAILED
    assert "ulimit -f" in limited.log()

    limited.start()
    fleet.await_health()
    fleet("verify", *PATIENTLY)
    assert fleet("dump", *PATIENTLY).stdout == rows


def test_clients_that_hold_all_the_links_keep_no_operator_or_server_out(new_fleet):
    fleet = new_fleet()
    with contextlib.ExitStack() as held:
        for server in fleet.servers:
            resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, (256, 256))
            for number in range(256):
                link = held.enter_context(connect(server.address, f"127.0.2.{1 + number % 4}"))
                with contextlib.suppress(ConnectionError):
                    link.sendall(GREETING)
                    link.recv(len(GREETING))
        status = json.loads(fleet("status", "--json", *PATIENTLY).stdout)
        assert [server["up"] for server in status["servers"]] == [True] * 3
        assert all("raise ulimit -n" in server.log() for server in fleet.servers)

        fleet.servers[0].kill()
        fleet.servers[0].start()
        fleet.await_health()
        fleet("put", "seat", "alice", *PATIENTLY)


BEHIND_A_TUNNEL = """
ip link set lo mtu 1500 gso_max_segs 1 up
"$0" up --dir "$1" >/dev/null
export ROAMTREE_CLUSTER=127.0.0.1:7400
"$0" put large "$2"
echo 1 >/proc/sys/net/ipv4/tcp_mtu_probing
nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }
     add rule ip t c meta length gt 1400 drop'
"$0" get large --timeout 40
"""


@pytest.mark.skipif(os.getuid() != 0, reason="A network namespace takes root.")
def test_links_last_until_linux_has_found_a_smaller_packet_size(tmp_path):
    value = "v" * 4000
    ended = subprocess.run([*IN_NAMESPACES, "sh", "-ec", BEHIND_A_TUNNEL, ROAMTREE, tmp_path / "cluster", value],
                           capture_output=True, text=True, timeout=TIMEOUT_S)
    assert ended.stdout == value + "\n", ended.stderr
