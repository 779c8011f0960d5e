"""The command gives no wrong answer and spoils no file, whatever happens around it."""

import contextlib
import os
import shutil
import signal
import stat
import subprocess
import time

import pytest
from harness import (BAD_INPUT, BENCH, CHECK, DONE, NO, PATIENTLY, ROAMTREE, TIMEOUT_S, UNKNOWN,
                     assert_one_sentence, lines, pause_when, process_state, roamtree, wait_until)

HOUR_S = 3600


def command(cluster, *words):
    return [ROAMTREE, "--cluster", cluster.addresses, *map(str, (*words, *PATIENTLY))]


def test_only_its_owner_may_read_a_backup(cluster, tmp_path):
    file = tmp_path / "backup"
    subprocess.run(command(cluster, "backup", file), umask=0o022, check=True)
    assert stat.S_IMODE(file.stat().st_mode) == 0o600


def test_a_backup_does_not_share_its_draft_with_one_of_the_same_process_id(cluster, tmp_path):
    """In containers, every job is process 1. The shell plays one that has begun its draft."""
    subprocess.run(["sh", "-c", 'echo theirs >"$0.partial-$$"; exec "$@"', tmp_path / "backup",
                    *command(cluster, "backup", tmp_path / "backup")], check=True)
    assert [draft.read_text() for draft in tmp_path.glob("backup.*")] == ["theirs\n"]


def test_a_first_backup_follows_its_link(cluster, tmp_path):
    (tmp_path / "link").symlink_to("target")
    cluster("backup", tmp_path / "link", *PATIENTLY)
    assert (tmp_path / "target").is_file()


def test_a_backup_is_refused_while_an_earlier_one_may_still_replace_its_file(new_cluster, tmp_path):
    cluster, file = new_cluster(), tmp_path / "backup"
    cluster.pause(0, 1, 2)
    with subprocess.Popen(command(cluster, "backup", file)) as first:
        def has_socket():
            with contextlib.suppress(FileNotFoundError):
                return any(os.readlink(each).startswith("socket") for each in os.scandir(f"/proc/{first.pid}/fd")
                           if int(each.name) > 2)

        try:
            pause_when(first, has_socket)
            cluster.resume(0, 1, 2)
            assert_one_sentence(cluster("backup", file, *PATIENTLY, expect=BAD_INPUT), "Another backup")
        finally:
            first.kill()
    cluster("backup", file, *PATIENTLY)


@pytest.mark.parametrize("verb, change", [("load", "cut"), ("load", "overwritten"), ("restore", "cut")])
def test_a_file_that_changes_after_its_check_is_not_believed(new_cluster, tmp_path, verb, change):
    cluster, file = new_cluster(), tmp_path / "rows"
    rows = lines((b"%04d" % n, b"v" * 10_000) for n in range(1200))
    file.write_text(rows)
    if verb == "restore":
        cluster("load", file, *PATIENTLY)
        cluster("backup", file, *PATIENTLY)
        cluster = new_cluster()
    # A restore waits before it reads the file again, and with this flag it then only stores.
    flags, read_again = (["--only-absent"], 0) if verb == "restore" else ([], 3_000_000)
    size = file.stat().st_size

    # With no answers, the command checks the file, sends its first few MB, and waits.
    cluster.pause(0, 1, 2)
    with subprocess.Popen(command(cluster, verb, file, *flags), stderr=subprocess.PIPE, text=True) as job:
        def bytes_read():
            with open(f"/proc/{job.pid}/io") as counts:
                return int(counts.readline().split()[1])

        wait_until(lambda: bytes_read() > size + read_again and process_state(job.pid) == "S")
        with file.open("r+b") as changed:
            changed.seek(size - 1_000_000)
            changed.truncate() if change == "cut" else changed.write(b"w")
        cluster.resume(0, 1, 2)
        said = job.communicate(timeout=TIMEOUT_S)[1]
    assert job.returncode == UNKNOWN and "changed" in said, said
    assert rows.startswith(cluster("dump", *PATIENTLY).stdout)


def test_a_file_that_is_cut_short_ahead_of_its_check_is_not_believed(cluster, key, tmp_path):
    file = tmp_path / "rows"
    file.write_text(f"{key}\t{'v' * 200}\n" * 200_000)
    cut_at = file.stat().st_size - 100

    def is_caught_in_its_check(job):
        """Leaves it stopped if so."""
        while job.poll() is None:
            job.send_signal(signal.SIGSTOP)
            wait_until(lambda: job.poll() is not None or process_state(job.pid) == "T")
            if job.returncode is not None:
                break
            with open(f"/proc/{job.pid}/io") as counts:
                bytes_read = int(counts.readline().split()[1])
            if bytes_read > 3_000_000:
                return bytes_read < cut_at - 1_000_000
            job.send_signal(signal.SIGCONT)
            time.sleep(0.001)
        return False

    with subprocess.Popen(command(cluster, "load", file), stderr=subprocess.PIPE, text=True) as job:
        if not is_caught_in_its_check(job):
            job.kill()
            pytest.skip("the check ended before it could be paused")
        os.truncate(file, cut_at)
        job.send_signal(signal.SIGCONT)
        said = job.communicate(timeout=TIMEOUT_S)[1]
    assert job.returncode == BAD_INPUT and "changed" in said, said
    cluster("get", key, expect=NO)


def test_an_empty_flag_does_not_swallow_the_next(cluster, key):
    cluster("put", key + "a", "")
    cluster("put", key + "b", "--", "--from=")
    assert cluster("scan", "--from=", "--reverse", f"--to={key}c", "--limit=2").stdout == (
        f"{key}b\t--from=\n{key}a\t\n")
    cluster("put", key + "a", "held", "--if-value=", f"--ttl={HOUR_S}")
    assert cluster("ttl", key + "a").stdout != "never\n"
    cluster("delete", key + "b", "--if-value", "--from=")


def test_a_hold_that_is_dumped_and_loaded_is_still_a_hold(new_cluster, key, tmp_path):
    # Other tests' rows could make the hold move, and that may change its expiry time.
    cluster = new_cluster()
    cluster("put", key + "held", "v", "--ttl", HOUR_S)
    cluster("put", key + "sold", "expires=1")
    dump = lambda: cluster("dump", "--from", key, "--to", key + "~").stdout
    dumped = dump()
    (tmp_path / "rows").write_text(dumped)
    for source in ("-", tmp_path / "rows"):
        cluster("put", key + "held", "another")
        cluster("load", source, stdin=dumped)
        assert cluster("ttl", key + "held").stdout != "never\n"
        assert cluster("ttl", key + "sold").stdout == "never\n"
        assert dump() == dumped
    for when in ("", "soon", "-5", "0", "1\t2", "9" * 20):
        assert_one_sentence(cluster("load", "-", stdin=f"{key}\tv\texpires={when}\n", expect=BAD_INPUT),
                            "expiry time")


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-"])
def test_the_exit_code_does_not_depend_on_standard_error(cluster, key, tmp_path, redirection):
    run = lambda *words: subprocess.run(["sh", "-c", f'exec "$@" {redirection}', "-",
                                         *command(cluster, *words)], cwd=tmp_path).returncode
    assert run("get", key + "absent") == NO
    assert run("backup", tmp_path / "backup") == DONE


@pytest.mark.parametrize("program", [[CHECK, "/no/such/file"], [BENCH, "report", "/no/such/file"]],
                         ids=["check", "bench"])
def test_nor_does_that_of_the_other_programs(program):
    with open("/dev/full", "w") as full:
        assert subprocess.run(program, stderr=full).returncode == BAD_INPUT


def test_a_copy_of_a_directory_does_not_own_the_originals_servers(new_cluster, tmp_path):
    cluster = new_cluster()
    shutil.copy(cluster.directory / "roster.json", tmp_path)
    roamtree("up", "--dir", tmp_path, expect=BAD_INPUT)
    assert roamtree("down", "--dir", tmp_path).stdout == "Stopped 0 servers.\n"
    assert None not in map(process_state, cluster.pids())

    os.symlink(cluster.directory, tmp_path / "link")
    assert roamtree("down", "--dir", tmp_path / "link").stdout == "Stopped 3 servers.\n"
