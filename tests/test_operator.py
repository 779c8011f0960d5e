"""Starting, stopping, inspecting and reshaping a cluster."""

import json
import os
import shutil
import subprocess
import time

from harness import (BAD_INPUT, DONE, TIMEOUT_S, REFUSED, ROAMTREE, assert_one_sentence,
                     free_ports, lines, process_state, roamtree, wait_until)


def test_up_restarts_only_those_that_are_down(new_cluster):
    cluster = new_cluster()
    before = cluster.pids()
    cluster.kill(1)
    assert [s["address"] for s in cluster.status()["servers"] if not s["up"]] == [
        cluster.servers[1]["address"]]
    cluster.up()
    assert [old == new for old, new in zip(before, cluster.pids())] == [True, False, True]
    assert all(server["up"] for server in cluster.status()["servers"])


def test_up_will_not_move_or_shrink_a_cluster(new_cluster):
    cluster = new_cluster(4)
    for flag, value in [("--servers", 3), ("--base-port", cluster.base_port + 1)]:
        assert_one_sentence(roamtree("up", "--dir", cluster.directory, flag, value, expect=BAD_INPUT))


def test_up_never_founds_a_new_tree_on_wiped_disks(new_cluster):
    cluster = new_cluster()
    cluster.down()
    for server in cluster.servers:
        shutil.rmtree(server["dir"])
    roamtree("up", "--dir", cluster.directory, "--timeout", 3, expect=REFUSED)
    cluster("get", "k", "--timeout", 0.5, expect=REFUSED)


def test_down_ends_its_own_servers_and_nothing_else(new_cluster):
    cluster = new_cluster()
    cluster.pause(0)
    cluster.kill(2)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as bystander:
        # As if the dead server's process ID had been given to another program.
        roster_file = cluster.directory / "roster.json"
        roster = json.loads(roster_file.read_text())
        roster["servers"][2]["pid"] = bystander.pid
        roster_file.write_text(json.dumps(roster))

        roamtree("down", "--dir", cluster.directory)
        assert [process_state(pid) for pid in cluster.pids()] == [None] * 3
        assert bystander.poll() is None
    roamtree("down", "--dir", cluster.directory)


def test_up_passes_on_delay_and_pinning_and_remembers_them(new_cluster):
    cpu = min(os.sched_getaffinity(0))
    cluster = new_cluster(3, "--rtt-ms", 30, "--cpus", cpu)
    cluster.down()
    cluster.up()
    assert all(os.sched_getaffinity(pid) == {cpu} for pid in cluster.pids())
    start = time.monotonic()
    cluster("put", "k", "v")
    # One round trip each to find the cluster, to reach the home, and to replicate.
    assert time.monotonic() - start >= 0.090


def test_servers_started_by_hand_wait_for_init(tmp_path):
    first = free_ports(3)
    addresses = [f"127.0.0.1:{first + i}" for i in range(3)]
    join = ",".join(addresses)
    servers = [subprocess.Popen([ROAMTREE, "serve", "--dir", tmp_path / str(i), "--join", join,
                                 "--listen", f"0.0.0.0:{first + i}", "--advertise", address,
                                 "--machine", f"m{i}", "--zone", f"z{i}", "--insecure"])
               for i, address in enumerate(addresses)]
    try:
        roamtree("put", "k", "early", "--timeout", 1, cluster=join, expect=REFUSED)
        roamtree("init", cluster=join)
        roamtree("insert", "k", "v", cluster=join)
        roamtree("init", cluster=join)
        assert roamtree("get", "k", cluster=join).stdout == "v\n"
        status = json.loads(roamtree("status", "--json", cluster=join).stdout)
        assert sorted((s["address"], s["machine"], s["zone"]) for s in status["servers"]) == [
            (address, f"m{i}", f"z{i}") for i, address in enumerate(addresses)]
    finally:
        for server in servers:
            server.terminate()
    assert [server.wait(TIMEOUT_S) for server in servers] == [DONE] * 3


def test_a_server_is_added_and_another_drained(new_cluster):
    cluster = new_cluster()
    rows = lines((b"%08d" % i, b"v" * 20) for i in range(50_000))
    cluster("load", "-", stdin=rows)
    cluster.up("--servers", 4)
    leaver = cluster.servers[0]["address"]
    assert leaver in cluster("status").stdout

    cluster("drain", leaver)
    assert all(leaver not in group["members"] for group in cluster.status()["groups"])
    # Had it still held replicas, losing it and another would leave groups without a majority.
    cluster.kill(0, 1)
    assert cluster("dump").stdout == rows


def test_init_waits_for_a_founder_that_died_in_an_earlier_one(new_fleet):
    def interrupt_init(fleet):
        founder, *others = fleet.servers
        for server in fleet.servers:
            server.start()
        wait_until(lambda: all("Serving" in server.log() for server in fleet.servers))
        # It stops at the write that would found the cluster. The others cannot know if that landed.
        obstacle = founder.disk / "identity.draft"
        obstacle.mkdir()

        def init_stops_the_founder():
            roamtree("init", "--timeout", 1, cluster=founder.address, expect=REFUSED)
            return founder.process.poll() is not None

        wait_until(init_stops_the_founder)
        founder.await_exit()
        obstacle.rmdir()
        fleet.kill(*others)
        for server in others:
            server.start()

        wait_until(lambda: f"{founder} was in an earlier attempt" in
                   fleet("init", "--timeout", 5, expect=REFUSED).stderr)
        fleet.kill(*others)

    assert len(new_fleet(4, prepare=interrupt_init).await_health()["servers"]) == 4
