"""Stalls that are too brief for an election, in a cluster with relays. They are called as the faults of faults.py are."""

import threading

import faults
from cluster import *


def stall(server: Server, seconds: float) -> None:
    server.send(signal.SIGSTOP)
    sleep(seconds)
    server.send(signal.SIGCONT)


def leaders() -> dict[int, str]:
    return {group["id"]: group["leader"] for group in status().get("groups", [])}


def busiest_of(leader_of: dict[int, str]) -> Server:
    return max(servers, key=lambda server: list(leader_of.values()).count(server.address))


@faults.tests("G74")
def leader_stalls(*_: Server) -> None:
    """Each stall is a third of a lease. Only a leader whose packets come steadily is watched, so one takeover is enough."""
    replaced = 0
    for _ in range(8):
        victim = busiest_of(before := leaders())
        stall(victim, 0.1)
        sleep(1)
        lost = [g for g, new in leaders().items() if before.get(g) == victim.address != new]
        replaced += len(lost) > 1
    expect("G74", replaced, f"{replaced} of 8 stalls of 100 ms cost a leader several groups")


@faults.tests("G74")
def takeovers_overlap(*_: Server) -> None:
    """A leader wakes just as it is being replaced, and its successor stalls in turn."""
    for _ in range(20):
        stall(busiest_of(leaders()), rng.uniform(0.025, 0.09))
        for server in rng.sample(servers, 3):
            stall(server, rng.uniform(0.01, 0.07))
        note("@storm", "stalls")
        hold(0.1, 0.3)


def clients_of(relay: Server) -> float | None:
    about = next((s for s in status().get("servers", []) if s["address"] == relay.address), {})
    return (about.get("gauges") or {}).get("attached_clients")


@faults.tests("O16")
def relay_slows(*_: Server) -> None:
    """It runs for a fifth of the time. The third second is for `status` to show what happened in two."""

    def slow_down() -> None:
        while now() < began + 4e6:
            stall(relay, 0.008)
            sleep(0.002)

    sleep(3)  # The clients settle after the last fault.
    relay = max(faults.relays(), key=lambda server: clients_of(server) or 0)
    before, began, counts = clients_of(relay) or 0, now(), []
    (job := threading.Thread(target=slow_down)).start()
    wait(lambda: counts.append(clients_of(relay)), 3)
    job.join()
    has_shed = any(count is not None and count <= before / 2 for count in counts)
    expect("O16", has_shed, f"the clients of {relay} went from {before} to {counts}")
