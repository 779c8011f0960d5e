"""The topology on real processes: the operator's command, and relays that stall or die under load."""

import json

import pytest
from harness import BAD_INPUT, PATIENTLY, assert_one_sentence
from load import under_load


def test_an_operator_fixes_parts_of_the_topology_and_frees_them(new_cluster):
    cluster = new_cluster()
    direct = {"relays": [], "gap_ms": 0, "leaders": "spread", "fixed": []}
    assert cluster.status()["topology"] == direct
    assert "through 2 relays" in cluster("topology", "--relays", 2, "--gap-ms", 2.5, *PATIENTLY).stdout
    topology = cluster.status()["topology"]
    assert (len(topology["relays"]), topology["gap_ms"], topology["fixed"]) == (2, 2.5, ["relays", "gap"])
    assert cluster("topology").stdout in cluster("status").stdout
    cluster("put", "seat", "ann", *PATIENTLY)
    assert "straight to the homes" in cluster("topology", "--auto", *PATIENTLY).stdout
    assert cluster.status()["topology"] == direct
    assert cluster("get", "seat", *PATIENTLY).stdout == "ann\n"


@pytest.mark.parametrize("flags", [("--relays", -1), ("--gap-ms", 21), ("--leaders", "few"),
                                   ("--auto", "--relays", 2)])
def test_a_bad_setting_is_refused(cluster, flags):
    assert_one_sentence(cluster("topology", *flags, expect=BAD_INPUT), flags[0])
    assert cluster.status()["topology"]["fixed"] == []


@pytest.mark.sanitized
def test_calls_outlast_a_relay_that_stalls_and_one_that_dies(new_fleet):
    fleet = new_fleet(6)
    fleet("topology", "--relays", 2, *PATIENTLY)
    with under_load(fleet) as load:
        fleet.await_status(lambda status: sum(
            server["counters"].get("relayed", 0) for server in status["servers"]) > 1000)
        stalled, killed = map(fleet.at, json.loads(fleet("status", "--json").stdout)["topology"]["relays"])
        stalled.pause()
        load.await_progress()
        stalled.resume()
        fleet.await_health()
        load.survive_kill([killed])
