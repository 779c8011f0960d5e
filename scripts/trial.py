"""One build's loaded cluster, on which scripts/measure runs the benchmark."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from systems import Roamtree, data_folder, output_of, share_cores

# Each flag with its values.
Flags = dict[str, list]

UP_FLAGS = {"--replicas",
            "--rtt-ms", "--pace-ms", "--lend-above", "--node-bytes", "--memory-mib", "--cache-mib",
            "--tls"}
INDEX_FLAGS = {"--workload", "--keys", "--records", "--shape"}
BASE_PORT = 18400
REFUSED = 3
# A large load fills the disks' queues.
LOAD_TIMEOUT_S = 60


class NoResult(Exception):
    """A program failed, and has said why. An older build may lack a workload or a flag."""

    def __init__(self, exit_code: int) -> None:
        self.exit_code = exit_code if exit_code > 0 else REFUSED


def words_of(flags: Flags, names: set[str] | None = None) -> list[str]:
    return [str(word) for name, values in flags.items() if names is None or name in names
            for word in (name, *values)]


def result_of(run: subprocess.Popen) -> dict:
    """A run with a wrong answer has a result too."""
    output = run.communicate()[0]
    if not output:
        raise NoResult(run.returncode)
    return json.loads(output)


class Trial:
    def __init__(self, cluster: Roamtree, client_cpus: list[int], flags: Flags) -> None:
        self.cluster = cluster
        self.cpus = ",".join(map(str, client_cpus))
        self.flags = {name: values for name, values in flags.items() if name not in UP_FLAGS}
        self.load_s = 0.0
        self.children: list[subprocess.Popen] = []

    def start(self, command: str, flags: Flags) -> subprocess.Popen:
        self.children.append(subprocess.Popen(
            ["taskset", "-c", self.cpus, "roamtree-bench", command, "--json",
             *words_of(self.flags, INDEX_FLAGS), *words_of(flags)], stdout=subprocess.PIPE))
        return self.children[-1]

    def kill_children(self) -> None:
        for child in self.children:
            child.kill()

    def start_run(self, changes: Flags | None = None) -> subprocess.Popen:
        flags = {"--cpus": [self.cpus]} | self.flags | (changes or {})
        return self.start("run", {name: flags[name] for name in flags if name not in INDEX_FLAGS})

    def run(self, changes: Flags | None = None) -> dict:
        result = result_of(self.start_run(changes))
        # A seed that is replayed repeats its writes, and fewer of them change anything.
        self.flags["--seed"] = [int(self.flags["--seed"][0]) + 1_000_003]
        return result

    def status(self) -> dict:
        return json.loads(output_of("roamtree", "status", "--json", check=False))

    def disk_mib(self) -> float:
        """Of all servers."""
        kib = output_of("du", "-sk", self.cluster.directory / "cluster", check=False).split()[0]
        return int(kib) / 1024

    def cluster_figures(self) -> dict[str, float]:
        keys = [server.get("keys", 0) for server in self.status()["servers"]]
        return {"fullest_over_mean": max(keys) * len(keys) / max(sum(keys), 1),
                "disk_mib": self.disk_mib(), "load_s": self.load_s}

    def report(self, result: dict) -> str:
        path = self.cluster.directory / "run.json"
        path.write_text(json.dumps(result))
        return subprocess.run(["roamtree-bench", "report", path], capture_output=True,
                              text=True, check=False).stdout


@contextlib.contextmanager
def loaded_trial(programs: Path, flags: Flags, server_cores: int | None) -> Iterator[Trial]:
    """Meanwhile the environment leads to these programs and this cluster."""
    flags = dict(flags)
    [servers] = flags.pop("--servers", [None])
    [base_port] = flags.pop("--base-port", [BASE_PORT])
    server_cpus, client_cpus = share_cores(server_cores)
    with contextlib.ExitStack() as cleanup:
        path = os.environ["PATH"]
        cleanup.callback(lambda: os.environ.update(PATH=path))
        os.environ["PATH"] = f"{programs.resolve()}{os.pathsep}{os.environ['PATH']}"
        os.environ.pop("ROAMTREE_CREDENTIALS", None)
        folder = Path(cleanup.enter_context(data_folder()))
        try:
            cluster = cleanup.enter_context(
                Roamtree(folder, server_cpus, base_port, words_of(flags, UP_FLAGS), servers))
        except subprocess.CalledProcessError as failure:
            raise NoResult(failure.returncode) from None
        os.environ["ROAMTREE_CLUSTER"] = ",".join(cluster.addresses)
        trial = Trial(cluster, client_cpus, flags)
        cleanup.callback(trial.kill_children)
        trial.load_s = result_of(trial.start("load", {"--timeout": [LOAD_TIMEOUT_S]}))["seconds"]
        cluster.settle()
        yield trial
