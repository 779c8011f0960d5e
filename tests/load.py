"""Keeps a fleet busy while a test breaks it, and then holds the history against the promises.

The benchmark supplies the volume, through the library. Callers add what it lacks: request IDs that
are retried from new processes, and a place on the wrong side of a partition.
"""

import concurrent.futures
import contextlib
import functools
import itertools
import json
import os
import random
import subprocess
import threading
import time

from fleet import shimmed
from harness import (BENCH, DONE, NO, TIMEOUT_S, ROAMTREE, assert_promises_kept, request_id,
                     save_history, wait_until)

OUTCOMES = ["done", "no", "bad_input", "refused", "unknown"]
# Operations a second. Two cores keep up with it.
RATE = int(os.environ.get("ROAMTREE_TEST_RATE", 3000))
# The callers' keys sort before the benchmark's, so that its scans never meet them.
CALLERS_KEYS = ["a", "a2", "a3"]
INDEX = ["--workload", "onsale", "--records", "wide", "--keys", "100000"]


def bench(fleet, command, *flags, program=BENCH):
    return [program, command, "--cluster", fleet.addresses, *INDEX, *map(str, flags)]


class Caller:
    """Runs one command at a time, and appends it to `history`."""

    numbers = itertools.count()

    def __init__(self, fleet, history, program=ROAMTREE, **shim_variables):
        self.program = program
        self.fleet = fleet
        self.history = history
        self.environment = shimmed(**shim_variables)
        self.number = next(self.numbers)
        self.random = random.Random(self.number)
        self.answers = 0

    def call(self, op, key, value=None, identity=None, timeout_s=2, **fields):
        """Returns the exit code."""
        words = [op, key, "--cluster", self.fleet.addresses, "--timeout", str(timeout_s),
                 "--policy", self.random.choice(["fetch", "ship", "adaptive"])]
        if value:
            words.append(value)
            fields["value"] = value
        if identity:
            words += ["--request-id", identity]
            fields["request_id"] = identity
        if "ttl_ms" in fields:
            words += ["--ttl", str(fields["ttl_ms"] / 1000)]
        start = time.monotonic_ns()
        result = subprocess.run([self.program, *words], env=self.environment, capture_output=True,
                                text=True, timeout=TIMEOUT_S + timeout_s)
        assert result.returncode in range(len(OUTCOMES)), result.stderr
        assert OUTCOMES[result.returncode] != "bad_input", result.stderr
        if result.stdout:
            fields["found"] = result.stdout.removesuffix("\n")
        self.history.append({"op": op, "key": key, "client": self.number, "start": start,
                             "end": time.monotonic_ns(), "outcome": OUTCOMES[result.returncode],
                             **fields})
        self.answers += result.returncode in (DONE, NO)
        return result.returncode

    def call_until(self, stop):
        """A third of the calls repeat an earlier write, whatever came of it."""
        writes = []
        while not stop.wait(0.01):
            op = self.random.choice(["get", "get", "insert", "put", "delete"])
            key = self.random.choice(CALLERS_KEYS)
            if writes and self.random.random() < 1 / 3:
                self.call(*self.random.choice([writes[-1], self.random.choice(writes)]))
            elif op == "get":
                self.call(op, key)
            else:
                value = None if op == "delete" else f"{self.number}-{len(writes)}"
                writes.append((op, key, value, request_id()))
                self.call(*writes[-1])


def contend_for_seats(caller, stop):
    for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
        op = caller.random.choice(["get", "get", "insert", "insert", "put"])
        key = caller.random.choice(["a-hold", "a-hold2"])
        if op == "get":
            caller.call(op, key)
        else:
            caller.call(op, key, f"{caller.number}-{number}", ttl_ms=caller.random.randint(20, 300))


class Load:
    def __init__(self, fleet, bench_program=BENCH, callers_programs=(ROAMTREE, ROAMTREE)):
        self.fleet = fleet
        self.command = functools.partial(bench, fleet, program=bench_program)
        self.calls = []
        self.callers = [Caller(fleet, self.calls, program) for program in callers_programs]
        self.bench_history = fleet.directory / "bench.jsonl"
        self.bench_history.touch()
        self.stop_file = fleet.directory / "stop"
        self.stop = threading.Event()

    def start(self, cleanup):
        subprocess.run(self.command("load", "--timeout", TIMEOUT_S), check=True)
        self.bench = cleanup.enter_context(subprocess.Popen(
            self.command("run", "--clients", 2, "--rate", RATE, "--seconds", 900, "--warmup", 0,
                         "--timeout", 3, "--sample", 0.25, "--history", self.bench_history,
                         "--stop-file", self.stop_file, "--json"),
            stdout=subprocess.PIPE, text=True))
        cleanup.callback(self.bench.kill)
        pool = cleanup.enter_context(concurrent.futures.ThreadPoolExecutor())
        cleanup.callback(self.stop.set)
        self.futures = [pool.submit(caller.call_until, self.stop) for caller in self.callers]
        self.await_progress()

    def await_progress(self):
        """Until every caller is answered again, and the benchmark has had new writes acknowledged."""
        goals = [caller.answers + 10 for caller in self.callers]
        writes = 0

        def has_progressed():
            nonlocal writes
            assert self.bench.poll() is None
            for future in self.futures:
                assert not future.done(), future.exception()
            writes += sum('"op":"insert"' in line and '"outcome":"done"' in line for line in history)
            return writes >= 20 and all(c.answers >= goal for c, goal in zip(self.callers, goals))

        with self.bench_history.open() as history:
            history.seek(0, os.SEEK_END)
            wait_until(has_progressed)

    def survive_kill(self, victims):
        """Whoever is left must serve without them, and all must be well once they are back."""
        self.fleet.kill(*victims)
        if self.fleet.running():
            self.await_progress()
        for server in victims:
            server.start()
        self.await_progress()
        self.fleet.await_health()

    def finish(self):
        self.stop.set()
        self.stop_file.touch()
        for future in self.futures:
            future.result()
        for key in CALLERS_KEYS:
            assert self.callers[0].call("get", key, timeout_s=TIMEOUT_S, final=True) in (DONE, NO)
        self.report = json.loads(self.bench.communicate(timeout=2 * TIMEOUT_S)[0])
        assert self.report["wrong_answers"] == 0, self.report["examples"]

        # Apart, because the benchmark's history says that keys may start with a value.
        callers_history = save_history(self.calls, self.fleet.directory / "callers.jsonl")
        assert_promises_kept(self.bench_history)
        assert_promises_kept(callers_history)


@contextlib.contextmanager
def under_load(fleet, **programs):
    """At the end the fleet must heal, serve again, pass the checker and verify."""
    load = Load(fleet, **programs)
    with contextlib.ExitStack() as cleanup:
        load.start(cleanup)
        yield load
        fleet.await_health()
        load.await_progress()
        load.finish()
    fleet("verify", "--timeout", TIMEOUT_S)
