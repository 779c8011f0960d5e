"""A brief jump of the wall clocks, beyond the dates of every certificate."""

import struct
import subprocess

import pytest
from fleet import DIALS, shimmed
from harness import PATIENTLY, ROAMTREE, roamtree
from hostile import HungUp, Link, tls_context

YEAR_S = 365 * 24 * 3600


@pytest.mark.parametrize("years", [-2, 20])
def test_links_are_still_made_and_expired_certificates_still_refused(new_fleet, tmp_path, years):
    certs = tmp_path / "certs"
    roamtree("certs", "--dir", certs)
    roamtree("certs", "--dir", tmp_path / "others")
    fleet = new_fleet(3, {"--credentials": certs / "server"}, switched=True,
                      prepare=lambda fleet: setattr(fleet, "credentials", certs / "operator"))
    fleet("insert", "seat", "alice", *PATIENTLY)
    for server in fleet.servers:
        server.set_dials(wall_error_s=years * YEAR_S)
    fleet.switchboard.hang_up()

    fleet("put", "other seat", "bob", *PATIENTLY)
    assert fleet("get", "seat", *PATIENTLY).stdout == "alice\n"
    for holder in (tmp_path / "others" / "read-only", expired_credentials(certs)):
        with pytest.raises(HungUp):
            Link(fleet.servers[0].address, tls_context(holder))


def test_a_jump_that_comes_again_has_ten_minutes_of_its_own(new_fleet, tmp_path):
    certs = tmp_path / "certs"
    roamtree("certs", "--dir", certs)
    fleet = new_fleet(3, {"--credentials": certs / "server"},
                      prepare=lambda fleet: setattr(fleet, "credentials", certs / "operator"))
    fleet.await_health()
    server, *others = fleet.servers
    # So that no handshake shows it that the first jump has ended.
    for other in others:
        other.kill()
    context = tls_context(certs / "read-only")
    server.set_dials(wall_error_s=20 * YEAR_S)
    link = Link(server.address, context)
    server.set_dials(skipped_s=700)
    link.catch_up()
    link.catch_up()
    server.set_dials(skipped_s=700, wall_error_s=20 * YEAR_S)
    Link(server.address, context)


def expired_credentials(certs):
    """Good for one day, a year ago."""
    dials = certs / "dials"
    dials.write_bytes(struct.pack(f"{len(DIALS)}q", -YEAR_S, *[0] * (len(DIALS) - 1)))
    subprocess.run([ROAMTREE, "certs", "--dir", certs, "--role", "read-only", "--name", "expired",
                    "--days", "1"], env=shimmed(SHIM_DIALS=dials), check=True, capture_output=True)
    return certs / "expired"
