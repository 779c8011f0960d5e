"""`load`, `restore`, `dump` and `backup` work on many parts of a range at once."""

import os
import pty
import random
import re
import subprocess
import time
from pathlib import Path

import pytest
from harness import PATIENTLY, ROAMTREE, TIMEOUT_S, UNKNOWN, Cluster, process_state, wait_until

# More than the command sorts in memory.
ROWS = 30_000


def row(number: int, version: int = 0) -> str:
    return f"{number:06}\t{version}{'v' * 1000}\n"


def in_order() -> str:
    return "".join(map(row, range(ROWS)))


def command(cluster: Cluster, *words: object) -> list[str]:
    return [str(word) for word in (ROAMTREE, "--cluster", cluster.addresses, *words, *PATIENTLY)]


def assert_holds(cluster: Cluster, text: str, *flags: str) -> None:
    # pytest would take minutes to show how two such texts differ.
    is_same = cluster("dump", *flags, *PATIENTLY).stdout == text
    assert is_same


def bytes_read(job: subprocess.Popen) -> int:
    return int(Path(f"/proc/{job.pid}/io").read_text().split()[1])


@pytest.mark.parametrize("how", ["file", "standard input", "no room to sort"])
def test_the_later_line_wins_in_a_shuffled_file(new_cluster, tmp_path, monkeypatch, how):
    cluster, file = new_cluster(), tmp_path / "rows"
    numbers = [*range(ROWS), *range(0, ROWS, 3)]
    random.Random(1).shuffle(numbers)
    text = "".join(row(number, version) for version, number in enumerate(numbers))
    # A row that has ended changes nothing, wherever it comes.
    file.write_text(text + "000007\tended\texpires=1\n")
    if how == "no room to sort":
        monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    source, stdin = ("-", file.read_text()) if how == "standard input" else (file, "")
    said = cluster("load", source, *PATIENTLY, stdin=stdin).stdout
    assert said.startswith(f"Loaded {len(numbers)} rows.\nSkipped 1 rows")
    latest = {number: version for version, number in enumerate(numbers)}
    assert_holds(cluster, "".join(row(number, latest[number]) for number in range(ROWS)))


@pytest.mark.parametrize("encoding, newline", [("utf-8", "\n"), ("utf-16", "\r\n")])
def test_a_sorted_file_needs_no_room_and_its_later_lines_win(new_cluster, tmp_path, monkeypatch, encoding, newline):
    cluster, file = new_cluster(), tmp_path / "rows"
    text = "".join(row(number, version) for number in range(100) for version in range(50))
    file.write_text(text, encoding=encoding, newline=newline)
    monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    assert cluster("load", file, *PATIENTLY).stdout == "Loaded 5000 rows.\n"
    assert_holds(cluster, "".join(row(number, 49) for number in range(100)))


def test_rows_come_back_whole_and_in_order_from_many_groups(new_cluster, tmp_path):
    cluster, file = new_cluster(), tmp_path / "rows"
    file.write_text(in_order())
    cluster("load", file, *PATIENTLY)
    assert_holds(cluster, in_order())
    for policy in "fetch", "ship":
        assert_holds(cluster, "".join(map(row, range(1234, 23456))),
                     "--from", "001234", "--to", "023456", "--policy", policy)
    for flags in [], ["--plain-scan"]:
        cluster("backup", tmp_path / "backup", *flags, *PATIENTLY)
        spare = new_cluster()
        assert spare("restore", tmp_path / "backup", *PATIENTLY).stdout == f"Restored {ROWS} rows.\n"
        assert_holds(spare, in_order())
        spare.down()


def test_a_dump_outlasts_the_loss_of_a_server(new_cluster, tmp_path):
    cluster, file = new_cluster(), tmp_path / "rows"
    file.write_text(in_order())
    cluster("load", file, *PATIENTLY)
    with subprocess.Popen(command(cluster, "dump"), stdout=subprocess.PIPE, text=True) as dump:
        first = dump.stdout.read(1_000_000)
        cluster.kill(0)
        is_same = first + dump.stdout.read() == in_order()
    assert dump.returncode == 0 and is_same


@pytest.mark.parametrize("room", ["room", "no room"])
@pytest.mark.parametrize("verb", ["load", "restore"])
def test_a_change_in_the_middle_leaves_just_the_first_rows_stored(new_cluster, tmp_path, monkeypatch, verb, room):
    cluster, file = new_cluster(), tmp_path / "rows"
    file.write_text(in_order())
    if verb == "restore":
        cluster("load", file, *PATIENTLY)
        cluster("backup", file, *PATIENTLY)
        cluster.down()
        cluster = new_cluster()
    if room == "no room":
        monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    # With no answers, a load reads a third of the file again at most, and a restore none.
    flags, read_again = (["--only-absent"], 0) if verb == "restore" else ([], 500_000)
    size = file.stat().st_size
    cluster.pause(0, 1, 2)
    with subprocess.Popen(command(cluster, verb, file, *flags), stderr=subprocess.PIPE, text=True) as job:
        wait_until(lambda: bytes_read(job) > size + read_again and process_state(job.pid) == "S")
        with file.open("r+b") as changed:
            changed.seek(size * 2 // 3)
            changed.write(b"w" * 20)
        cluster.resume(0, 1, 2)
        said = job.communicate(timeout=TIMEOUT_S)[1]
    assert job.returncode == UNKNOWN and "changed" in said, said
    named = int(re.search(r"Only the first (\d+) ", said)[1])
    assert 0 < named < ROWS
    assert_holds(cluster, "".join(map(row, range(named))))


def test_a_dump_to_a_file_shows_its_progress_on_a_terminal(new_cluster, tmp_path):
    cluster, file = new_cluster(), tmp_path / "rows"
    file.write_text(in_order())
    cluster("load", file, *PATIENTLY)
    ours, theirs = pty.openpty()
    os.set_blocking(ours, False)
    with (open(ours, "rb", buffering=0) as screen, open(theirs, "wb") as terminal,
          subprocess.Popen(command(cluster, "dump"), stdout=subprocess.PIPE, stderr=terminal) as dump):
        # A quick command shows nothing, so this one is held up once it has begun.
        dump.stdout.read(1)
        time.sleep(0.3)
        dump.stdout.read()
        wait_until(lambda: b"Dumped" in (screen.read(1000) or b""))
    assert dump.returncode == 0
