"""The records that make retries safe are bounded, and belong to one request of one process."""

import re
import subprocess
import time

import pytest
from harness import BUILD, MAX_VALUE_BYTES, NO, TIMEOUT_S
from hostile import Link


@pytest.mark.parametrize("mode", ["own_thread", "no_thread"])
def test_a_client_made_before_a_fork(cluster, key, mode):
    subprocess.run([BUILD / "tests" / "forking_client", cluster.servers[0]["address"], key, mode],
                   check=True, timeout=TIMEOUT_S)
    assert cluster("scan", "--from", key, "--to", key + "~").stdout.count("\n") == 5 * 50 + 2


def test_a_writer_that_acknowledges_nothing_is_refused_and_others_are_not(new_cluster):
    cluster = new_cluster(3)
    cluster("put", "large", "x" * MAX_VALUE_BYTES)
    link = Link(cluster.servers[0]["address"])
    link.catch_up()

    def insert(session, sequence):
        return (f"key: 'large' group: 1 write {{ kind: INSERT session_id {{ session: {session} "
                f"sequence: {sequence} created_ms: {int(time.time() * 1000)} }} }}")

    statuses = []
    for first in range(1, 1001, 100):
        link.send(" ".join(f"continuations {{ call: {call} timeout_ms: 60000 {insert(7, call)} }}"
                           for call in range(first, first + 100)))
        while len(statuses) < first + 99:
            statuses += re.findall(r"status: (\w+)", link.receive())
    assert 0 < statuses.count("NO") * MAX_VALUE_BYTES < 8 << 20
    assert "status: NO" in link.call(insert(8, 1))
    cluster("insert", "large", "mine", expect=NO)
    cluster("verify")
