"""A client that asks for all that a server or a gateway has delays only itself.

These count refusals and work, and not time, so that a busy machine cannot fail them.
"""

import contextlib
import select
import signal
import ssl
import struct
import threading

import pytest
from gateway import encode
from harness import MAX_VALUE_BYTES, PATIENTLY, lines, pause, wait_until
from hostile import Locked, frame, protoc

FLOODER = "127.0.0.9"
SECOND_FLOODER = "127.0.0.10"
FLOODS = {
    "lookups": 'key: "small"',
    "large values": 'key: "large000"',
    "scans": 'key: "large" scan {}',
}


class Flood(threading.Thread):
    """Repeats a continuation, or encoded fields, as fast as a link takes them, and reads all replies."""

    def __init__(self, link, continuation="", encoded=None):
        super().__init__()
        message = protoc("encode", f"continuations {{ call: 1 {continuation} }}".encode())
        head = struct.pack("<BQBQ", 0x09, link.cluster, 0x11, link.sender)
        self.packet = frame(head + (encoded or message * 10_000))
        self.socket = link.socket
        self.socket.setblocking(False)
        self.packets_sent = 0
        self.is_over = False
        self.start()

    def run(self):
        unsent = self.packet
        while not self.is_over:
            select.select([self.socket], [self.socket], [], 0.1)
            with contextlib.suppress(ssl.SSLWantReadError):
                while self.socket.recv(1 << 20):
                    pass
            with contextlib.suppress(ssl.SSLWantReadError, ssl.SSLWantWriteError):
                unsent = unsent[self.socket.send(unsent):] or self.packet
                self.packets_sent += unsent is self.packet

    def close(self):
        self.is_over = True
        self.join()
        self.socket.close()


@pytest.mark.parametrize("flood", FLOODS)
def test_a_flood_of_reads_has_no_modest_call_refused(new_cluster, flood):
    cluster = new_cluster(3, "--tls")
    locked = Locked(cluster)
    rows = [(b"large%03d" % number, b"v" * MAX_VALUE_BYTES) for number in range(100)]
    cluster("load", "-", *PATIENTLY, stdin=lines([*rows, (b"small", b"v")]))
    # Two of these have their calls passed on to the home, and so has the flood.
    links = [locked.link("read-write", address) for address in locked.addresses]
    for link in links:
        link.call('key: "small"')
    with contextlib.ExitStack() as held:
        floods = [held.enter_context(contextlib.closing(Flood(
            locked.link("read-only", address, source=FLOODER), f"{FLOODS[flood]} timeout_ms: 5000")))
            for address in locked.addresses]
        wait_until(lambda: all(each.packets_sent > 50 for each in floods))
        for link in links * 4:
            link.send('continuations { call: 1 timeout_ms: 60000 key: "small" }')
            assert "OVERLOADED" not in link.await_words("replies")
        assert all(each.is_alive() for each in floods)


@pytest.mark.parametrize("flood", ["lookups", "large values"])
def test_nor_has_one_that_a_greater_flood_makes_look_modest(new_cluster, flood):
    cluster = new_cluster(3, "--tls")
    locked = Locked(cluster)
    cluster("load", "-", *PATIENTLY,
            stdin=lines([(b"large000", b"v" * MAX_VALUE_BYTES), (b"small", b"v")]))
    links = [locked.link("read-write", address) for address in locked.addresses]
    for link in links:
        link.call('key: "small"')
    # A scan counts as a thousand rows, so the first host raises the average far above the second.
    requests = {FLOODER: 'key: "small" scan {}', SECOND_FLOODER: FLOODS[flood]}
    with contextlib.ExitStack() as held:
        floods = [held.enter_context(contextlib.closing(Flood(
            locked.link("read-only", address, source=source), f"{request} timeout_ms: 5000")))
            for address in locked.addresses for source, request in requests.items()]
        wait_until(lambda: all(each.packets_sent > 50 for each in floods))
        for link in links * 4:
            link.send('continuations { call: 1 timeout_ms: 60000 key: "small" }')
            assert "OVERLOADED" not in link.await_words("replies")
        assert all(each.is_alive() for each in floods)


@pytest.fixture
def connect(gateway):
    """Makes connections that the gateway has accepted, and closes them after the test."""
    with contextlib.ExitStack() as held:
        def connect_from(source, to=gateway):
            wire = held.enter_context(contextlib.closing(to.wire(source=source)))
            assert wire("ECHO", "in") == "in"
            return wire

        yield connect_from


@contextlib.contextmanager
def paused(gateway):
    """So that it finds all that was sent meanwhile in one turn."""
    pause(gateway.process)
    try:
        yield
    finally:
        gateway.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("connections", [1, 40])
def test_a_gateway_runs_few_of_a_floods_commands_before_anothers(gateway, connect, connections):
    flooders = [connect(FLOODER) for _ in range(connections)]
    with paused(gateway):
        for flooder in flooders:
            flooder.socket.sendall(b"COMMAND\n" * 4000)
        modest = gateway.wire()
        modest.send(["INFO"])
    commands_run = int(modest.read().partition("total_commands_processed:")[2].split()[0])
    assert commands_run < 2000 * connections


def test_a_gateways_budget_of_rows_is_shared_between_owners(gateway, connect, key):
    flooders = [connect(FLOODER) for _ in range(200)]
    modest = connect("127.0.0.1")
    marks = [f"{key}{number}" for number in range(len(flooders))]
    with paused(gateway):
        for flooder, mark in zip(flooders, marks):
            flooder.send(["EXISTS", *range(1024)], ["SET", mark, "done"])
        # The first of these may start before the budget is spent.
        modest.send(*[["EXISTS", *marks]] * 2)
    modest.read()
    assert modest.read() < len(flooders) / 2


def test_a_hoarder_costs_nobody_else_a_connection_to_a_gateway(cluster, new_gateway, connect):
    gateway = new_gateway(cluster, "--max-buffer-mib", 64)
    modest = connect("127.0.0.1", gateway)
    for _ in range(400):
        with contextlib.suppress(ConnectionError):
            connect(FLOODER, gateway).socket.sendall(encode("ECHO", "x" * 1_000_000)[:200_000])
    wait_until(lambda: "hold too much" in gateway.log.read_text())
    assert modest("MGET", *["k" * 1000] * 1000) == [None] * 1000
