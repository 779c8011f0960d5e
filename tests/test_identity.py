"""An address is no identity: it may have passed from one cluster to another."""

import json
import shutil

from harness import BAD_INPUT, PATIENTLY, REFUSED, assert_one_sentence, roamtree, wait_until


def addresses_of(*servers):
    return ",".join(server.address for server in servers)


def status_of(*servers):
    return json.loads(roamtree("status", "--json", cluster=addresses_of(*servers), expect=None).stdout)


def found_another_cluster(servers):
    for server in servers:
        server.flags["--join"] = addresses_of(*servers)
        if not server.process:
            server.start()
    created = roamtree("init", *PATIENTLY, cluster=addresses_of(*servers))
    assert "Created a cluster of 3 servers" in created.stdout


def replace_disk(server):
    server.kill()
    shutil.rmtree(server.disk)


def start_with_join(servers, join):
    for server in servers:
        server.flags["--join"] = join
        server.start()


def assert_init_is_refused(servers, called):
    refused = roamtree("init", *PATIENTLY, cluster=addresses_of(*servers), expect=BAD_INPUT)
    assert_one_sentence(refused, "already belongs to a cluster", "--join")
    assert "empty directory" not in refused.stderr
    for command in (["status"], ["insert", "seat", "bob"]):
        refused = roamtree(*command, "--timeout", 3, cluster=called.address, expect=REFUSED)
        assert_one_sentence(refused, f"calls {called.address} as its member", "--join")
        assert "roamtree init" not in refused.stderr


def test_a_first_server_with_a_new_disk_founds_no_second_cluster(new_fleet):
    fleet = new_fleet(3)
    first, second, _ = fleet.servers
    fleet("put", "seat", "alice", *PATIENTLY)
    replace_disk(first)
    added = [fleet.add(), fleet.add()]
    start_with_join([first, *added], first.address)
    wait_until(lambda: "has had a server at" in first.log())

    for asked in (first, added[0]):
        assert_init_is_refused([asked], called=first)

    first.kill()
    start_with_join([first], second.address)
    fleet.await_health()
    assert roamtree("get", "seat", *PATIENTLY, cluster=first.address).stdout == "alice\n"


def test_a_new_cluster_on_a_lost_machines_address_stays_apart(new_fleet):
    fleet = new_fleet(4)
    main = list(fleet.servers)
    fleet("put", "seat", "alice", *PATIENTLY)
    reused = main[3]
    replace_disk(reused)
    spare = [reused, fleet.add(), fleet.add()]
    start_with_join(spare, addresses_of(*spare))
    wait_until(lambda: "Joined cluster" in reused.log() or "has had a server at" in reused.log())

    assert_init_is_refused(spare, called=reused)
    assert all("Joined cluster" not in server.log() for server in spare)

    # While nobody calls it, the address can pass to another cluster.
    for server in main[:3]:
        server.pause()
    for server in spare:
        replace_disk(server)
    found_another_cluster(spare)
    for server in main[:3]:
        server.resume()
    roamtree("insert", "seat", "drill", *PATIENTLY, cluster=addresses_of(*spare))
    for _ in range(10):
        assert roamtree("get", "seat", *PATIENTLY, cluster=addresses_of(*main)).stdout == "alice\n"
        assert roamtree("get", "seat", *PATIENTLY, cluster=addresses_of(*spare)).stdout == "drill\n"


def test_addresses_that_lead_to_two_clusters(new_fleet):
    fleet = new_fleet(3)
    first, second, _ = fleet.servers
    strangers = [fleet.add() for _ in range(3)]
    found_another_cluster(strangers)
    stale = addresses_of(first, second, strangers[0])
    ids = [status_of(server)["cluster_id"] for server in (first, strangers[0])]

    for command in (["insert", "seat", "alice"], ["status"], ["init"]):
        refused = roamtree(*command, "--timeout", 3, cluster=addresses_of(first, strangers[0]), expect=REFUSED)
        assert_one_sentence(refused, "two clusters", *ids)

    second.kill()
    second.flags["--join"] = addresses_of(*strangers)
    second.start()
    wait_until(lambda: "another cluster" in second.log())
    wait_until(lambda: status_of(second)["healthy"])

    replace_disk(first)
    first.flags["--join"] = stale
    first.start()
    wait_until(lambda: "Joined cluster" in first.log() or "two clusters" in first.log())
    assert "Joined cluster" not in first.log()
    assert all(each in first.log() for each in ids)


def test_silent_servers_are_not_taken_for_ones_without_a_cluster(new_fleet):
    fleet = new_fleet(3)
    fleet("put", "seat", "alice", *PATIENTLY)
    *away, emptied = fleet.servers
    fleet.kill(*away)
    replace_disk(emptied)
    empty = [emptied, fleet.add(), fleet.add()]
    for server in empty:
        server.start()
    wait_until(lambda: all("Serving" in server.log() for server in empty))

    for command in (["status"], ["get", "seat"], ["init"]):
        refused = roamtree(*command, "--timeout", 5, cluster=addresses_of(*empty, *away), expect=REFUSED)
        assert away[0].address in refused.stderr and "roamtree init" not in refused.stderr
    for server in away:
        server.start()
    fleet.await_health()
    assert fleet("get", "seat", *PATIENTLY).stdout == "alice\n"
