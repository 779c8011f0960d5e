"""docs/operations.md: a server needs a third more memory than its `--memory-mib`.

Trigger:  12,000 links with TLS, of the 20,000 that are allowed, each read one value of 7 kB from a server with the least budget.
Expected: the server stays within 256 MiB, or turns links away.
Control:  1,000 links.
Cause:    the buffers that a link keeps between turns, and its TLS session, count against no bound that shrinks with the budget.
Fix:      charge each link to net/quotas.h, and say in docs/sizing.md how many clients a budget allows.
"""
import contextlib, os, re, resource, socket, sys
from pathlib import Path

import rig

sys.path.append(f"{os.environ['ROAMTREE_SOURCE']}/tests")
import hostile  # noqa: E402

LINKS = 1000 if rig.CONTROL else 12_000


def find_fault(folder):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = rig.Cluster(folder, "--tls", "--memory-mib", 192)
    cluster.ok("put", "key", "v" * 7000)
    address, context = cluster.addresses.split(",")[0], hostile.tls_context(Path(folder) / "certs" / "read-only")
    first = hostile.Link(address, context, sender=0x7878787878787878)
    first.catch_up()
    read = first.encode('continuations { call: 1 timeout_ms: 60000 key: "key" policy: 2 }')[8:]
    assert b"x" * 8 in read
    links = []
    for number in range(LINKS):
        with contextlib.suppress(hostile.HungUp):
            links.append(hostile.Link(address, context, source=f"127.0.2.{1 + number % 8}"))
            links[-1].socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            links[-1].write(hostile.frame(read.replace(b"x" * 8, os.urandom(8))))
            links[-1].read_packet()
        status = Path(f"/proc/{cluster.servers[0]['pid']}/status").read_text()
        if (mib := int(re.search(r"RssAnon:\s*(\d+)", status)[1]) >> 10) > 256:
            return f"with {len(links)} links the server takes {mib} MiB"
    print(f"{len(links)} links, {mib} MiB.")


rig.main(find_fault)
