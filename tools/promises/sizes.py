"""The faults for five replicas, and those that change the number of replicas or of servers. They are called as those of faults.py are."""

import threading
from concurrent.futures import ThreadPoolExecutor

import faults
from cluster import *

DISKS = {
    "own disk": lambda _: None,
    "empty disk": Server.wipe,
    "old disk": Server.roll_back,
    "damaged disk": faults.harm,
}


def fail(server: Server, way: str) -> None:
    """The server has been stopped by a signal, and so `hangs` already."""
    if way == "dies":
        power_off(server)
    elif way == "is cut off":
        cut([server], but())
        server.send(signal.SIGCONT)
    elif way in DISKS:
        server.kill()
        DISKS[way](server)
        start(server)


def fail_together(promise: str, ways: dict[Server, str]) -> None:
    for server in ways:
        server.send(signal.SIGSTOP)
    for server, way in ways.items():
        fail(server, way)
    expect_service(promise, str(ways), 30, whole=True)
    heal()
    for server, way in ways.items():
        start(server) if way == "dies" else server.send(signal.SIGCONT)


@faults.tests("G71")
def two_at_once(*trio: Server) -> None:
    ways = ["dies", "dies", "hangs", "is cut off", *DISKS]
    pair = trio[:2] if rng.random() < 0.7 else trio[1:]
    fail_together("G71", {server: rng.choice(ways) for server in pair})


@faults.tests("G71")
def two_forget(a: Server, b: Server, c: Server) -> None:
    """Only these three have the last writes. Two forget them while the third sleeps; the other four must not carry on."""
    cut([a, b, c], but(a, b, c, among=servers))
    hold(0.3, 0.8)  # Too brief for a demotion.
    for server in a, b, c:
        server.send(signal.SIGSTOP)
    heal()
    for server in a, b:
        fail(server, rng.choice(["empty disk", "old disk", "old disk", "damaged disk"]))
    hold(2, 3)
    c.send(signal.SIGCONT)


@faults.tests("G72")
def zone_then_one(a: Server, *_: Server) -> None:
    zone = [server for server in servers if server.zone == a.zone]
    power_off(*zone)
    sleep(5)
    way = rng.choice(["dies", "dies", "hangs", "empty disk", "old disk"])
    fail_together("G72", {rng.choice(but(*zone, among=servers)): way})
    start(*zone)


def change_replicas(wanted: int, victim: Server) -> None:
    storm = threading.Thread(target=faults.storm, kwargs={"victim": victim, "seconds": 15})
    storm.start()
    hold(0, 5)
    has_returned = wait(lambda: rt("replicas", str(wanted), timeout=30).returncode == 0, 150)
    storm.join()
    wait(is_healthy, 60)
    sizes = {len(group["members"]) for group in status().get("groups", [])}
    expect(
        "O15",
        has_returned and sizes == {wanted},
        f"asked for {wanted} replicas, groups have {sizes}",
    )


@faults.tests("O15")
def replicas_in_a_storm(a: Server, b: Server, _: Server) -> None:
    """Goes to the other number of replicas, and back."""
    change_replicas(3 if A.replicas == 5 else 5, a)
    change_replicas(A.replicas, b)


def has_groups_for_its_servers() -> bool:
    return len(status().get("groups", [])) == 4 * len(servers) + 1 and is_healthy()


@faults.tests("G45 G46 G73")
def grow_and_shrink(a: Server, *_: Server) -> None:
    """Three servers join, and are drained together. Storms pass while their groups are retired."""
    added = [Server() for _ in range(3)]
    servers.extend(added)
    start(*added)
    expect("G45", wait(has_groups_for_its_servers, 120), "the cluster grew")
    sleep(10)  # The new groups take keys.

    def drain(server: Server) -> bool:
        return wait(lambda: rt("drain", server.address, timeout=20).returncode == 0, 150)

    with ThreadPoolExecutor() as pool:
        drains = pool.map(drain, added)
        faults.storm(victim=a, seconds=20)
        if not expect("G46", all(drains), f"{added} were drained"):
            return
    for server in added:
        server.kill()
        server.wipe()
        servers.remove(server)
    a.save_running()  # The end brings this back, with replicas that have been retired.
    for _ in range(8):
        faults.storm(victim=rng.choice([None, a]), seconds=8)
        if wait(has_groups_for_its_servers, 12):
            break
    has_shrunk = wait(has_groups_for_its_servers, 180)
    groups = len(status().get("groups", []))
    expect("G73", has_shrunk, f"{len(servers)} servers have {groups} groups")
    faults.roll_back(a, a, a)
