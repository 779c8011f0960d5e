"""The fault that loses the whole cluster, while a follower feeds a standby from it."""

import re
import subprocess
import threading
from pathlib import Path

import faults
from cluster import *

STANDBY = ["--cluster", "127.0.0.1:7500,127.0.0.1:7501,127.0.0.1:7502", "--timeout", "30"]
FOLDER = "disks/instants"


def run(*words: str) -> subprocess.CompletedProcess:
    return subprocess.run([NEW, *words], capture_output=True, text=True, check=False)


def start_standby() -> list[int]:
    """Starts those of its servers that are down, and returns the process IDs of all."""
    result = run("up", "--dir", "disks/standby", "--base-port", "7500", "--json", "--timeout", "60")
    return [server["pid"] for server in json.loads(result.stdout)["servers"]]


class Follower:
    """Keeps each instant that `backup --follow` prints, with when it did."""

    def __init__(self) -> None:
        self.began = now()
        self.printed: list[tuple[str, int]] = []
        self.start()

    def start(self) -> None:
        self.process = sites[1].spawn(None, NEW, "backup", FOLDER, "--follow", role="read-only")
        self.reader = threading.Thread(target=self.read)
        self.reader.start()

    def read(self) -> None:
        for text in map(bytes.decode, self.process.stdout):
            append("follower.out", f"{now()} {text}")
            if found := re.search(r"Stored the instant (\S+)\.", text):
                self.printed.append((found[1], now()))

    def kill(self) -> None:
        if self.process.poll() is not None:
            expect("K13", False, f"the follower ended with {self.process.returncode}")
        self.process.kill()
        self.process.wait()
        self.reader.join()

    def prints(self, more: int) -> bool:
        wanted = len(self.printed) + more
        return wait(lambda: len(self.printed) >= wanted, 60)


class Feeder:
    def __init__(self) -> None:
        self.start()

    def start(self) -> None:
        with Path("feeder.out").open("a") as output:
            command = [NEW, "restore", FOLDER, "--follow", *STANDBY]
            self.process = subprocess.Popen(command, stdout=output, stderr=output)

    def kill(self) -> None:
        if self.process.poll() is not None:
            expect("K14", False, f"the feeder ended with {self.process.returncode}")
        self.process.kill()
        self.process.wait()


def restore(promise: str, sent: int, answered: int, *words: str) -> str:
    """Records what the standby then holds, as an instant between those two times."""
    result, dump = run("restore", *words, *STANDBY), run("dump", *STANDBY)
    what = f"restore {' '.join(words)}: {' '.join((result.stdout + result.stderr).split())[-200:]}"
    if expect(promise, result.returncode == dump.returncode == 0, what):
        # A restored hold ends at its `expires_at`, which may be a second off (G83).
        append(f"standby.{promise}.log", instant(dump.stdout, sent, answered, now() + 1_000_000))
    return result.stdout


def harass(follower: Follower, feeder: Feeder, storm: threading.Thread) -> None:
    while storm.is_alive():
        hold(0.5, 4)
        if rng.random() < 0.2:
            os.kill(rng.choice(start_standby()), signal.SIGKILL)
            hold(0.5, 1)
            start_standby()
            continue
        victim = rng.choice([follower, feeder])
        victim.kill()
        note("@storm", "kill_" + type(victim).__name__.lower())
        hold(0, 1)
        victim.start()


def put_to_sleep(follower: Follower, feeder: Feeder) -> subprocess.Popen:
    """Pauses the feeder while it awaits an answer of the standby, and starts another."""
    last = follower.printed[-1][0]
    wait(lambda: max(re.findall(r"20\S+Z", Path("feeder.out").read_text()), default="") >= last, 20)
    sleeper, standby = feeder.process, start_standby()
    for process in standby:
        os.kill(process, signal.SIGSTOP)
    follower.prints(1)
    sleep(0.7)
    sleeper.send_signal(signal.SIGSTOP)
    for process in standby:
        os.kill(process, signal.SIGCONT)
    sleep(1)
    feeder.start()
    return sleeper


def wake(sleeper: subprocess.Popen) -> None:
    def permanent_rows() -> set[str]:
        return {row for row in run("dump", *STANDBY).stdout.splitlines() if row.count("\t") == 1}

    before = permanent_rows()
    sleeper.send_signal(signal.SIGCONT)
    wait(lambda: sleeper.poll() is not None, 20)
    changed, code = before ^ permanent_rows(), sleeper.poll()
    what = f"a feeder woke after the takeover, changed {len(changed)} rows, and ended with {code}"
    expect("K15", before and not changed and code == BAD, what)
    sleeper.kill()


@faults.tests("O5 G7")
def standby_takes_over(a: Server, *_: Server) -> None:
    """After a storm, the cluster loses its power. Earlier instants, and a file, are then restored too."""
    start_standby()
    follower, file_times = Follower(), []
    expect("K13", follower.prints(1), "the follower printed its first instant")
    feeder = Feeder()

    def back_up() -> bool:
        sent, result = now(), rt("backup", "storm.backup", timeout=10)
        file_times[:] = sent, now()
        return result.returncode == 0

    storm = threading.Thread(target=faults.storm, kwargs={"victim": a, "seconds": 25})
    backup = threading.Timer(rng.uniform(2, 20), wait, [back_up, 90])
    storm.start()
    backup.start()
    harass(follower, feeder, storm)
    backup.join()
    faults.kill_all(*servers[:3])
    wait(is_healthy, 60)
    sleeper = put_to_sleep(follower, feeder)
    safe = now()
    expect("K13", follower.prints(2), "the follower printed two instants after the outage")
    hold(0, 0.3)  # The feeder is then likely to be in the middle of one.
    feeder.kill()
    power_off(*servers)
    follower.kill()
    restore("K14", safe, now(), FOLDER)
    heal()
    start(*servers)
    wake(sleeper)
    for at, printed in rng.sample(follower.printed, min(4, len(follower.printed))):
        said = restore("K13", follower.began, printed, FOLDER, "--at", at, "--replace")
        expect("K13", at in said, f"--at {at} took that instant")
    restore("G70", *file_times, "storm.backup", "--replace")
    run("down", "--dir", "disks/standby")
    sh(f"rm -r disks/standby {FOLDER}")
