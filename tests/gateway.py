"""A running `roamtree gateway`, and a client that shows exactly what it says."""

import socket
import subprocess
from pathlib import Path

import redis
from harness import DONE, TIMEOUT_S, ROAMTREE, free_ports, wait_until


class Error(str):
    """An error reply."""

    @property
    def code(self):
        return self.split()[0]


def encode(*words):
    words = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


class Wire:
    """One connection, which never retries or reconnects. Calling it runs a command."""

    def __init__(self, port, source="127.0.0.1", tls=None):
        self.socket = socket.create_connection(("127.0.0.1", port), TIMEOUT_S, (source, 0))
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname="127.0.0.1")
        self.replies = self.socket.makefile("rb")

    def __call__(self, *words):
        self.send(words)
        return self.read()

    def send(self, *commands):
        self.socket.sendall(b"".join(encode(*words) for words in commands))

    def pipeline(self, *commands):
        self.send(*commands)
        return [self.read() for _ in commands]

    def insist(self, command, times):
        """The replies to a pipeline of one command. A stall of a second gets the waiting writes to a
        busy key refused, and those are sent again."""
        replies = []
        while len(replies) < times:
            replies += [reply for reply in self.pipeline(*[command] * (times - len(replies)))
                        if not (isinstance(reply, Error) and reply.code == "REFUSED")]
        return replies

    def read(self):
        line = self.replies.readline()
        if not line:
            raise ConnectionAbortedError
        mark, rest = line[:1], line[1:-2].decode()
        if mark == b"_" or rest == "-1" and mark in b"$*":
            return None
        if mark == b"$":
            return self.replies.read(int(rest) + 2)[:-2].decode("latin-1")
        if mark == b"*":
            return [self.read() for _ in range(int(rest))]
        if mark == b"%":
            return {self.read(): self.read() for _ in range(int(rest))}
        return {b"+": str, b"-": Error, b":": int}[mark](rest)

    def is_at_end(self):
        """Waits for the next byte, or for the gateway to close the connection."""
        try:
            return self.replies.read(1) == b""
        except ConnectionResetError:
            return True

    def close(self):
        self.replies.close()
        self.socket.close()


class Gateway:
    def __init__(self, cluster, directory, flags, host="127.0.0.1"):
        self.port = free_ports(1)
        self.command = [ROAMTREE, "gateway", "--cluster", cluster.addresses, "--listen",
                        f"{host}:{self.port}", *map(str, flags)]
        self.log = directory / f"gateway-{self.port}.log"
        self.start()

    def start(self):
        with self.log.open("wb") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)
        wait_until(lambda: "Serving" in self.log.read_text() or self.process.poll() is not None)
        assert self.process.poll() is None, self.log.read_text()

    def kill(self):
        assert self.process.poll() is None, self.log.read_text()
        self.process.kill()
        self.process.wait()

    def close(self):
        self.process.terminate()
        assert self.process.wait(TIMEOUT_S) == DONE, self.log.read_text()

    def wire(self, **options):
        return Wire(self.port, **options)

    def redis(self, **options):
        return redis.Redis("127.0.0.1", self.port, socket_timeout=TIMEOUT_S, **options)

    def tool(self, program, *arguments, stdin=""):
        """Runs one of Redis's own programs against it."""
        return subprocess.run([program, "-p", str(self.port), *map(str, arguments)], input=stdin,
                              capture_output=True, text=True, timeout=TIMEOUT_S)

    def peak_memory_mib(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.partition("VmHWM:")[2].split()[0]) / 1024
