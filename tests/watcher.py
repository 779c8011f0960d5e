"""Runs `roamtree watch`, and reads what it prints."""

import contextlib
import os
import subprocess
import threading

from harness import PATIENTLY, ROAMTREE, TIMEOUT_S


class Watcher:
    """A running `roamtree watch`."""

    def __init__(self, process):
        self.process = process
        self.token = None

    def batch(self):
        """The lines before the next token, each split at its tabs."""
        found = []
        for line in self.process.stdout:
            kind, *words = line.rstrip("\n").split("\t")
            if kind == "resume":
                (self.token,) = words
                return found
            found.append((kind, *words))
        raise AssertionError(f"The watch ended: {self.process.stderr.read()}")

    def until(self, *last):
        found = []
        while last not in (batch := self.batch()):
            found += batch
        return found + batch


@contextlib.contextmanager
def watching(cluster, *flags, credentials=None):
    environment = {**os.environ, "ROAMTREE_CLUSTER": cluster.addresses,
                   "ROAMTREE_CREDENTIALS": str(credentials or cluster.credentials or "")}
    with subprocess.Popen([ROAMTREE, "watch", *map(str, (*flags, *PATIENTLY))], env=environment, text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        watchdog = threading.Timer(TIMEOUT_S, process.kill)
        watchdog.start()
        try:
            yield Watcher(process)
        finally:
            watchdog.cancel()
            process.kill()


def within(key):
    return "--from", key, "--to", key + "~"
