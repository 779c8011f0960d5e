"""Servers started one by one with `roamtree serve`, so that each can be given its own faults."""

import json
import os
import re
import shutil
import signal
import struct
import subprocess

from harness import (BUILD, DONE, TIMEOUT_S, ROAMTREE, free_ports, is_paused, roamtree,
                     wait_until)

SHIM = BUILD / "tests" / "libshim.so"
# The fields of Dials in shim.cc.
DIALS = ("wall_error_s", "log_error", "store_error", "log_delay_ms", "disk_hung", "skipped_s",
         "clock_sets", "has_no_time_daemon")


def shimmed(**variables):
    """An environment for a program that runs under the shim."""
    sanitizer = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    return {**os.environ, "LD_PRELOAD": str(SHIM), "ASAN_OPTIONS": sanitizer, **variables}


class Server:
    def __init__(self, fleet, number, port, advertised_port, flags):
        self.fleet = fleet
        self.address = f"127.0.0.1:{advertised_port}"
        self.ports = (advertised_port, port)
        self.source = f"127.0.1.{number + 1}"
        self.disk = fleet.directory / f"server-{number}"
        self.log_file = self.disk.with_suffix(".log")
        self.dials = self.disk.with_suffix(".dials")
        self.dials.write_bytes(bytes(8 * len(DIALS)))
        self.flags = {"--listen": f"127.0.0.1:{port}", "--advertise": self.address,
                      "--machine": f"m{number}", **flags}
        self.program = fleet.program
        self.process = None

    def __repr__(self):
        return self.address

    def start(self, *extra_flags):
        named = {"--join": self.fleet.addresses, **self.flags}
        flags = [str(word) for pair in named.items() for word in pair]
        with self.log_file.open("ab") as log:
            self.log_start = log.tell()
            self.process = subprocess.Popen(
                [self.program, "serve", "--dir", self.disk, *flags, *extra_flags],
                stdout=log, stderr=log,
                env=shimmed(SHIM_SOURCE=self.source, SHIM_DIALS=self.dials))

    def log(self):
        """Since it was last started."""
        return self.log_file.read_bytes()[self.log_start:].decode(errors="replace")

    def kill(self):
        self.fleet.kill(self)

    def stop(self):
        """Cleanly, as systemd would."""
        self.process.terminate()
        assert self.await_exit() == DONE, self.log()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: is_paused(self.process.pid))

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def await_exit(self):
        """For a server that is expected to stop by itself. Returns its exit code."""
        code = self.process.wait(TIMEOUT_S)
        self.process = None
        assert "Sanitizer" not in self.log(), self.log()
        return code

    def set_dials(self, **values):
        """Those not named go back to zero."""
        with self.dials.open("r+b") as file:
            file.write(struct.pack(f"{len(DIALS)}q", *(values.get(dial, 0) for dial in DIALS)))

    def lose_token(self):
        """As a reboot would. The restart token goes with the lock's inode, so this changes that."""
        fresh = self.disk / "new lock"
        fresh.touch()
        fresh.replace(self.disk / "lock")

    def back_up(self):
        """Copies the disk as a crash would leave it, and returns a function that puts it back."""
        copy = self.disk.with_suffix(".copy")
        self.kill()
        shutil.copytree(self.disk, copy)
        self.start()

        def roll_back():
            shutil.rmtree(self.disk)
            copy.rename(self.disk)

        return roll_back


class Fleet:
    """Calling it runs a command against it. A server that ends unbidden fails the test."""

    MOST_SERVERS = 24

    def __init__(self, directory, flags, switchboard=None, program=ROAMTREE):
        self.program = program
        self.directory = directory
        self.flags = flags
        self.switchboard = switchboard
        self.base_port = free_ports(2 * self.MOST_SERVERS)
        self.servers = []
        self.credentials = None

    def __call__(self, *arguments, **options):
        return roamtree(*arguments, cluster=self.addresses, credentials=self.credentials,
                        **{"program": self.program, **options})

    @property
    def addresses(self):
        return ",".join(server.address for server in self.servers)

    def add(self, flags=None):
        """The new server is not started yet."""
        number = len(self.servers)
        port = self.base_port + number
        advertised_port = port + self.MOST_SERVERS if self.switchboard else port
        server = Server(self, number, port, advertised_port, {**self.flags, **(flags or {})})
        if self.switchboard:
            self.switchboard.relay(server.source, advertised_port, port)
        self.servers.append(server)
        return server

    def add_twin(self, server):
        """Another machine with the same address, which is not started, nor given the address yet."""
        number = len(self.servers)
        flags = {**self.flags, "--machine": server.flags["--machine"]}
        self.servers.append(Server(self, number, self.base_port + number, server.ports[0], flags))
        return self.servers[-1]

    def give_address_to(self, server):
        """Breaks every connection, and cuts the server's twins off."""
        twins = [other.source for other in self.servers
                 if other.address == server.address and other is not server]
        everybody = [other.source for other in self.servers]
        self.switchboard.heal()
        self.switchboard.cut(twins, everybody)
        self.switchboard.reroute(server.source, *server.ports)
        self.switchboard.hang_up()

    def found(self, *init_flags):
        for server in self.servers:
            server.start()
        wait_until(lambda: all("Serving" in server.log() for server in self.servers))
        self("init", "--timeout", TIMEOUT_S, *init_flags)
        self.await_health()

    def running(self):
        return [server for server in self.servers if server.process]

    def kill(self, *servers):
        self.assert_none_has_ended(servers)
        for server in servers:
            server.process.kill()
        for server in servers:
            server.await_exit()

    def assert_none_has_ended(self, servers):
        for server in servers:
            assert server.process.poll() is None, server.log()

    def await_status(self, condition):
        """Returns the first status that meets the condition."""
        status = None

        def holds():
            nonlocal status
            self.assert_none_has_ended(self.running())
            status = json.loads(self("status", "--json", expect=None).stdout or "null")
            return status and condition(status)

        try:
            wait_until(holds)
        except AssertionError:
            print(self("status", expect=None).stdout)
            raise
        return status

    def await_health(self):
        def all_are_up(status):
            up = {server["address"] for server in status["servers"] if server["up"]}
            return up == {server.address for server in self.running()}

        return self.await_status(lambda status: status["healthy"] and all_are_up(status))

    def at(self, address):
        return next(server for server in self.servers if server.address == address)

    def busiest(self):
        """The server that has answered most since it started."""
        def work(server):
            return sum(server["counters"].get(kind, 0) for kind in ("lookups", "scans", "writes"))

        return self.at(max(self.await_health()["servers"], key=work)["address"])

    def home_of(self, key):
        """Whoever answers for the key just now."""
        path = self("explain", "get", key, "--policy", "ship", "--timeout", TIMEOUT_S, expect=None)
        return self.at(re.findall(r"127\.0\.0\.1:\d+", path.stdout)[-1])

    def stop(self):
        """Gently, so that a sanitizer gets to report what it has found."""
        for server in self.running():
            server.resume()
            server.process.send_signal(signal.SIGINT)
        for server in self.running():
            server.process.wait(TIMEOUT_S)
        for server in self.running():
            assert server.await_exit() == DONE, server.log()
