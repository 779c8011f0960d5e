"""The runner behind scripts/test, on steps that stand in for the real ones."""

import os
import subprocess
import sys

import pytest
from harness import ROOT, TIMEOUT_S


@pytest.fixture
def run(tmp_path):
    """run("Step(...), ...") returns the exit code and the lines that were printed."""
    (tmp_path / "scripts").symlink_to(ROOT / "scripts")

    def run_steps(steps, keep_going=False):
        program = f"""if True:
            from runner import Runner
            from step import Step
            raise SystemExit(not Runner([{steps}], [], {keep_going}).run())"""
        result = subprocess.run(
            [sys.executable, "-Bc", program], cwd=tmp_path, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S,
            env={**os.environ, "PYTHONPATH": ROOT / "scripts/ci", "TMPDIR": tmp_path})
        return result.returncode, result.stdout.splitlines()

    return run_steps


def test_a_step_waits_for_every_job_that_it_needs(run, tmp_path):
    code, lines = run("""
        Step("last", "", "test -e one; test -e two", ("none",)),
        Step("none", "", dict, ("first",)),
        Step("first", "", lambda: {"a": "touch one", "b": "sleep 1; touch two; touch $TMPDIR/left"})""")
    assert code == 0 and lines[-1].startswith("== Passed")
    assert not list(tmp_path.glob("rt-*"))


def test_a_timed_step_waits_for_builds_that_it_does_not_need(run):
    code, _ = run("""
        Step("timed", "", "test -e built", is_timed=True),
        Step("first", "builds", "sleep 1"), Step("second", "builds", "sleep 1; touch built", ("first",))""")
    assert code == 0


def test_the_first_failure_ends_the_run_and_is_named_last(run):
    code, lines = run("""
        Step("slow", "", "sleep 1000", is_timed=True),
        Step("bad", "", "echo error: why | cat; false | cat; true")""")
    assert code == 1 and "error: why" in lines
    assert lines[-1].endswith("s: bad (exit code 1)")


def test_it_can_go_on_with_what_does_not_need_a_failed_step(run, tmp_path):
    code, lines = run("""
        Step("bad", "", "false"), Step("after", "", "touch after", ("bad",)),
        Step("good", "", "sleep 1"), Step("worse", "", "exit 3", ("good",))""", keep_going=True)
    assert code == 1 and lines[-1].endswith("bad (exit code 1); worse (exit code 3)")
    assert "Not begun: after" in lines and not (tmp_path / "after").exists()


def test_a_hang_is_ended(run):
    code, lines = run('Step("hung", "", "sleep 1000", limit_minutes=0.05)')
    assert code == 1 and lines[-1].endswith("hung (still ran after 3 s)")


def test_what_a_job_leaves_running_ends_with_it(run):
    code, _ = run("""
        Step("parent", "", "exec 9>lock; flock 9; sleep 1000 &"),
        Step("check", "", "flock --timeout 60 lock true", ("parent",))""")
    assert code == 0


def test_nothing_runs_without_room(run, tmp_path):
    code, lines = run('Step("large", "", "touch ran", disk_gb=10**9)')
    assert code == 1 and "GB of free disk" in lines[-1]
    assert not (tmp_path / "ran").exists()
