"""Many restores of single events leave the other events alone."""

import random
import subprocess

from harness import (DONE, PATIENTLY, REFUSED, ROAMTREE, TIMEOUT_S, UNKNOWN, assert_one_sentence, lines, request_id)


def event(name):
    return "--from", f"{name}/", "--to", f"{name}0", *PATIENTLY


def sale(name):
    return "insert", f"{name}/seat", "ann", "--request-id", request_id(), *PATIENTLY


def test_replacements_bar_no_retry_between_their_ranges(new_cluster, tmp_path):
    cluster, file = new_cluster(), tmp_path / "backup"
    cluster("backup", file, *PATIENTLY)
    sales = [sale(f"event{n:02}") for n in range(80)]
    for each in sales:
        cluster(*each)
    for n in random.Random(1).sample(range(0, 80, 2), 40):
        cluster("restore", file, "--replace", *event(f"event{n:02}"))
    assert [cluster(*each, expect=None).returncode for each in sales] == [UNKNOWN, DONE] * 40


def test_restores_of_other_events_do_not_refuse_a_slow_one(new_cluster, tmp_path):
    cluster, file = new_cluster(), tmp_path / "backup"
    cluster("load", "-", *PATIENTLY, stdin=lines((b"hall%03d" % n, b"v" * 4000) for n in range(100)))
    cluster("backup", file, *PATIENTLY)
    words = map(str, [ROAMTREE, "restore", "-", "--cluster", cluster.addresses, *event("m")])
    with subprocess.Popen(words, stdin=subprocess.PIPE) as slow:
        # This is more than a pipe holds, so it waits until the restore has begun.
        slow.stdin.write(file.read_bytes()[:-1])
        for n in range(80):
            cluster("restore", file, *event(f"{'az'[n % 2]}{n:02}"))
        slow.communicate(file.read_bytes()[-1:], TIMEOUT_S)
    assert slow.returncode == DONE


def test_a_restore_beyond_the_limit_is_refused_and_changes_nothing(new_cluster, tmp_path):
    cluster, file = new_cluster(), tmp_path / "backup"
    cluster("backup", file, *PATIENTLY)
    # With such bounds, each counts as 21 of the 1,000.
    *names, last = (f"{n:01000}" for n in random.Random(1).sample(range(48), 48))
    sold = sale(last)
    cluster(*sold)
    for name in names:
        cluster("restore", file, "--replace", *event(name))
    assert_one_sentence(cluster("restore", file, "--replace", *event(last), expect=REFUSED), "1000 restores")
    cluster(*sold)
    assert cluster("get", f"{last}/seat", *PATIENTLY).stdout == "ann\n"
    cluster("backup", file, *PATIENTLY)
