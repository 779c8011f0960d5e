"""What one host can take of a server is bounded, with TLS and without, and others are still served."""

import contextlib
import select
import struct

import pytest
from harness import wait_until
from hostile import HungUp, Link, connect, tls_context

GREEDY = "127.0.0.9"
MIB = 1 << 20


@pytest.fixture(params=["in_the_clear", "with_tls"])
def target(request):
    """A cluster, and the TLS context for a link to it, if any."""
    if request.param == "in_the_clear":
        return request.getfixturevalue("cluster"), None
    locked = request.getfixturevalue("locked")
    return locked.cluster, tls_context(locked.certs / "read-only")


def await_close(connection):
    with contextlib.suppress(ConnectionError):
        while connection.recv(100):
            pass


@pytest.mark.sanitized
def test_handshakes_are_bounded_in_number_and_in_time(target, key):
    cluster, context = target
    address = cluster.servers[0]["address"]
    with contextlib.ExitStack() as stack:
        # So that all are waiting at once, however slow this is.
        cluster.pause(0)
        silent = [stack.enter_context(connect(address, GREEDY)) for _ in range(600)]
        cluster.resume(0)
        Link(address, context).catch_up()
        assert f"Rejected {GREEDY}" in cluster.log(0)
        for connection in silent:
            await_close(connection)
    Link(address, context, source=GREEDY).catch_up()
    cluster("put", key, "v")


def test_unfinished_frames_are_bounded_for_each_host(target):
    cluster, context = target
    address = cluster.servers[0]["address"]
    patient = Link(address, context)
    large = patient.encode(f'continuations {{ key: "{"x" * 15 * MIB}" }}')
    patient.write(large[:-1])

    greedy = [Link(address, context, source=GREEDY) for _ in range(24)]
    for link in greedy:
        with contextlib.suppress(HungUp):
            link.write(struct.pack("<II", 16 * MIB, 0) + bytes(14 * MIB))
    # Only one that has been closed has anything to read.
    still_open = lambda: len(greedy) - len(select.select([l.socket for l in greedy], [], [], 0)[0])
    wait_until(lambda: still_open() * 14 <= 256)
    assert still_open() == 256 // 14

    patient.write(large[-1:])
    patient.catch_up()
    for link in greedy:
        link.socket.close()


def test_a_client_that_never_reads_loses_its_link(target):
    cluster, context = target
    deaf = Link(cluster.servers[0]["address"], context, source=GREEDY)
    questions = deaf.encode("control { directory_query {} }" * 1000)
    with pytest.raises(HungUp):
        wait_until(lambda: deaf.write(questions * 20))
    Link(cluster.servers[0]["address"], context).catch_up()


def test_an_oversized_frame_is_refused_at_its_header(target):
    cluster, context = target
    link = Link(cluster.servers[0]["address"], context)
    link.write(struct.pack("<II", 16 * MIB + 1, 0))
    with pytest.raises(HungUp):
        link.receive()
