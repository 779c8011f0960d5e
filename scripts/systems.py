"""Starts roamtree, etcd or Redis on this machine, for the scripts that measure them.

Each is a context manager. Once entered it answers; `settle` waits out the aftermath of a load.
Why each setting is as it is: journal/measurements/peers.md.
"""

import json
import os
import re
import socket
import subprocess
import tempfile
import time
from pathlib import Path

TIMEOUT_S = 300
MEMORY_BYTES = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def output_of(*command, check=True):
    return subprocess.run([*map(str, command)], stdout=subprocess.PIPE, text=True,
                          check=check).stdout


def disk_interrupt_cores() -> set[int]:
    """Those that take most of a disk's interrupts. A client there would seem to have late answers."""
    heading, *lines = Path("/proc/interrupts").read_text().splitlines()
    cores = [int(name.removeprefix("CPU")) for name in heading.split()]
    taken = dict.fromkeys(cores, 0)
    for line in filter(re.compile(r"virtio\d+-req|nvme|ahci").search, lines):
        for core, count in zip(cores, line.split()[1:], strict=False):
            taken[core] += int(count)
    return {core for core, count in taken.items() if 2 * count > sum(taken.values())}


def share_cores(server_cores=None):
    """Returns the servers' and the clients'. They have none in common, unless none is left over."""
    cpus = sorted(os.sched_getaffinity(0))
    count = server_cores or (12 if len(cpus) >= 24 else (len(cpus) + 1) // 2)
    quiet = sorted(set(cpus[count:]) - disk_interrupt_cores())
    return cpus[:count], quiet or cpus[count:] or cpus


def data_folder():
    """A temporary one. Not in /tmp, which may be memory, where a sync costs nothing."""
    return tempfile.TemporaryDirectory(prefix="roamtree-", dir=os.environ.get("TMPDIR", "/var/tmp"))


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("A server did not become ready.")
        time.sleep(0.2)


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class System:
    def __init__(self, directory, cpus, base_port, flags=()):
        self.directory, self.base_port, self.flags = directory, base_port, flags
        self.cpus = cpus
        self.cpu_list = ",".join(map(str, cpus))
        self.addresses = []
        self.pids = []
        self._children = []

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_):
        self.stop()

    def settle(self):
        pass

    def stop(self):
        for child in self._children:
            child.kill()
            child.wait()
        self.addresses, self.pids, self._children = [], [], []

    def spawn(self, port, *command, **environment):
        with open(self.directory / f"{port}.log", "w") as log:
            child = subprocess.Popen(["taskset", "-c", self.cpu_list, *map(str, command),
                                      *self.flags], stdout=log, stderr=log,
                                     env=environment | dict(os.environ))
        self._children.append(child)
        self.pids.append(child.pid)
        self.addresses.append(f"127.0.0.1:{port}")
        wait_until(lambda: child.poll() is not None or is_listening(port))
        if child.poll() is not None:
            raise RuntimeError((self.directory / f"{port}.log").read_text())


class Roamtree(System):
    """A server for each core unless told otherwise, and three replicas. With no cores, none is pinned."""

    def __init__(self, directory, cpus, base_port, flags=(), servers=None):
        super().__init__(directory, cpus, base_port, flags)
        self.servers = servers or max(len(cpus), 3)

    def start(self):
        report = json.loads(output_of(
            "roamtree", "up", "--dir", self.directory / "cluster", "--json",
            *(["--cpus", self.cpu_list] if self.cpus else []), "--servers", self.servers,
            "--base-port", self.base_port, *self.flags))
        self.addresses = report["cluster"].split(",")
        self.pids = [server["pid"] for server in report["servers"]]
        if report.get("credentials"):
            os.environ["ROAMTREE_CREDENTIALS"] = report["credentials"]

    def settle(self):
        """A load outruns the balancer. Waits until no server's keys have changed for a while."""
        before, deadline = None, time.monotonic() + TIMEOUT_S
        while (keys := self._keys()) != before and time.monotonic() < deadline:
            before = keys
            time.sleep(2)

    def stop(self):
        output_of("roamtree", "down", "--dir", self.directory / "cluster", check=False)

    def _keys(self):
        status = output_of("roamtree", "status", "--json", "--cluster", self.addresses[0],
                           check=False)
        return [server["keys"] for server in json.loads(status)["servers"]]


class Etcd(System):
    """Three members, which share the cores."""

    MEMBERS = 3

    def start(self):
        def url(offset):
            return f"http://127.0.0.1:{self.base_port + offset}"

        members = range(self.MEMBERS)
        cluster = ",".join(f"member{i}={url(self.MEMBERS + i)}" for i in members)
        for i in members:
            self.spawn(
                self.base_port + i, "etcd", f"--name=member{i}", f"--initial-cluster={cluster}",
                f"--data-dir={self.directory}/member{i}",
                f"--listen-client-urls={url(i)}", f"--advertise-client-urls={url(i)}",
                f"--listen-peer-urls={url(self.MEMBERS + i)}",
                f"--initial-advertise-peer-urls={url(self.MEMBERS + i)}",
                f"--quota-backend-bytes={8 << 30}", "--max-txn-ops=10000",
                "--experimental-backend-bbolt-freelist-type=map", "--logger=zap",
                "--log-level=error", "--backend-batch-limit=400", "--backend-batch-interval=20ms",
                GOGC="2000", GOMEMLIMIT=str(MEMORY_BYTES // 6))
        wait_until(self._put_leader_first)

    def settle(self):
        """Every read copies a buffer that has grown to fit the load, and only a restart shrinks it."""
        # Until the last batch is committed, a restart would replay it.
        time.sleep(1)
        self.stop()
        self.start()

    def _put_leader_first(self):
        answer = subprocess.run(["etcdctl", "endpoint", "status", "--write-out=json",
                                 "--endpoints=" + ",".join(self.addresses)], capture_output=True)
        if answer.returncode != 0:
            return False
        leads = {member["Endpoint"]: member["Status"].get("leader") ==
                 member["Status"]["header"]["member_id"] for member in json.loads(answer.stdout)}
        self.addresses.sort(key=leads.get, reverse=True)
        return any(leads.values())


class Redis(System):
    """One process, not replicated, that syncs before it answers."""

    def start(self):
        self.spawn(self.base_port, "redis-server", "--port", self.base_port, "--bind", "127.0.0.1",
                   "--dir", self.directory, "--appendonly", "yes", "--appendfsync", "always",
                   "--save", "", "--auto-aof-rewrite-percentage", 0, "--activerehashing", "no",
                   "--latency-tracking", "no")


SYSTEMS = {"roamtree": Roamtree, "etcd": Etcd, "redis": Redis}
