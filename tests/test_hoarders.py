"""A read-only client that fills a server's room for unfinished frames loses only its own links."""

import contextlib
import struct

from harness import wait_until
from hostile import HungUp, Link, Locked, tls_context

PIECE_BYTES = 1_000_000


def test_a_hoarder_costs_nobody_else_a_link(new_cluster):
    cluster = new_cluster(3, "--tls")
    locked = Locked(cluster)
    others = [locked.link(holder) for holder in ("server", "read-write")]
    with contextlib.ExitStack() as held:
        for _ in range(280):
            hoard = Link(locked.addresses[0], tls_context(locked.certs / "read-only"))
            held.enter_context(hoard.socket)
            with contextlib.suppress(HungUp):
                hoard.write(struct.pack("<II", 2 * PIECE_BYTES, 0) + bytes(PIECE_BYTES))
        wait_until(lambda: "leaves too much" in cluster.log(0))
        for link in others:
            # While it arrives, this is the largest unfinished frame of their host.
            assert "MALFORMED" in link.call(f'key: "{"k" * 3 * PIECE_BYTES}"')
