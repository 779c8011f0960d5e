"""A server keeps to the memory that it is given."""

import contextlib
import os
import re
import struct
import subprocess
from pathlib import Path

import pytest
from harness import BENCH, MAX_VALUE_BYTES, TIMEOUT_S, in_background, wait_until
from hostile import HungUp, Link
from test_python import roamtree

MEMORY_MIB = 192


def anonymous_mib(server):
    status = Path(f"/proc/{server.process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s*(\d+) kB", status)[1]) >> 10


def test_a_load_larger_than_memory(new_fleet):
    fleet = new_fleet(3, {"--memory-mib": MEMORY_MIB})
    most = 0
    # 230 MiB on each server. The flag must win over the variable.
    with subprocess.Popen([BENCH, "load", "--cluster", fleet.addresses, "--keys", "8000000",
                           "--timeout", "60"],
                          env={**os.environ, "ROAMTREE_CLUSTER": "127.0.0.1:1"}) as load:
        while load.returncode is None:
            try:
                load.wait(0.05)
            except subprocess.TimeoutExpired:
                most = max(most, *map(anonymous_mib, fleet.servers))
    assert load.returncode == 0
    assert most <= MEMORY_MIB


# docs/operations.md asks for a third more than the budget.
@pytest.mark.parametrize(
    ("flags", "limit_mib"),
    [({"--node-bytes": 512}, MEMORY_MIB), ({}, MEMORY_MIB * 4 // 3)],
    ids=["small nodes", "default nodes"],
)
def test_short_writes_with_long_results_fit_in_memory(new_fleet, flags, limit_mib):
    fleet = new_fleet(3, {"--memory-mib": MEMORY_MIB, **flags})
    steps = [roamtree.steps.get("key")] * 63
    answers = 0

    # A group has room for about 750 such retry records, so a write that times out is sent again
    # under the same ID. It then has more time, since a crowded machine may answer none in 3 s.
    def ask(stop):
        nonlocal answers
        request_id, timeout = roamtree.new_request_id(), 3
        while not stop.is_set():
            try:
                client.atomic(steps, request_id=request_id, timeout=timeout)
            except (roamtree.Refused, roamtree.Unknown):
                timeout = min(2 * timeout, TIMEOUT_S)
            else:
                answers += 1
                request_id, timeout = roamtree.new_request_id(), 3

    def has_enough():
        assert max(map(anonymous_mib, fleet.servers)) <= limit_mib
        return answers >= 300

    with roamtree.Client(fleet.addresses, timeout=TIMEOUT_S) as client:
        client.put("key", bytes(MAX_VALUE_BYTES))
        with in_background([ask] * 300):
            wait_until(has_enough)


@pytest.mark.parametrize("hosts", [1, 8])
def test_unfinished_frames_fit_in_memory(new_fleet, hosts):
    server = new_fleet(3, {"--memory-mib": MEMORY_MIB}).servers[0]
    with contextlib.ExitStack() as held:
        for number in range(200):
            link = Link(server.address, source=f"127.0.2.{1 + number % hosts}")
            held.enter_context(link.socket)
            with contextlib.suppress(HungUp):
                link.write(struct.pack("<II", 4 << 20, 0) + bytes(2 << 20))
            assert anonymous_mib(server) <= MEMORY_MIB
