"""Runs one command of scripts/test, so that it leaves no process and no temporary file behind."""

import contextlib
import functools
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from step import Step

LOGS = Path("build/test-logs")
# The lines of a log that are likely to say what went wrong.
SIGNS_OF_FAILURE = re.compile(
    r"FAILED|^ERROR|^E  |MISSED|UNPROVEN|Never reached|error:|Sanitizer|: Failure|\*\*\*|Timeout \("
    r"|invariant does not hold|No space left")
# Linux may share the cores among sessions first, and heed `nice` only within each (see sched(7)).
# All the processes of a timed job would then together weigh as much as one server that
# `roamtree up` has detached. This gives them the weight of 28.
TIMED_SESSION_NICE = -15


@functools.cache
def isolation() -> list[str]:
    """As root, a job gets process IDs, mounts and a /dev/shm of its own, which all end with it."""
    command = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc",
               "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?', "-"]
    return command if subprocess.run([*command, "true"], capture_output=True).returncode == 0 else []


def threads_under(process: int) -> list[Path]:
    """The folders in /proc of its threads, and of those of all its descendants."""
    threads = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{process}/task").iterdir():
            threads.append(thread)
            for child in (thread / "children").read_text().split():
                threads += threads_under(int(child))
    return threads


class Job:
    def __init__(self, step: Step, name: str, command: str, cores: int, cpus: set[int], scratch: Path):
        self.step, self.name, self.cores, self.scratch = step, name, cores, scratch
        self.limit_s = 60 * step.limit_minutes * step.cores / cores
        self.log = LOGS / f"{name}.log"
        self.began = time.monotonic()
        self.seconds = self.cpu_seconds = 0.0
        self.failure = ""

        self.log.parent.mkdir(parents=True, exist_ok=True)
        scratch.mkdir()
        scratch.chmod(0o1777)
        environment = {**os.environ, "CORES": str(cores), "TMPDIR": str(scratch), "TEST_TMPDIR": f"{scratch}/"}
        # A file, since an orphan could hold a pipe open.
        with self.log.open("w") as log:
            print("$", command, file=log, flush=True)
            self._process = subprocess.Popen(
                ["setpriv", "--pdeathsig=KILL", "nice", "-n", "0" if step.is_timed else "10",
                 "taskset", "-c", ",".join(map(str, cpus)), *isolation(),
                 "bash", "-c", f"source scripts/ci/commands.sh\n{command}"],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment,
                start_new_session=step.is_timed, process_group=None if step.is_timed else 0)
        if step.is_timed:
            # Without root, or without that scheduling, the job keeps the usual share.
            with contextlib.suppress(OSError):
                Path(f"/proc/{self._process.pid}/autogroup").write_text(str(TIMED_SESSION_NICE))

    def has_ended(self) -> bool:
        """Ends it if it has passed its limit."""
        if time.monotonic() - self.began > self.limit_s and not self.failure:
            self.failure = f"still ran after {self.limit_s:.0f} s"
            self._log_processes()
            self._kill()
        return self._reap(os.WNOHANG)

    def cancel(self) -> None:
        self._kill()
        self._reap(0)
        shutil.rmtree(self.scratch, ignore_errors=True)

    def move_to(self, cpus: set[int]) -> None:
        for thread in threads_under(self._process.pid):
            with contextlib.suppress(OSError):
                os.sched_setaffinity(int(thread.name), cpus)

    def lines(self) -> list[str]:
        with self.log.open(errors="replace") as log:
            return [line.rstrip()[:300] for line in log]

    def excerpt(self) -> list[str]:
        """The first signs name the test, and the last lines before an abort tell why."""
        lines = self.lines()
        signs = [number for number, line in enumerate(lines) if SIGNS_OF_FAILURE.search(line)][:15]
        shown = {0, *(number + offset for number in signs for offset in range(-1, 4)),
                 *range(len(lines) - 30, len(lines))}
        return [line for number, line in enumerate(lines) if number in shown]

    def _log_processes(self) -> None:
        processes = {thread.parts[2] for thread in threads_under(self._process.pid)}
        with self.log.open("a") as log:
            subprocess.run(["ps", "-o", "stat,etime,time,wchan:16,args", "--forest", *processes], stdout=log)

    def _kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._process.pid, signal.SIGKILL)

    def _reap(self, flags: int) -> bool:
        # Until it is reaped, no other process can get the ID of its group.
        if not os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOWAIT | flags):
            return False
        self._kill()
        _, status, usage = os.wait4(self._process.pid, 0)
        self._process.returncode = code = os.waitstatus_to_exitcode(status)
        self.seconds = time.monotonic() - self.began
        self.cpu_seconds = usage.ru_utime + usage.ru_stime
        if code != 0 and not self.failure:
            self.failure = f"exit code {code}"
        if not self.failure:
            shutil.rmtree(self.scratch, ignore_errors=True)
        return True
