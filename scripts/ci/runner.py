"""Runs the steps of scripts/test from two queues, each in the order of the plan.

One queue has all that only computes. The other has the tests that use real clocks, which mostly
wait: while one of those runs, the computing keeps off a quarter of the cores, and gives way on the
rest. They begin after the builds, whose gigabytes would hold up their syncs. Otherwise a job starts
whenever its queue has a free core. See journal/ci.md.
"""

import fcntl
import hashlib
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from job import LOGS, Job
from step import Step

GB = 10**9
# Below about this much, servers refuse writes, and tests would fail for reasons that mislead.
LEAST_FREE_BYTES = 2 * GB


class Runner:
    def __init__(self, steps: list[Step], only_jobs: list[str], keep_going: bool):
        """Of a step that has a job in `only_jobs`, the other jobs are left out."""
        self.steps, self.only_jobs, self.keep_going = steps, only_jobs, keep_going
        self.cpus = sorted(os.sched_getaffinity(0))
        self.timed_cores = max(1, len(self.cpus) // 4)
        # The commands that have not started, for each step whose needs are met.
        self.waiting: dict[str, dict[str, str]] = {}
        self.running: list[Job] = []
        self.ended: list[Job] = []
        self.passed: set[str] = set()
        self.failures: list[str] = []
        self.began = time.monotonic()

        # Two runs of one checkout would delete each other's logs and temporary files.
        LOGS.parent.mkdir(exist_ok=True)
        self.lock = LOGS.with_suffix(".lock").open("w")
        try:
            fcntl.flock(self.lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            sys.exit("Another scripts/test is running in this folder.")
        # The same for each run of one checkout, so a run deletes what the last one's failures kept.
        checkout = hashlib.sha256(os.getcwdb()).hexdigest()[:4]
        self.scratch = Path(tempfile.gettempdir(), f"rt-{checkout}")
        self.job_numbers = itertools.count()
        for folder in (LOGS, self.scratch):
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir(parents=True)
        self.first_free_bytes = self.least_free_bytes = self.free_bytes()

    def run(self) -> bool:
        """Returns whether all has passed. What failed is printed last."""
        try:
            if self.has_room(LEAST_FREE_BYTES + GB * sum(step.disk_gb for step in self.steps)):
                self.run_queues()
        except KeyboardInterrupt:
            self.failures.append("interrupted while running " + ", ".join(job.name for job in self.running))
        finally:
            for job in self.running:
                job.cancel()
        self.sum_up()
        return not self.failures

    def run_queues(self) -> None:
        for tick in itertools.count():
            computing_cpus = self.computing_cpus()
            self.collect_ended_jobs()
            if (self.failures and not self.keep_going) or not self.has_room(LEAST_FREE_BYTES):
                return
            self.release_steps()
            if not self.is_building():
                self.start_jobs(is_timed=True)
            # A process that forks just then escapes a move, so it is repeated from time to time.
            if self.computing_cpus() != computing_cpus or tick % 200 == 0:
                for job in self.running:
                    if not job.step.is_timed:
                        job.move_to(self.computing_cpus())
            self.start_jobs(is_timed=False)
            if not self.running:
                return
            time.sleep(0.05)

    def is_building(self) -> bool:
        busy = {job.step.name for job in self.running} | {name for name, rest in self.waiting.items() if rest}
        return any(step.stage == "builds" and step.name in busy for step in self.steps)

    def computing_cpus(self) -> set[int]:
        if any(job.step.is_timed for job in self.running):
            return set(self.cpus[:-self.timed_cores] or self.cpus)
        return set(self.cpus)

    def release_steps(self) -> None:
        for step in self.steps:
            if step.name in self.waiting or not self.passed.issuperset(step.needs):
                continue
            commands = step.commands()
            if only := [name for name in self.only_jobs if name.startswith(f"{step.name}/")]:
                self.failures += [f"there is no job {name}" for name in only if name not in commands]
                commands = {name: commands[name] for name in only if name in commands}
            self.waiting[step.name] = commands
            if not commands:
                self.passed.add(step.name)
                return self.release_steps()

    def start_jobs(self, is_timed: bool) -> None:
        cpus = set(self.cpus) if is_timed else self.computing_cpus()
        cores = len(cpus)
        if is_timed and any(self.waiting.get(step.name) for step in self.steps if not step.is_timed):
            cores = self.timed_cores
        elif is_timed:
            cores = max(self.timed_cores, cores - self.busy_cores(is_timed=False))
        for step in self.steps:
            commands = self.waiting.get(step.name, {})
            while commands and step.is_timed == is_timed:
                wanted = min(step.cores, cores)
                # A wide job that computes may overfill the cores, as it leaves some idle at its end.
                if self.busy_cores(is_timed) + (wanted if is_timed else 1) > cores:
                    return
                name = next(iter(commands))
                scratch = self.scratch / str(next(self.job_numbers))
                self.running.append(Job(step, name, commands.pop(name), wanted, cpus, scratch))

    def busy_cores(self, is_timed: bool) -> int:
        return sum(job.cores for job in self.running if job.step.is_timed == is_timed)

    def collect_ended_jobs(self) -> None:
        for job in [job for job in self.running if job.has_ended()]:
            self.running.remove(job)
            self.ended.append(job)
            with (LOGS / "times").open("a") as times:
                print(self.times_of(job.name, [job]), job.failure, file=times)
            step = job.step
            if job.failure:
                self.failures.append(f"{job.name} ({job.failure})")
                print(f"{job.name} failed; see {job.log}", flush=True)
            elif not self.waiting[step.name] and all(other.step != step for other in self.running):
                jobs = [other for other in self.ended if other.step == step]
                if not any(other.failure for other in jobs):
                    self.passed.add(step.name)
                    print(self.times_of(step.name, jobs), flush=True)
                    if step.is_timed and isinstance(step.work, str):
                        print(job.lines()[-1], flush=True)

    def times_of(self, name: str, jobs: list[Job]) -> str:
        first = min(job.began for job in jobs) - self.began
        last = max(job.began + job.seconds for job in jobs) - self.began
        return (f"{name:24} from {first:4.0f} s to {last:4.0f} s, {sum(job.cpu_seconds for job in jobs):5.0f} CPU s"
                + (f", {len(jobs)} jobs" if len(jobs) > 1 else ""))

    def free_bytes(self) -> int:
        return min(shutil.disk_usage(folder).free for folder in (LOGS, self.scratch))

    def has_room(self, needed_bytes: float) -> bool:
        free = self.free_bytes()
        self.least_free_bytes = min(self.least_free_bytes, free)
        if free < needed_bytes:
            subprocess.run(["du", "-xsh", *Path("build").iterdir(), *self.scratch.iterdir()])
            self.failures.append(f"the tests need {needed_bytes / GB:.0f} GB of free disk, in this folder "
                                 f"and in {self.scratch.parent}, and have {free / GB:.1f}")
        return free >= needed_bytes

    def sum_up(self) -> None:
        for job in self.ended:
            if job.failure:
                print(f"\n== {job.name}, from {job.log}. Its files are in {job.scratch}", *job.excerpt(), sep="\n")
        print(f"\n{len(self.ended)} jobs took {sum(job.cpu_seconds for job in self.ended) / 60:.0f} CPU minutes, "
              f"and up to {(self.first_free_bytes - self.least_free_bytes) / GB:.1f} GB of disk. "
              f"The load is {os.getloadavg()[0]:.0f}. Their logs and times are in {LOGS}.")
        if unmet := [step.name for step in self.steps if step.name not in self.waiting]:
            print("Not begun:", *unmet)
            self.failures = self.failures or ["some steps were not begun"]
        seconds = time.monotonic() - self.began
        if self.failures:
            print(f"== FAILED after {seconds:.0f} s:", "; ".join(self.failures))
        else:
            shutil.rmtree(self.scratch, ignore_errors=True)
            print(f"== Passed in {seconds:.0f} s")
