"""Servers that are started by hand, each with a wall clock of its own (tests/shim.cc)."""
import glob, os, re, signal, struct, subprocess, urllib.request
import rig


class Machine:
    preload = ""  # A library that comes before the shim.

    def __init__(self, folder, port, join, flags):
        self.dir, self.port, self.address, self.join, self.flags = f"{folder}/{port}", port, f"127.0.0.1:{port}", join, flags
        self.dials = self.dir + ".dials"
        open(self.dials, "wb").write(bytes(256))

    def turn(self, index, value):
        with open(self.dials, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("q", value), 8 * index)

    def set_clock(self, seconds):
        """The kernel calls a wrong clock unsynchronised."""
        self.turn(0, seconds)

    def start(self):
        self.process = subprocess.Popen(
            ["roamtree", "serve", "--dir", self.dir, "--listen", self.address, "--join", self.join, "--machine", str(self.port),
             "--http", f"127.0.0.1:{self.port + 1000}", *self.flags], stdout=open(self.dir + ".log", "a"), stderr=subprocess.STDOUT,
            env=os.environ | {"LD_PRELOAD": f"{self.preload} {os.environ['ROAMTREE_PREFIX']}/shim.so", "SHIM_DIALS": self.dials})

    def kill(self, number=signal.SIGKILL):
        self.process.send_signal(number)
        self.process.wait()

    def forget_boot(self):
        """A reboot loses the restart token and the clock note (docs/formats/data-directory.md)."""
        lock = os.stat(self.dir + "/lock")
        for path in glob.glob(f"/dev/shm/roamtree-{os.getuid()}/{lock.st_dev}-{lock.st_ino}.*token"):
            os.remove(path)

    def is_ready(self):
        try:
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return direct.open(f"http://127.0.0.1:{self.port + 1000}/readyz", timeout=2).status == 200
        except OSError:
            return False


class Machines(rig.Cluster):
    def __init__(self, folder, count, *flags, port=7400, clock_s=0, replicas=3):
        self.addresses = ",".join(f"127.0.0.1:{port + n}" for n in range(count))
        self.program, self.env = "roamtree", os.environ | {"ROAMTREE_CLUSTER": self.addresses}
        self.machines = [Machine(folder, port + n, self.addresses, flags) for n in range(count)]
        for machine in self.machines:
            machine.set_clock(clock_s)
            machine.start()
        self.ok("init", "--timeout", 60, "--replicas", replicas)
        self.wait_until_healthy()

    def group_of(self, key):
        return int(re.findall(r"^branch, \w+ +(\d+)", self("explain", "get", key).stdout, re.M)[-1])
