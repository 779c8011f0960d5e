"""Runs `backup --follow` and `restore --follow`, which print a line for each instant."""

import contextlib
import datetime
import re
import subprocess
import tempfile
import time
from pathlib import Path

from harness import PATIENTLY, ROAMTREE, wait_until


def instants_in(text):
    """As seconds since 1970."""
    return [datetime.datetime.fromisoformat(each).timestamp() for each in re.findall(r"\d{4}-\S+Z", text)]


class Following:
    def __init__(self, process, output):
        self.process, self.output = process, output

    def instants(self):
        return instants_in(self.output.read_text())

    def catch_up(self):
        """Returns the time of an instant that is after this call."""
        now = time.time() + 0.2
        wait_until(lambda: self.process.poll() is not None or max(self.instants(), default=0) > now)
        assert self.process.poll() is None, self.output.read_text()
        return self.instants()[-1]


@contextlib.contextmanager
def following(verb, folder, cluster, *flags, program=ROAMTREE, patience=PATIENTLY):
    """At the end it is killed, with no time to tidy up."""
    words = map(str, [program, verb, folder, "--follow", "--cluster", cluster.addresses, *patience, *flags])
    with tempfile.NamedTemporaryFile() as output, subprocess.Popen(words, stdout=output, stderr=output) as process:
        try:
            yield Following(process, Path(output.name))
        finally:
            process.kill()
