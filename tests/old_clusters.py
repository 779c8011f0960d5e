"""Stopped clusters that earlier releases wrote, which are stored in old_data/. This also makes them:

    python3 tests/old_clusters.py OLD/bin/roamtree COMMIT

Each archive holds three data directories, a backup, and `facts.json`, which says what clients were
told. The data has holds, retry records and keys that have moved between groups. It ends in writes
that no checkpoint has, and that the last server lacks. Add an archive for each new feature level.
"""

import contextlib
import json
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from fleet import Fleet
from harness import DONE, NO, PATIENTLY, ROAMTREE, lines, request_id, wait_until

FOLDER = Path(__file__).parent / "old_data"
# The last commit of each feature level from 0 to 7, and of level 9.
COMMITS = ["72a7bf6", "efa073e", "2d7bd97", "63f39dd", "44c0591", "2ac5234", "2c94c12", "9b24df9",
           "0addb55"]
# A data directory names its server's address, so the ports are fixed, below those of other tests.
FIRST_PORT = 19400
PORTS_OF_EACH = 8
HOLD_S = 3600
ROWS = 3000
# Small nodes make groups of little data seem uneven, so that keys move.
NODE_BYTES = 512
# Longer than a group's changes wait for a checkpoint.
CHECKPOINT_WAIT_S = 35


@contextlib.contextmanager
def fleet_at_ports_of(commit: str, directory: Path, program: Path = ROAMTREE) -> Iterator[Fleet]:
    """Three servers, not yet started. Waits until no other test uses their ports."""
    with socket.socket(socket.AF_UNIX) as claim:
        def is_claimed() -> bool:
            with contextlib.suppress(OSError):
                claim.bind(f"\0roamtree-test-ports-of-{commit}")
            return bool(claim.getsockname())

        while not is_claimed():
            time.sleep(0.1)
        fleet = Fleet(directory, {}, program=program)
        fleet.base_port = FIRST_PORT + PORTS_OF_EACH * COMMITS.index(commit)
        for _ in range(3):
            fleet.add()
        try:
            yield fleet
        finally:
            fleet.stop()


def unpack(commit: str, directory: Path) -> dict:
    """Returns the facts."""
    subprocess.run(["tar", "-xf", FOLDER / f"{commit}.tar.xz", "--no-same-owner", "-C", directory],
                   check=True)
    return json.loads((directory / "facts.json").read_text())


def write_some_of_each(fleet: Fleet, label: str) -> list[tuple[list[str], int]]:
    """Returns writes with their exit codes. Each would bring its key back if it ran again."""
    answered = []
    for row in range(0, ROWS, ROWS // 4):
        key = f"{row:05}/{label}"
        fleet("insert", f"{key} hold", "alice", "--ttl", HOLD_S, *PATIENTLY)
        fleet("put", f"{row:05}", label, *PATIENTLY)
        for value, outcome in ("won", DONE), ("lost", NO):
            write = ["insert", key, value, "--request-id", request_id()]
            fleet(*write, *PATIENTLY, expect=outcome)
            answered.append((write, outcome))
        fleet("delete", key, *PATIENTLY)
    return answered


def make(program: Path, commit: str, directory: Path) -> None:
    with fleet_at_ports_of(commit, directory, program) as fleet:
        for server in fleet.servers:
            server.flags["--node-bytes"] = NODE_BYTES
        fleet.found()
        answered = write_some_of_each(fleet, "before the moves")
        fleet("load", "-", *PATIENTLY, stdin=lines((b"%05d" % row, b"v" * 60) for row in range(ROWS)))
        fleet.await_status(lambda status: sum(group["keys"] > 100 for group in status["groups"]) > 2)
        answered += write_some_of_each(fleet, "after the moves")
        time.sleep(CHECKPOINT_WAIT_S)
        fleet.kill(fleet.servers[-1])
        wait_until(lambda: fleet("put", "last", "", expect=None).returncode == DONE)
        answered += write_some_of_each(fleet, "in the log")
        fleet("backup", directory / "backup", *PATIENTLY)
        dump = fleet("dump", *PATIENTLY).stdout
        fleet.kill(*fleet.running())
    facts = {"stopped_at": time.time(), "answered": answered, "dump": dump}
    (directory / "facts.json").write_text(json.dumps(facts))
    subprocess.run(["tar", "--sparse", "--owner=0", "--group=0", "-I", "xz -9e", "-cf",
                    FOLDER / f"{commit}.tar.xz", "-C", directory, "facts.json", "backup",
                    *(server.disk.name for server in fleet.servers)], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(Path(sys.argv[1]), sys.argv[2], Path(scratch))
