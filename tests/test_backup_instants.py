"""Backups are of one instant, whatever the writers do and whichever servers die."""

import functools
import itertools
import time

import pytest
from harness import PATIENTLY, TIMEOUT_S, in_background, wait_until
from instants import following, instants_in
from spread import ROWS, SMALL_NODES, fill
from test_bench import finish, start
from test_python import roamtree

SERVERS = 4
CHAINS = 4


def back_up_while_servers_die(cluster, directory, before_each=lambda path: None):
    """Returns the arguments that restore each of several files, and each instant of a folder."""
    files = []

    def back_up_again_and_again(stop):
        while not stop.wait(0.5):
            files.append(directory / f"backup {len(files)}")
            before_each(files[-1])
            cluster("backup", files[-1], *PATIENTLY)

    with following("backup", directory / "instants", cluster) as follower:
        with in_background([back_up_again_and_again]):
            for victim in range(SERVERS):
                time.sleep(1)
                cluster.kill(victim)
                time.sleep(1)
                cluster.up()
        follower.catch_up()
        instants = follower.instants()
    assert len(files) > 1 and len(instants) > 1
    return [(file,) for file in files] + [(directory / "instants", "--at", at) for at in instants]


@pytest.mark.parametrize("workload, flags", [("checkout", []), ("payments", ["--counter"])])
def test_the_books_balance_in_every_backup(new_cluster, tmp_path, workload, flags):
    cluster, copy, index, stop = new_cluster(SERVERS), new_cluster(), ["--workload", workload], tmp_path / "stop"
    finish(start(cluster, "load", index))
    run = start(cluster, "run", index, *flags, "--clients", 4, "--rate", 2000, "--seconds", 900,
                "--warmup", 0, "--stop-file", stop)
    try:
        backups = back_up_while_servers_die(cluster, tmp_path)
    finally:
        stop.touch()
    finish(run)
    assert sum(server["counters"]["attempts"] for server in cluster.status()["servers"]) > 0
    for backup in backups:
        copy("restore", *backup, "--replace", *PATIENTLY)
        finish(start(copy, "count", index))


def test_no_backup_has_a_write_without_those_before_it(new_cluster, tmp_path):
    cluster, copy = new_cluster(SERVERS, *SMALL_NODES), new_cluster()
    fill(cluster)
    acknowledged, due = [0] * CHAINS, {}

    def write_chain(chain, stop):
        """Each write follows the last, from another client and to another part of the index."""
        connect = functools.partial(roamtree.Client, cluster.addresses, timeout=TIMEOUT_S)
        with connect() as one, connect() as other:
            for link in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                (one, other)[link % 2].put(f"{link * 2347 % ROWS:05}/{chain}/{link}", "link")
                acknowledged[chain] = link + 1

    with in_background([functools.partial(write_chain, chain) for chain in range(CHAINS)]):
        backups = back_up_while_servers_die(cluster, tmp_path, lambda path: due.update({path: [*acknowledged]}))
    for path, *flags in backups:
        copy("restore", path, *flags, "--replace", *PATIENTLY)
        rows = [row.split("\t")[0].split("/") for row in copy("dump").stdout.splitlines() if "/" in row]
        for chain, least in enumerate(due.get(path, [0] * CHAINS)):
            links = sorted(int(link) for _, each, link in rows if int(each) == chain)
            assert links == list(range(max(len(links), least))), (path, flags)
    assert min(acknowledged) > 100


def test_a_dump_of_one_instant_judges_no_hold_by_another_groups_time(new_fleet, tmp_path):
    """Only the server that leads group 0 follows a jump of the clocks at once."""
    fleet = new_fleet(flags=dict([SMALL_NODES]))
    fill(fleet)
    fleet("prepare", "--from", "0", "--to", "1", "--for", 600, *PATIENTLY)
    holds = [f"{row:05}/hold" for row in range(0, ROWS, 200)]
    fleet("atomic", "-", *PATIENTLY, stdin="".join(f"insert\t{key}\talice\t1800\n" for key in holds))
    # The planner gives it that group back after the restart.
    leader = fleet.at(fleet.await_health()["groups"][0]["members"][0])
    leader.stop()
    leader.start("--clock-jump-wait", "1")

    def has_group_0_jumped():
        return instants_in(fleet("backup", tmp_path / "file", *PATIENTLY).stderr)[0] > time.time() + 3000

    for server in fleet.servers:
        server.set_dials(wall_error_s=3600)
    wait_until(has_group_0_jumped)
    assert fleet("dump", "--at-one-instant", *PATIENTLY).stdout.count("alice") == len(holds)
