"""What the reproductions share. Each runs in a network of its own, so any port is free. See ../test_open_bugs.py."""
import contextlib, json, os, signal, subprocess, sys, tempfile, time, traceback, uuid

CONTROL = "--control" in sys.argv
LAST_RELEASE = f"{os.environ['ROAMTREE_SOURCE']}/build/last/bin/roamtree"


class SetUp(Exception):
    """The case could not be tried."""


def wait_for(condition, seconds, what):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise SetUp(f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return result


def request_id(age_s=0):
    noise = int.from_bytes(os.urandom(10), "big") & ~(0xF << 76) & ~(3 << 62)
    return str(uuid.UUID(int=int((time.time() - age_s) * 1000) << 80 | 7 << 76 | 2 << 62 | noise))


def compile_cxx(source, program):
    prefix = os.environ["ROAMTREE_PREFIX"]
    subprocess.run(["g++", "-std=c++20", "-O1", "-pthread", "-x", "c++", "-", "-o", program, f"-I{prefix}/include",
                    f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lroamtree"], input=source, text=True, check=True)
    return program


class Cluster:
    """Servers started by `roamtree up`. Calling it runs a command against them."""

    def __init__(self, folder, *flags, port=7400, program="roamtree"):
        self.folder, self.port, self.program, self.env = folder, port, program, dict(os.environ)
        self.up(*flags)

    def __call__(self, *words, stdin="", seconds=180):
        return subprocess.run([self.program, *map(str, words)], env=self.env, input=stdin, capture_output=True, text=True, timeout=seconds)

    def ok(self, *words, **options):
        done = self(*words, **options)
        if done.returncode != 0:
            raise SetUp(f"{words[:3]} exited {done.returncode}: {done.stderr.strip()[-300:]}")
        return done.stdout

    def up(self, *flags):
        """Starts the servers that are down."""
        said = json.loads(self.ok("up", "--dir", self.folder, "--base-port", self.port, "--json", *flags))
        self.addresses, self.servers = said["cluster"], said["servers"]
        self.env["ROAMTREE_CLUSTER"] = self.addresses
        if said.get("credentials"):
            self.env["ROAMTREE_CREDENTIALS"] = said["credentials"]

    def status(self):
        return json.loads(self("status", "--json").stdout or "{}")

    def wait_until_healthy(self, seconds=90):
        wait_for(lambda: self.status().get("healthy"), seconds, "a healthy cluster")

    def signal(self, number, *indexes):
        for index in indexes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.servers[index]["pid"], number)

    def kill(self, *indexes):
        self.signal(signal.SIGKILL, *indexes)
        time.sleep(0.3)


def main(find_fault):
    """find_fault(folder) returns a sentence if the promise broke, and None if it held."""
    try:
        fault = find_fault(tempfile.mkdtemp())
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED", flush=True)
        os._exit(2)
    print(f"FAULT: {fault}" if fault else "No fault.", flush=True)
    os._exit(1 if fault else 0)
