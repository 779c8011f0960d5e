"""Restores that are interrupted and repeated, held against an exact copy of what their range must hold.

They go to a spare cluster, since no backup could be made of the first while one is unfinished.
"""

import subprocess

import roamtree
from cluster import *
from standby import run

SPARE = "127.0.0.1:7600,127.0.0.1:7601,127.0.0.1:7602"
RESTORE = ["restore", "spare.backup", "--cluster", SPARE, "--timeout", "30"]
ROWS = 60_000


def start_spare() -> list[int]:
    result = run("up", "--dir", "disks/spare", "--base-port", "7600", "--json", "--timeout", "60")
    return [server["pid"] for server in json.loads(result.stdout)["servers"]]


def pause_half_way(client: roamtree.Client, *flags: str) -> subprocess.Popen:
    """Empties the cluster, and lets a restore run in short turns until it has stored some rows."""
    for _ in range(10):
        client.delete_range("r", "s")
        process = subprocess.Popen(
            [NEW, *RESTORE, *flags],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        while process.poll() is None and not client.count("r", "s"):
            process.send_signal(signal.SIGCONT)
            sleep(0.003)
            process.send_signal(signal.SIGSTOP)
        sleep(1)  # What it had sent arrives.
        if 0 < client.count("r", "s") < ROWS:
            return process
        process.send_signal(signal.SIGCONT)
        process.wait()
    raise AssertionError("no restore could be paused half way")


def sell(client: roamtree.Client, rows: dict[bytes, bytes], share_deleted: float = 0.5) -> None:
    """Deletes and overwrites some of the rows that are there, and the same in `rows`."""
    present = [row.key for row in client.scan("r", "s")]
    for key in rng.sample(present, min(40, len(present))):
        if rng.random() < share_deleted:
            client.delete(key)
            rows.pop(key, None)
        else:
            client.put(key, b"sold")
            rows[key] = b"sold"


def rows_of(client: roamtree.Client) -> dict[bytes, bytes]:
    return {row.key: row.value for row in client.scan("r", "s")}


def compare(
    client: roamtree.Client, rows: dict[bytes, bytes], promises: str, what: str, is_right: bool
) -> None:
    wrong = sorted({key for key, _ in rows_of(client).items() ^ rows.items()})
    expect(promises, is_right and not wrong, f"{what}, and {len(wrong)} rows are wrong {wrong[:3]}")


def expect_refusal(client: roamtree.Client, label: str) -> None:
    rows, code = rows_of(client), run(*RESTORE).returncode
    compare(client, rows, "K3", f"a restore with no flag exited {code} {label}", code == BAD)


def interrupt_and_repeat(
    client: roamtree.Client, saved: dict[bytes, bytes], way: str, *flags: str
) -> None:
    first, rows = pause_half_way(client, *flags), dict(saved)
    label = f"{' '.join(['restore', *flags])} was {way}"
    if way != "paused":
        first.kill()
    if way == "killed with its cluster":
        for process in start_spare():
            os.kill(process, signal.SIGKILL)
        sleep(0.5)
        start_spare()
    # With no flag, a repeat accepts only the backup's own rows in its range.
    sell(client, rows, share_deleted=0.5 if flags else 1)
    if flags:
        expect_refusal(client, "after sales")
    if "--replace" in flags:
        rows = dict(saved)
    repeat = run(*RESTORE, *flags)
    what = f"{label}; its repeat exited {repeat.returncode} ({repeat.stderr.strip()[-150:]})"
    compare(client, rows, "K12 K18" if flags else "K12 G63", what, repeat.returncode == DONE)
    sell(client, rows)
    if way == "paused":
        first.send_signal(signal.SIGCONT)
        wait(lambda: first.poll() is not None, 40)
        what = f"{label}; it woke and exited {first.poll()}"
        compare(client, rows, "K12", what, first.poll() == BAD)
    first.kill()
    first.wait()
    expect_refusal(client, "after a finished one")


def restores_interrupted(*_: Server) -> None:
    start_spare()
    saved = {b"r%06d" % n: b"%06d" % n * 60 for n in range(ROWS)}
    with roamtree.Client(SPARE, timeout=30) as client:
        client.load(saved.items())
        assert run("backup", *RESTORE[1:]).returncode == DONE
        for way in "killed", "paused", "killed with its cluster":
            for flags in [], ["--only-absent"], ["--replace"]:
                interrupt_and_repeat(client, saved, way, *flags)
    run("down", "--dir", "disks/spare")
    sh("rm -r disks/spare spare.backup")
