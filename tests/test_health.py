"""Servers that answer and yet do not work: what an operator is told, and what is repaired."""

import errno
import json
import re

from harness import UNKNOWN, wait_until
from load import under_load
from test_monitoring import page_of
from test_repair import QUICK_REPAIR, is_in_no_group
from web import get


def test_writes_that_cannot_commit_are_named_everywhere_but_in_readyz(new_fleet):
    fleet = new_fleet()
    fleet("put", "seat", "alice")
    home = fleet.home_of("seat")
    followers = [server for server in fleet.servers if server is not home]
    try:
        for server in followers:
            server.set_dials(disk_hung=1)
        failure = fleet("put", "seat", "bob", "--timeout", 5, expect=UNKNOWN)
        status = fleet.await_status(lambda status: True)
        assert not status["healthy"] and not status["serving"]
        outage, = (each for each in status["outages"] if each["cause"] == "log_stalled")
        assert outage["writes"] and outage["ranges"] == [{"from": "", "to": ""}]
        assert all(server.address in outage["remedy"] for server in followers)
        assert outage["remedy"] in failure.stderr
        assert outage["remedy"] in fleet("status", expect=None).stdout
        assert outage["remedy"] in get(page_of(home) + "cluster.json")[1]
        series = rf'roamtree_group_outage_seconds{{group="{outage["group"]}",cause="log_stalled"}} (\S+)'
        assert float(re.search(series, get(page_of(home) + "metrics")[1])[1]) > 2
        assert "refused" not in get(page_of(home) + "readyz")[1]
    finally:
        for server in followers:
            server.set_dials()
    fleet.await_health()
    assert fleet("get", "seat").stdout == "bob\n"


def test_a_server_whose_disk_hangs_is_replaced(new_fleet):
    fleet = new_fleet(4, QUICK_REPAIR)
    with under_load(fleet) as load:
        victim = fleet.busiest()
        victim.set_dials(disk_hung=1)
        try:
            fleet.await_status(lambda status: status["healthy"] and is_in_no_group(victim, status))
            load.await_progress()
        finally:
            victim.set_dials()


def test_a_server_whose_disk_is_full_is_replaced_though_it_keeps_being_restarted(new_fleet):
    fleet = new_fleet(4, QUICK_REPAIR)
    with under_load(fleet) as load:
        victim = fleet.busiest()
        # The delay lets it live for long enough to report, as a disk with a little room would.
        victim.set_dials(log_error=errno.ENOSPC, log_delay_ms=700)

        def is_replaced():
            if victim.process.poll() is not None:
                victim.start()
            status = json.loads(fleet("status", "--json", expect=None).stdout or "null")
            return status and status["healthy"] and is_in_no_group(victim, status)

        wait_until(is_replaced)
        victim.process.kill()
        victim.await_exit()
        load.await_progress()
