"""Runs the real programs for the tests in this folder. Set ROAMTREE_BUILD to test another build."""

import concurrent.futures
import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import threading
import time
import uuid
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BUILD = Path(os.environ.get("ROAMTREE_BUILD", ROOT / "build"))
ROAMTREE = BUILD / "bin" / "roamtree"
BENCH = BUILD / "bin" / "roamtree-bench"
CHECK = BUILD / "bin" / "roamtree-check"

DONE, NO, BAD_INPUT, REFUSED, UNKNOWN, DISK_FAILED = range(6)
POLICIES = ["adaptive", "fetch", "ship", "route", "static", "repeat"]
MAX_KEY_BYTES = 1024
MAX_VALUE_BYTES = 16384
# Only so that a hang ends. Nothing should come near it, even on a loaded machine.
TIMEOUT_S = 120
PATIENTLY = ("--timeout", TIMEOUT_S)


def roamtree(*arguments, expect=DONE, stdin="", cluster=None, credentials=None,
             program=ROAMTREE):
    """Runs the command, and checks its exit code unless `expect` is None."""
    environment = {**os.environ, "ROAMTREE_CLUSTER": cluster or "",
                   "ROAMTREE_CREDENTIALS": str(credentials or "")}
    result = subprocess.run([program, *map(str, arguments)], input=stdin, env=environment,
                            capture_output=True, text=True, timeout=TIMEOUT_S)
    assert expect in (None, result.returncode), f"exit code {result.returncode}: {result.stderr}"
    return result


def assert_one_sentence(result, *words):
    """The command printed nothing but one line on standard error, which holds these words."""
    assert result.stdout == ""
    assert result.stderr.count("\n") == 1 and result.stderr.endswith(".\n"), result.stderr
    for word in words:
        assert word in result.stderr


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := condition()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.02)
    return result


def pause(process):
    """Returns once the signal has acted, which on a busy machine may take a while."""
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: is_paused(process.pid))


@contextlib.contextmanager
def never_waiting_for_a_core():
    """For this thread, if it runs as root."""
    usual = os.sched_getscheduler(0), os.sched_getparam(0)
    with contextlib.suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    try:
        yield
    finally:
        os.sched_setscheduler(0, *usual)


def pause_when(process, condition):
    """Runs the process only for moments between looks, so a slow look does not let it finish."""
    def holds():
        with never_waiting_for_a_core():
            process.send_signal(signal.SIGCONT)
            time.sleep(0.005)
            process.send_signal(signal.SIGSTOP)
        pause(process)
        return condition()

    wait_until(holds)


@contextlib.contextmanager
def in_background(jobs):
    """Runs each job(stop) on a thread, and yields their futures. At the end, none may have failed."""
    stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(jobs)) as pool:
        futures = [pool.submit(job, stop) for job in jobs]
        try:
            yield futures
        finally:
            stop.set()
    for future in futures:
        future.result()


def save_history(calls, path):
    """See docs/formats/history.md."""
    path.write_text("".join(json.dumps(call) + "\n" for call in calls))
    return path


def assert_promises_kept(history_path):
    subprocess.run([CHECK, history_path], check=True)


# A port stays free until its server starts, so tests that run side by side claim it by a name.
_claims = []


def release_ports():
    """After each test, or a few dozen workers would leave no long row free. A server that outlives
    its test keeps its port by listening on it."""
    while _claims:
        _claims.pop().close()


def free_ports(count):
    """The first of so many in a row, below those that the kernel lends to outgoing connections."""
    while True:
        first = random.SystemRandom().randrange(20000, 32000)
        with contextlib.suppress(OSError), contextlib.ExitStack() as undo:
            claims = [undo.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(count)]
            for port, claim in enumerate(claims, first):
                claim.bind(f"\0roamtree-test-port-{port}")
                socket.create_server(("127.0.0.1", port)).close()
            undo.pop_all()
            _claims.extend(claims)
            return first


def request_id(age_s=0):
    """A UUIDv7."""
    created_ms = int((time.time() - age_s) * 1000)
    chance = random.SystemRandom().getrandbits
    return str(uuid.UUID(int=created_ms << 80 | 7 << 76 | chance(12) << 64 | 2 << 62 | chance(62)))


def escape(data):
    return "".join(chr(b) if 32 <= b < 127 and b != ord("\\") else f"\\x{b:02x}" for b in data)


def lines(rows):
    """Pairs of bytes, as load reads them and dump prints them."""
    return "".join(f"{escape(key)}\t{escape(value)}\n" for key, value in rows)


def process_state(pid):
    """The kernel's letter for it, or None once all its threads have ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    state, threads = fields[0], fields[17]
    return None if state == "Z" and threads == "1" else state


def is_paused(pid):
    """Whether every thread has stopped. One that is in a call to the disk first finishes that."""
    return all(process_state(thread.name) in ("T", None) for thread in Path(f"/proc/{pid}/task").glob("*"))


class Cluster:
    """Servers started by `roamtree up`. Calling it runs a command against them."""

    # Ports kept free for servers that a test adds.
    SPARE_PORTS = 4

    def __init__(self, directory, servers=3):
        self.directory = directory
        self.base_port = free_ports(servers + self.SPARE_PORTS)
        self.addresses = None
        self.credentials = None
        self.servers = []

    def __call__(self, *arguments, **options):
        return roamtree(*arguments, cluster=self.addresses, credentials=self.credentials, **options)

    def up(self, *flags):
        result = roamtree("up", "--dir", self.directory, "--base-port", self.base_port, "--json",
                          *flags)
        report = json.loads(result.stdout)
        self.addresses, self.servers = report["cluster"], report["servers"]
        self.credentials = report.get("credentials")

    def down(self):
        roamtree("down", "--dir", self.directory, expect=None)

    def status(self):
        return json.loads(self("status", "--json").stdout)

    def pids(self):
        return [server["pid"] for server in self.servers]

    def log(self, index):
        return Path(self.servers[index]["log"]).read_text()

    def kill(self, *indexes):
        self._signal(indexes, signal.SIGKILL, lambda pid: process_state(pid) is None)

    def pause(self, *indexes):
        self._signal(indexes, signal.SIGSTOP, is_paused)

    def resume(self, *indexes):
        self._signal(indexes, signal.SIGCONT, lambda pid: process_state(pid) != "T")

    def _signal(self, indexes, number, has_acted):
        pids = [self.servers[index]["pid"] for index in indexes]
        for pid in pids:
            os.kill(pid, number)
        wait_until(lambda: all(map(has_acted, pids)))
