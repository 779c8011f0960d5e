"""The commit that a build reports, and the example for Kubernetes as far as plain processes go."""

import contextlib
import json
import re
import shutil
import subprocess

import yaml
from harness import DONE, ROAMTREE, ROOT, TIMEOUT_S, free_ports, roamtree, wait_until
from web import get, showing


def run(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout.strip()


def test_the_commit_comes_from_git_or_from_an_archive_and_is_written_only_when_it_changes(tmp_path):
    sources, stamp = tmp_path / "sources", tmp_path / "stamp.h"
    (sources / "src/version").mkdir(parents=True)
    shutil.copy(ROOT / ".gitattributes", sources)
    (sources / "src/version/archived_commit.txt").write_text("$Format:%H$\n")

    def git(*arguments):
        return run("git", "-c", "user.name=a", "-c", "user.email=a@a", *arguments, cwd=sources)

    def commit_of(folder, given=""):
        run("cmake", f"-DSOURCES={folder}", f"-DCOMMIT={given}", f"-DSTAMP={stamp}", "-P",
            ROOT / "src/version/stamp.cmake")
        return re.search('COMMIT "(.*)"', stamp.read_text())[1]

    for command in (("init", "-q"), ("add", "."), ("commit", "-m", "First")):
        git(*command)
    head = git("rev-parse", "HEAD")[:12]
    assert commit_of(sources) == head
    written_at = stamp.stat().st_mtime_ns
    assert commit_of(sources) == head and stamp.stat().st_mtime_ns == written_at

    git("archive", "-o", tmp_path / "sources.tar", "HEAD")
    shutil.unpack_archive(tmp_path / "sources.tar", tmp_path / "unpacked")
    assert commit_of(tmp_path / "unpacked") == head

    shutil.copytree(sources / "src", sources / "copy/src")
    assert commit_of(sources / "copy") == "unknown"
    assert commit_of(sources / "copy", "abc123") == "abc123"
    (sources / ".gitattributes").write_text("")
    assert commit_of(sources) == head + "-dirty"


class Pod:
    """One pod of the StatefulSet, with an address on loopback in place of its name and network."""

    def __init__(self, container, number, port, folder):
        self.container, self.number, self.port, self.folder = container, number, port, folder
        fields = {"metadata.name": f"roamtree-{number}", "metadata.namespace": "shop"}
        self.variables = {}
        for variable in container["env"]:
            self.variables[variable["name"]] = (self.expand(variable["value"]) if "value" in variable
                                                else fields[variable["valueFrom"]["fieldRef"]["fieldPath"]])

    def expand(self, text):
        return re.sub(r"\$\((\w+)\)", lambda name: self.variables[name[1]], text)

    def localize(self, text):
        text = re.sub(r"roamtree-(\d)\.roamtree\.shop\.svc", r"127.0.2.1\1", text)
        for there, here in {"0.0.0.0": f"127.0.2.1{self.number}", ":7400": f":{self.port}", ":7480": f":{self.port + 1}",
                            "/var/lib/roamtree": f"{self.folder}/volume-{self.number}",
                            "/etc/roamtree": f"{self.folder}/certs"}.items():
            text = text.replace(there, here)
        return text

    def start(self):
        self.environment = {name: self.localize(value) for name, value in self.variables.items()}
        arguments = [self.localize(self.expand(argument)) for argument in self.container["args"]]
        self.process = subprocess.Popen([ROAMTREE, *arguments], env=self.environment)

    def execute(self, *arguments):
        return run(ROAMTREE, *arguments, "--timeout", str(TIMEOUT_S), env=self.environment)

    def passes(self, probe):
        assert self.process.poll() is None
        http = self.container[probe]["httpGet"]
        port = next(port["containerPort"] for port in self.container["ports"] if port["name"] == http["port"])
        with contextlib.suppress(OSError):
            return get(self.localize(f"{http['scheme'].lower()}://0.0.0.0:{port}{http['path']}"), showing(None))[0] == 200


def test_the_stateful_sets_pods_found_a_cluster_and_restart_one_by_one(tmp_path):
    manifests = yaml.safe_load_all((ROOT / "examples/kubernetes/roamtree.yaml").read_text())
    spec = next(manifest["spec"] for manifest in manifests if manifest["kind"] == "StatefulSet")
    port = free_ports(2)
    pods = [Pod(spec["template"]["spec"]["containers"][0], number, port, tmp_path) for number in range(spec["replicas"])]
    roamtree("certs", "--dir", tmp_path / "certs")
    with contextlib.ExitStack() as running:
        for pod in pods:
            pod.start()
            running.callback(lambda pod=pod: (pod.process.kill(), pod.process.wait()))
        wait_until(lambda: all(pod.passes("livenessProbe") for pod in pods))
        assert not any(pod.passes("readinessProbe") for pod in pods)

        pods[0].execute("init")
        pods[0].execute("put", "seat", "alice")
        for pod in reversed(pods):
            wait_until(lambda: all(pod.passes("readinessProbe") for pod in pods))
            pod.process.terminate()
            assert pod.process.wait(TIMEOUT_S) == DONE
            assert pod.execute("get", "seat") == "alice"
            pod.start()
        wait_until(lambda: all(pod.passes("readinessProbe") for pod in pods))
        assert len({server["machine"] for server in json.loads(pods[0].execute("status", "--json"))["servers"]}) == 3
