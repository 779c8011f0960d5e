"""Measures each system in turn, started and loaded afresh each time, with its servers on the same
cores. Flags not listed here go to `roamtree-bench run`; give --find-capacity or --rate."""

import argparse
import contextlib
import json
import os
import random
import re
import shlex
import signal
import sys
import time
from pathlib import Path

from systems import SYSTEMS, data_folder, output_of, share_cores

KINDS = ("lookup", "scan", "write")


def parse_flags():
    parser = argparse.ArgumentParser("scripts/compare-peers", description=__doc__,
                                     allow_abbrev=False)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--rounds", type=int, default=1, help="Each has a new seed")
    parser.add_argument("--results", type=Path, help="A file to which each run adds a line of JSON")
    parser.add_argument("--workload", default="onsale")
    parser.add_argument("--records", default="small")
    parser.add_argument("--keys", type=int, default=20_000_000)
    parser.add_argument("--etcd-keys", type=int, help="Fewer for etcd, which is slow to load")
    # Saves etcd's followers a question to the leader for each read. No gain could be told from the
    # noise (journal/measurements/peers.md), so it is off. Turn it on to repeat the later
    # comparison there.
    parser.add_argument("--etcd-leader-only", action="store_true", help="Send it the reads too")
    parser.add_argument("--clients", type=int, help="By default, one for each of the other cores")
    parser.add_argument("--memory-limit-mib", type=int,
                        help="The kernel holds each server to this, page cache included")
    parser.add_argument("--base-port", type=int, default=18600)
    for name in SYSTEMS:
        parser.add_argument(f"--{name}-flags", type=shlex.split, default=[], help="For its servers")
        parser.add_argument(f"--{name}-rate", nargs="+", default=[None],
                            help="Its own --rate; several are run in turn on one load")
    return parser.parse_known_args()


def confine(pid, mib, cleanup):
    """Puts a server that is still empty in a cgroup of its own, inside this process's."""
    own = re.search(r":memory:(.*)", Path("/proc/self/cgroup").read_text())
    if not own:
        sys.exit("--memory-limit-mib needs version 1 of the memory cgroup.")
    cgroup = Path(f"/sys/fs/cgroup/memory{own[1]}/roamtree-{pid}")
    cgroup.mkdir()
    cleanup.callback(cgroup.rmdir)
    (cgroup / "memory.limit_in_bytes").write_text(str(mib << 20))
    (cgroup / "cgroup.procs").write_text(str(pid))


def memory_of(pid):
    """Fails if the server has been killed for lack of it."""
    own = re.search(r"RssAnon:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    after_name = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    read = re.search(r"read_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text())
    return {"anonymous_mib": int(own[1]) >> 10, "major_faults": int(after_name[9]),
            "disk_read_mib": int(read[1]) >> 20}


@contextlib.contextmanager
def loaded(name, options):
    with (data_folder() as directory,
          contextlib.ExitStack() as cgroups,
          SYSTEMS[name](Path(directory), share_cores()[0], options.base_port,
                        vars(options)[f"{name}_flags"]) as system):
        if options.memory_limit_mib:
            for pid in system.pids:
                confine(pid, options.memory_limit_mib, cgroups)
        bench("load", name, system, options, "--timeout", 60)
        system.settle()
        yield system


def bench(command, name, system, options, *flags):
    """Wrong answers are in what it returns."""
    keys = name == "etcd" and options.etcd_keys or options.keys
    addresses = system.addresses[:1 if name == "etcd" and options.etcd_leader_only else None]
    output = output_of(
        "taskset", "-c", ",".join(map(str, share_cores()[1])), "roamtree-bench", command, "--json",
        "--system", name, "--cluster", ",".join(addresses), "--workload", options.workload,
        "--records", options.records, "--keys", keys, *flags, check=False)
    return json.loads(output) if output else sys.exit(f"The {command} failed on {name}.")


def measure(name, system, options, rate, run_flags):
    cpus = share_cores()[1]
    context = {"began": time.strftime("%F %T"), "load_average_before": os.getloadavg()[0],
               "commit": output_of("git", "-C", Path(__file__).parent, "describe", "--always",
                                   "--exclude=*", "--dirty", check=False).strip(),
               "server_cores": len(system.cpus), "server_flags": system.flags,
               "memory_limit_mib": options.memory_limit_mib,
               "etcd_leader_only": options.etcd_leader_only,
               "disk_mib": int(output_of("du", "-sm", system.directory, check=False).split()[0])}
    run = bench("run", name, system, options, "--clients", options.clients or len(cpus),
                "--cpus", ",".join(map(str, cpus)), "--server-pids", ",".join(map(str, system.pids)),
                *(["--rate", rate] if rate else []), *run_flags)
    del run["raw"]
    if options.memory_limit_mib:
        context["memory_afterwards"] = [memory_of(pid) for pid in system.pids]
    return context | {"load_average_after": os.getloadavg()[0]} | run


def print_table(runs):
    print(f"{'system':10}{'keys':>10}{'capacity/s':>12}{'served/s':>10}"
          f"{'p99 ms: lookup/scan/write':>28}{'ops/CPU-s':>11}{'errors':>8}{'wrong':>7}")
    for run in runs:
        capacity = f"{run['capacity_per_s']:.0f}" if run.get("capacity_per_s") else "-"
        p99 = "/".join(f"{run['p99_ms'][kind]:.1f}" for kind in KINDS)
        print(f"{run['system']:10}{run['keys']:10}{capacity:>12}{run['served_per_s']:10.0f}{p99:>28}"
              f"{run.get('operations_per_server_cpu_s', 0):11.0f}{run['errors']:8}"
              f"{run['wrong_answers']:7}")


def main():
    options, run_flags = parse_flags()
    # So that the servers are stopped, and their data removed.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Stopped."))
    runs = []
    for _ in range(options.rounds):
        seed = random.randrange(10**9)
        for name in options.systems:
            print(f"\n== {name}", file=sys.stderr)
            with loaded(name, options) as system:
                for step, rate in enumerate(vars(options)[f"{name}_rate"]):
                    flags = ["--seed", seed + step, *run_flags]
                    runs.append(measure(name, system, options, rate, flags))
                    if options.results:
                        with options.results.open("a") as results:
                            print(json.dumps(runs[-1]), file=results)
    print_table(runs)
    return any(run["wrong_answers"] for run in runs)


if __name__ == "__main__":
    sys.exit(main())
