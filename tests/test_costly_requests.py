"""No request costs a server far more than its size, and no crowd of links stops its disk."""

import contextlib
import os
import resource
import struct
from pathlib import Path

import pytest
from harness import MAX_VALUE_BYTES, PATIENTLY, lines, wait_until
from hostile import GREETING, HungUp, Link, connect, frame, protoc, tls_context
from web import get

# What any of the floods below may add to a server's peak memory.
ALLOWED_MIB = 150

# Each message, and whether a read-only client may send it.
CHEAP_MESSAGES = {
    "directory": ("control { directory_query {} }", True),
    "nothing": ("continuations {}", True),
    "top node": ("continuations { fetch { top: true level: 255 } timeout_ms: 9999 }", True),
    "scan": ("continuations { scan {} timeout_ms: 9999 }", True),
    "check": ('continuations { key: "a" check { items { key: "a" } } timeout_ms: 9999 }', True),
    # No route has so high an epoch, so these wait for one.
    "long trace": ('continuations { key: "a" policy: 2 epoch: 999999 timeout_ms: 9999 trace { '
                   + "steps {} " * 250 + "} }", True),
    "status": ("control { status_query { activity { seconds: 180 keys_per_second: 999 } } }", False),
    "inspection": ("continuations { inspect {} timeout_ms: 9999 }", False),
    "audit": ("".join(f"control {{ audit_query {{ group: 1 nonce: {n} }} }}" for n in (1, 2)), False),
}


def peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) / 1024


def forget_peak(pid):
    Path(f"/proc/{pid}/clear_refs").write_text("5")


def flood(address, context, message, packet_bytes):
    """Sends one packet that repeats the message, and returns when the server has dealt with it."""
    link = Link(address, context)
    link.catch_up()
    head = struct.pack("<BQBQ", 0x09, link.cluster, 0x11, link.sender)
    with link.socket, contextlib.suppress(HungUp):
        link.write(frame(head + message * (packet_bytes // len(message))))
        # A server closes the link at a malformed packet, once it has come to it.
        link.write(frame(b""))
        while True:
            link.read(1 << 16)


@pytest.mark.parametrize("flags", [[], ["--tls"]], ids=["in_the_clear", "with_tls"])
def test_no_packet_of_cheap_messages_takes_much_memory(new_cluster, flags):
    cluster = new_cluster(3, *flags)
    cluster("load", "-", stdin=lines((b"a%03d" % n, b"v" * MAX_VALUE_BYTES) for n in range(100)))
    for name, (text, is_for_readers) in CHEAP_MESSAGES.items():
        holder = "read-only" if is_for_readers else "operator"
        context = tls_context(cluster.directory / "certs" / holder) if flags else None
        message = protoc("encode", text.encode())
        for server in cluster.servers:
            forget_peak(server["pid"])
            before = peak_mib(server["pid"])
            for packet_bytes in (120_000, 1_000_000, 6_000_000):
                flood(server["address"], context, message, packet_bytes)
                assert peak_mib(server["pid"]) - before < ALLOWED_MIB, (name, packet_bytes)
    cluster("put", "k", "v", *PATIENTLY)


def test_idle_links_leave_descriptors_for_the_disk_and_the_http_port(new_fleet):
    fleet = new_fleet()
    target = fleet.servers[0]
    page = next(s["page"] for s in fleet.await_health()["servers"] if s["address"] == target.address)
    resource.prlimit(target.process.pid, resource.RLIMIT_NOFILE, (1024, 1024))
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))

    with contextlib.ExitStack() as held:
        for number in range(1100):
            # Those for which there is no room are rejected, or left waiting.
            link = held.enter_context(connect(target.address, f"127.0.2.{1 + number % 4}"))
            with contextlib.suppress(ConnectionError):
                link.sendall(GREETING)
        wait_until(lambda: len(os.listdir(f"/proc/{target.process.pid}/fd")) >= 768)
        # Enough that the log needs new segments.
        rows = ((b"%05d" % number, b"v" * MAX_VALUE_BYTES) for number in range(1500))
        fleet("load", "-", *PATIENTLY, stdin=lines(rows))
        fleet.assert_none_has_ended(fleet.servers)
        assert get(page + "healthz")[0] == 200
    fleet.await_health()
