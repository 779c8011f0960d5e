"""Sells four seats and records an order, again and again, in roamtree and in PostgreSQL. Each has
its servers on the same cores, syncs every sale on two of them, and is tried with several numbers
of buyers. Why each setting is as it is: journal/measurements/postgresql.md."""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

from systems import MEMORY_BYTES, Roamtree, System, data_folder, output_of, share_cores, wait_until
from testbed import find_programs

POSTGRESQL_PROGRAMS = Path("/usr/lib/postgresql/15/bin")
SEATS_IN_PURCHASE = 4
WARMUP_S = 2
# More than PostgreSQL sells in a second, so that its list of free seats lasts.
MOST_SALES_PER_S = 100_000
SETTINGS = f"""
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 1000
shared_buffers = {MEMORY_BYTES // 16 >> 20}MB
wal_buffers = 64MB
max_wal_size = 20GB
checkpoint_timeout = 1h
jit = off
"""


class Figures(NamedTuple):
    per_s: float
    p99_ms: float


def on_cores(cores: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def check_books(seats: int, orders: int) -> None:
    if seats != SEATS_IN_PURCHASE * orders:
        sys.exit(f"The books do not balance: {seats} seats are sold in {orders} orders.")


class RoamtreeShop(Roamtree):
    def stock(self, flags: argparse.Namespace) -> None:
        self.sold = 0

    def sell(self, flags: argparse.Namespace, buyers: int, cores: list[int]) -> Figures:
        """The p99 is that of the slowest process."""
        cores = cores[:buyers]
        processes = [subprocess.Popen(on_cores(
            [core], "roamtree-bench", "buy", "--cluster", ",".join(self.addresses), "--json",
            "--seats", flags.seats, "--events", flags.events, "--seconds", flags.seconds,
            "--warmup", WARMUP_S, "--buyers", (buyers + place) // len(cores)),
            stdout=subprocess.PIPE) for place, core in enumerate(cores)]
        outputs = [process.communicate()[0] for process in processes]
        if not all(outputs):
            sys.exit("A purchase failed in roamtree.")
        parts = [json.loads(output) for output in outputs]
        self.sold += sum(part["sold"] for part in parts)
        return Figures(sum(part["per_s"] for part in parts), max(part["p99_ms"] for part in parts))

    def audit(self) -> None:
        seats, orders = (int(output_of("roamtree", "count", "--from", f"{name}/", "--to",
                                       f"{name}0", "--cluster", self.addresses[0]))
                         for name in ("seat", "order"))
        check_books(seats, orders)
        check_books(seats, self.sold)


class PostgresqlShop(System):
    """A primary and a synchronous standby, which share the cores."""

    def start(self) -> None:
        if os.geteuid() == 0:
            shutil.chown(self.directory, "postgres")
        self.login = ["-h", "127.0.0.1", "-p", self.base_port, "-U", "postgres"]
        self._administer("initdb", "primary", "-U", "postgres", "-A", "trust", "--no-locale")
        with (self.directory / "primary" / "postgresql.conf").open("a") as settings:
            settings.write(SETTINGS)
        self._administer("pg_ctl", "primary", "start", "-l", "primary.log", "-o",
                         f"-p {self.base_port} -c synchronous_standby_names=walreceiver")
        self._administer("pg_basebackup", "standby", *self.login, "-R", "--checkpoint=fast")
        self._administer("pg_ctl", "standby", "start", "-l", "standby.log", "-o",
                         f"-p {self.base_port + 1}")
        wait_until(lambda: self._psql("-c", "SELECT sync_state FROM pg_stat_replication") == "sync")

    def stop(self) -> None:
        for running in self.directory.glob("*/postmaster.pid"):
            self._administer("pg_ctl", running.parent.name, "stop", "-m", "immediate")

    def stock(self, flags: argparse.Namespace) -> None:
        seconds = (WARMUP_S + flags.seconds) * len(flags.postgresql_buyers)
        runs = MOST_SALES_PER_S * seconds if flags.seats == "best" else 0
        self._psql("-v", f"events={flags.events}", "-v", f"runs={runs}",
                   "-f", Path(__file__).with_name("postgresql.sql"))

    def sell(self, flags: argparse.Namespace, buyers: int, cores: list[int]) -> Figures:
        script = self.directory / "purchase.sql"
        script.write_text(f"\\set event random(0, {flags.events - 1})\n"
                          f"\\set order random(1, {1 << 62})\n"
                          f"SELECT buy_{flags.seats}(:event, :order);\n")
        output_of(*on_cores(
            cores, POSTGRESQL_PROGRAMS / "pgbench", *self.login, "--no-vacuum", "-M", "prepared",
            "-f", script, "-c", buyers, "-j", len(cores), "-T", WARMUP_S + flags.seconds,
            "--log", "--log-prefix", self.directory / "sales", "postgres"))
        sales = []
        for log in self.directory.glob("sales.*"):
            for line in log.read_text().splitlines():
                _, _, took_us, _, ended_s, ended_us = map(int, line.split())
                sales.append((ended_s + ended_us / 1e6, took_us / 1e3))
            log.unlink()
        began, ended = min(sales)[0] + WARMUP_S, max(sales)[0]
        times_ms = sorted(took_ms for at, took_ms in sales if at >= began)
        return Figures(len(times_ms) / (ended - began), times_ms[len(times_ms) * 99 // 100])

    def audit(self) -> None:
        check_books(*(int(self._psql("-c", f"SELECT count(*) FROM {table}"))
                      for table in ("seats", "orders")))

    def _administer(self, program: str, folder: str, *arguments: object) -> None:
        """PostgreSQL refuses to run as root."""
        subprocess.run(on_cores(self.cpus, POSTGRESQL_PROGRAMS / program, "-D", folder, *arguments),
                       user="postgres" if os.geteuid() == 0 else None, cwd=self.directory,
                       stdout=subprocess.DEVNULL, check=True)

    def _psql(self, *arguments: object) -> str:
        return output_of(POSTGRESQL_PROGRAMS / "psql", *self.login, "-XqAt", "-v",
                         "ON_ERROR_STOP=1", *arguments).strip()


SHOPS: dict[str, type[RoamtreeShop] | type[PostgresqlShop]] = {
    "roamtree": RoamtreeShop, "postgresql": PostgresqlShop}


def parse_flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scripts/compare-postgresql", description=__doc__)
    add = parser.add_argument
    add("--systems", nargs="+", choices=SHOPS, default=list(SHOPS))
    add("--seats", choices=("best", "chosen"), default="best",
        help="the first four that are free in an event, or four at random")
    add("--events", type=int, default=1, help="how many are on sale at once")
    add("--seconds", type=int, default=10, help="for each number of buyers")
    add("--roamtree-buyers", type=int, nargs="+", default=[128, 256, 512, 1024, 2048])
    add("--postgresql-buyers", type=int, nargs="+", default=[8, 16, 32, 64, 128, 256, 512])
    add("--server-cores", type=int, help="the buyers get the rest (default: 12, or half)")
    add("--base-port", type=int, default=18700)
    add("--programs", type=Path, help="a folder of programs to use, in place of building them")
    return parser.parse_args()


def main() -> None:
    flags = parse_flags()
    find_programs(flags)
    # So that the servers are stopped, and their data removed.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    server_cores, buyer_cores = share_cores(flags.server_cores)
    print(f"{'system':12}{'buyers':>8}{'purchases/s':>13}{'p99 ms':>9}")
    for name in flags.systems:
        with data_folder() as folder, SHOPS[name](Path(folder), server_cores, flags.base_port) as shop:
            shop.stock(flags)
            for buyers in vars(flags)[f"{name}_buyers"]:
                per_s, p99_ms = shop.sell(flags, buyers, buyer_cores)
                print(f"{name:12}{buyers:8}{per_s:13.0f}{p99_ms:9.1f}", flush=True)
            shop.audit()


if __name__ == "__main__":
    main()
