"""Upgrades a cluster from the last release, a server at a time, under load."""

import pytest
from harness import BENCH, PATIENTLY, ROAMTREE, TIMEOUT_S, in_background, roamtree
from last_release import LAST, LAST_BENCH, LAST_LEVEL, needs_last_release
from load import under_load
from test_upgrade import HOUR_S, Upgrade, levels

pytestmark = needs_last_release


# Over TLS, an older server may hang up on a field that it does not know.
@pytest.mark.parametrize("bench", [LAST_BENCH, BENCH], ids=["old-library", "new-library"])
def test_an_upgrade_with_tls_and_a_roll_back(new_fleet, tmp_path, monkeypatch, bench):
    certs = tmp_path / "certs"
    roamtree("certs", "--dir", certs, program=LAST)
    monkeypatch.setenv("ROAMTREE_CREDENTIALS", str(certs / "read-write"))
    fleet = new_fleet(4, {"--stop-wait": TIMEOUT_S, "--credentials": certs / "server"}, program=LAST,
                      prepare=lambda fleet: setattr(fleet, "credentials", certs / "operator"))
    fleet("put", "a-long-hold", "alice", "--ttl", HOUR_S, *PATIENTLY)
    fleet.program = ROAMTREE
    first, second, third, last = fleet.servers
    upgrade = Upgrade(fleet, old=LAST)

    with under_load(fleet, bench_program=bench, callers_programs=upgrade.programs) as load:
        with in_background(upgrade.jobs()):
            for server, program in [(first, ROAMTREE), (second, ROAMTREE), (first, LAST),
                                    (first, ROAMTREE), (third, ROAMTREE)]:
                upgrade.switch(server, program, load)
            assert levels(fleet.await_health()) == {LAST_LEVEL}

            upgrade.switch(last, ROAMTREE, load)
            fleet.await_status(lambda status: min(levels(status)) > LAST_LEVEL)
            upgrade.await_work(load)
    upgrade.finish()
    assert HOUR_S / 2 < float(fleet("ttl", "a-long-hold", *PATIENTLY).stdout) < HOUR_S
