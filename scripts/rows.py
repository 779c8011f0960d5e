"""The standard measurements of scripts/measure. Each is a row of a table of results."""

import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from statistics import mean

from figures import Figures
from ladder import highest_borne
from trial import REFUSED, Flags, NoResult, Trial, result_of

# What the benchmark printed, and the row's own figures.
Measured = tuple[dict, Figures]

PAUSE_S = 0.1
HOLDS = 1_000_000
# In which to store those holds.
HOLD_LEAD_S = 30
OVERLOAD_FACTOR = 3
# The calm before an overload, the overload, and what follows it.
CALM_S, OVERLOAD_S, AFTER_S = 5, 30, 15
TICKS_PER_S = 10
# The length of each trial in the search for a shape's fair rate.
FAIR_RATE_S = 5
# As in a p99.
SLOW_SHARE = 0.01


def run_once(trial: Trial) -> Measured:
    return trial.run(), {}


@dataclass(frozen=True)
class Row:
    about: str
    flags: str
    # The figure that the row is for.
    headline: str
    measure: Callable[[Trial], Measured] = run_once
    # By default, as share_cores chooses.
    server_cores: int | None = None

    def flags_of_round(self, number: int, given: Flags) -> Flags:
        own = {f"--{name}": values for name, *values in map(str.split, self.flags.split("--")[1:])}
        flags = own | given
        # Each round of this row takes the next shape.
        if "--shape" in own:
            flags["--shape"] = [int(flags["--shape"][0]) + number]
        return flags


def known_or_found_capacity(trial: Trial) -> float:
    """A --rate is taken for the capacity. Otherwise it is found by short trials."""
    if "--rate" in trial.flags:
        return float(trial.flags["--rate"][0])
    search = trial.run({"--find-capacity": [], "--seconds": [10]})
    if not search["capacity_per_s"]:
        raise NoResult(1 if search["wrong_answers"] else REFUSED)
    return search["capacity_per_s"]


def beside(first: dict, second: dict, figures: Figures) -> Measured:
    """Reports the second run. A wrong answer in either counts."""
    return second, figures | {"wrong": first["wrong_answers"] + second["wrong_answers"]}


def over_route(trial: Trial) -> Measured:
    route, adaptive = (trial.run({"--policy": [policy]}) for policy in ("route", "adaptive"))
    figures = {"route_capacity": route["capacity_per_s"]}
    if route["capacity_per_s"]:
        figures["over_route"] = adaptive["capacity_per_s"] / route["capacity_per_s"]
    return beside(route, adaptive, figures)


def pause_servers_during(run: subprocess.Popen, pids: list[int]) -> dict:
    while True:
        pid = random.choice(pids)
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(PAUSE_S)
        finally:
            os.kill(pid, signal.SIGCONT)
        try:
            run.communicate(timeout=1 - PAUSE_S)
            return result_of(run)
        except subprocess.TimeoutExpired:
            continue


def stalls(trial: Trial) -> Measured:
    def reads_p99(result: dict) -> float:
        return max(result["p99_ms"]["lookup"], result["p99_ms"]["scan"])

    rate = {"--rate": [known_or_found_capacity(trial) / 2]}
    calm = trial.run(rate)
    paused = pause_servers_during(trial.start_run(rate), trial.cluster.pids)
    return beside(calm, paused, {"calm_reads_p99_ms": reads_p99(calm),
                                 "over_calm": reads_p99(paused) / reads_p99(calm)})


def disk_growth(trial: Trial) -> Measured:
    """Holds and retry records last ten minutes, so only a longer run can level off."""
    run = trial.start_run()
    sizes = []
    while True:
        try:
            run.communicate(timeout=1)
            break
        except subprocess.TimeoutExpired:
            sizes.append(trial.disk_mib())
    fifth = max(len(sizes) // 5, 1)
    return result_of(run), {"disk_growth_in_last_fifth": sizes[-1] / sizes[-fifth] - 1}


def expiry(trial: Trial) -> Measured:
    def has_holds() -> bool:
        """Every leader reports the earliest expiry that it still holds, so this reads no row."""
        return any(group["next_expiry_ms"] or not group["leader"]
                   for group in trial.status()["groups"])

    until = int(time.time()) + HOLD_LEAD_S
    holding = trial.start("hold", {"--holds": [HOLDS], "--spread": [1], "--until": [until]})
    if holding.wait() != 0:
        raise NoResult(holding.returncode)
    sale = trial.start_run({"--start-at": [until - float(trial.flags["--warmup"][0])]})
    time.sleep(max(0, until + 1 - time.time()))
    while has_holds():
        time.sleep(0.1)
    gone_after_s = time.time() - until
    return result_of(sale), {"gone_after_s": gone_after_s}


def watched(trial: Trial) -> Measured:
    """Runs without watchers and then with them, both times before a second event opens."""
    def server_cpu_us(result: dict) -> float:
        return result["per_operation"]["servers"]["cpu_us"]

    calm = trial.run()
    sale = trial.start_run()
    time.sleep(float(trial.flags["--warmup"][0]))
    figures = result_of(trial.start("watch", {name: trial.flags[name] for name in ("--seed", "--seconds")}))
    result = result_of(sale)
    return beside(calm, result, figures | {"calm_write_p99_ms": calm["p99_ms"]["write"],
                                           "cpu_over_calm": server_cpu_us(result) / server_cpu_us(calm)})


def overload(trial: Trial) -> Measured:
    capacity = known_or_found_capacity(trial)
    result = trial.run({"--rate": [capacity / 2], "--seconds": [CALM_S + OVERLOAD_S + AFTER_S],
                        "--surge": [OVERLOAD_FACTOR * capacity, CALM_S, OVERLOAD_S]})
    ticks = result["raw"]["tally"]["ticks"][CALM_S * TICKS_PER_S:]
    during, after = ticks[:OVERLOAD_S * TICKS_PER_S], ticks[OVERLOAD_S * TICKS_PER_S:]
    bad = [number + 1 for number, tick in enumerate(after)
           if tick["errors"] or tick["slow"] > SLOW_SHARE * tick["offered"]]
    return result, {
        "capacity": capacity,
        "served_over_capacity": mean(tick["served"] for tick in during) * TICKS_PER_S / capacity,
        "slowest_refusal_ms": max(tick.get("max_error_us", 0) for tick in during) / 1000,
        "normal_after_s": max(bad, default=0) / TICKS_PER_S}


# The highest capacity that any build so far has had for each shape, held still.
still_capacities: dict[int, float] = {}


def fair_rate(trial: Trial) -> Measured:
    """A build must carry the fair rate of those before it too, if that is higher than its own."""
    still = trial.run({"--held-still": [], "--find-capacity": [], "--step-seconds": [FAIR_RATE_S],
                       "--seconds": [FAIR_RATE_S]})
    shape, capacity = still["shape"], still["capacity_per_s"]
    if not capacity:
        return still, {"shape": shape, "passed": 0}
    still_capacities[shape] = max(capacity, still_capacities.get(shape, 0))
    rate = still_capacities[shape] / 2
    result = trial.run({"--rate": [rate]})
    return result, {"shape": shape, "capacity": capacity, "fair_rate": rate,
                    "passed": int(result["within_limit"])}


def borne(trial: Trial) -> Measured:
    results: list[dict] = []

    def offer(rate: float, seconds: int) -> dict:
        results.append(trial.run({"--rate": [int(rate)], "--seconds": [seconds]}))
        return results[-1]

    [first_rate], [seconds], [limit_ms] = (trial.flags[name] for name in ("--rate", "--seconds", "--p99-ms"))
    rate = highest_borne(offer, float(first_rate), int(seconds), float(limit_ms))
    return results[-1], {"borne": rate, "wrong": sum(result["wrong_answers"] for result in results)}


DENSE = "--servers 12 --clients 20"
FAR = "--servers 12 --rtt-ms 2 --p99-ms 50"
SEARCH = "--find-capacity --rate 200000"
WORKLOADS = "browse hotkey onsale append shift uniform paper80 paper50".split()

# A twentieth of the fleet's servers, with as many keys on each: 50 million, replicas included.
PART_OF_THE_FLEET = ("--servers 6 --keys 100000000 --clients 100 --tls --rtt-ms 2 --p99-ms 50 "
                     "--timeout 3 --ramp --warmup 4 --seconds 65")

ROWS = {
    "main-job": Row("The rate borne on onsale, with 50 million keys on each server",
                    f"{PART_OF_THE_FLEET} --rate 200000", "borne", borne, server_cores=6),
    "capacity": Row("Capacity on onsale", f"{DENSE} {SEARCH}", "capacity"),
    "busy": Row("Latency at 850,000", f"{DENSE} --rate 850000", "lookup_p50_ms"),
    "idle": Row("Latency of an idle cluster", "--servers 12 --clients 1 --rate 500 --batch-ms 0",
                "lookup_p50_ms"),
    "many-clients": Row("200 clients at 500,000, 2 ms away", f"{FAR} --clients 200 --rate 500000",
                        "lookup_p50_ms"),
    **{f"fetch-{name}": Row(f"Capacity of adaptive over route on {name}",
                            f"{FAR} --clients 100 {SEARCH} --workload {name}", "over_route", over_route)
       for name in WORKLOADS},
    "drop": Row("Three openings of drop at 850,000",
                f"{DENSE} --workload drop --rate 850000 --skip-seconds 28 --seconds 75",
                "opening_max_ms"),
    "stalls": Row("A server pauses for 100 ms in every second, at half of capacity",
                  "--servers 24 --clients 200 --rtt-ms 2 --p99-ms 50", "over_calm", stalls),
    "holds": Row("Capacity on onsale with holds and request IDs",
                 f"{DENSE} {SEARCH} --holds --request-ids", "capacity"),
    "holds-disk": Row("The disk after 15 minutes of that",
                      f"{DENSE} --rate 100000 --holds --request-ids --seconds 900",
                      "disk_growth_in_last_fifth", disk_growth),
    "shapes": Row("A shape of random in each round, from --shape on",
                  f"{DENSE} --workload random --shape 1", "passed", fair_rate),
    "wide": Row("Capacity with wide records", f"{DENSE} {SEARCH} --records wide", "capacity"),
    "append": Row("Capacity on append", f"{FAR} --clients 100 {SEARCH} --workload append", "capacity"),
    "checkout": Row("Capacity on checkout",
                    f"{FAR} --clients 20 --find-capacity --workload checkout", "capacity"),
    "payments": Row("Capacity on payments",
                    f"{FAR} --clients 20 --find-capacity --workload payments", "capacity"),
    "expiry": Row("A million scattered holds end in one second",
                  f"{DENSE} --rate 50000 --warmup 3 --seconds 10", "gone_after_s", expiry),
    "watch": Row("400 watchers of the hottest event, at 850,000",
                 f"{DENSE} --rate 850000 --warmup 5 --seconds 20", "watch_p99_ms", watched),
    "overload": Row("Three times the capacity for 30 s", DENSE, "served_over_capacity", overload),
}
