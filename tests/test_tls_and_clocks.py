"""A brief jump of the wall clocks, beyond the dates of every certificate."""

import os
import signal
import struct
import subprocess
import sys
import time

import pytest
from fleet import DIALS, shimmed
from harness import BUILD, PATIENTLY, REFUSED, ROAMTREE, TIMEOUT_S, free_ports, pause, roamtree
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


@pytest.mark.parametrize("years", [-2, 20])
def test_a_service_that_starts_under_a_wrong_clock_asks_to_be_restarted(tmp_path, years):
    roamtree("certs", "--dir", tmp_path)
    dials, address = tmp_path / "dials", f"127.0.0.1:{free_ports(1)}"
    dials.write_bytes(struct.pack(f"{len(DIALS)}q", years * YEAR_S, *[0] * (len(DIALS) - 1)))
    for words in (("serve", "--dir", tmp_path / "data", "--join", address, "--credentials"),
                  ("gateway", "--cluster", address, "--credentials"),
                  ("gateway", "--cluster", address, "--tls")):
        ended = subprocess.run([ROAMTREE, *words, tmp_path / "server", "--listen", address], text=True,
                               env=shimmed(SHIM_DIALS=dials), capture_output=True, timeout=TIMEOUT_S)
        assert ended.returncode == REFUSED and "clock" in ended.stderr, ended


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
    # Until the server has read the link's greeting, the skip would end it as a slow handshake.
    link.catch_up()
    server.set_dials(skipped_s=700)
    link.catch_up()
    link.catch_up()
    server.set_dials(skipped_s=700, wall_error_s=20 * YEAR_S)
    Link(server.address, context)


@pytest.mark.parametrize("meanwhile, answer", [
    ("is idle", "alice"), ("is stopped", "alice"), ("has forked", "alice"),
    ("is stopped, and the jump lasts", "Refused")])
def test_so_it_has_for_a_client_that_does_nothing_in_between(new_fleet, tmp_path, meanwhile, answer):
    certs, dials = tmp_path / "certs", tmp_path / "dials"
    roamtree("certs", "--dir", certs)
    fleet = new_fleet(3, {"--credentials": certs / "server"}, switched=True,
                      prepare=lambda fleet: setattr(fleet, "credentials", certs / "operator"))
    fleet("insert", "seat", "alice", *PATIENTLY)
    program = """if True:
        import os, roamtree, sys
        client = roamtree.Client(sys.argv[1], credentials=sys.argv[2])
        for line in sys.stdin:
            if line == "fork\\n":
                if os.fork():
                    os.wait()
                    break
                continue
            try:
                print(client.get("seat").decode(), flush=True)
            except roamtree.Refused:
                print("Refused", flush=True)"""

    def set_dials(**values):
        with dials.open("r+b") as file:
            file.write(struct.pack(f"{len(DIALS)}q", *(values.get(dial, 0) for dial in DIALS)))

    def get():
        print(file=client.stdin, flush=True)
        return client.stdout.readline().strip()

    dials.touch()
    set_dials()
    with subprocess.Popen([sys.executable, "-c", program, fleet.servers[0].address, certs / "read-only"],
                          env=shimmed(SHIM_DIALS=dials, PYTHONPATH=BUILD / "python"), text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        assert get() == "alice"
        set_dials(skipped_s=2, wall_error_s=20 * YEAR_S)
        assert get() == "alice"
        if meanwhile == "has forked":
            print("fork", file=client.stdin, flush=True)
        # With no link, nothing wakes it.
        fleet.switchboard.hang_up()
        time.sleep(2)
        if meanwhile == "is idle":
            set_dials(skipped_s=700)
            time.sleep(3)
        pause(client)
        os.waitpid(client.pid, os.WUNTRACED)
        set_dials(skipped_s=700, wall_error_s=20 * YEAR_S,
                  clock_sets=2 if meanwhile == "is stopped" else 0)
        client.send_signal(signal.SIGCONT)
        fleet.switchboard.hang_up()
        assert get() == answer


@pytest.mark.parametrize("days", [60, 20 * 365, -3])
def test_a_client_that_is_made_during_a_jump_shares_the_allowance(new_fleet, tmp_path, days):
    """The shortest jump forward passes the end of the servers' certificate, but not the client's."""
    certs, dials = tmp_path / "certs", tmp_path / "dials"
    roamtree("certs", "--dir", certs)
    roamtree("certs", "--dir", certs, "--role", "server", "--name", "short", "--days", 30)
    fleet = new_fleet(3, {"--credentials": certs / "short"}, switched=True,
                      prepare=lambda fleet: setattr(fleet, "credentials", certs / "operator"))
    fleet("insert", "seat", "alice", *PATIENTLY)
    program = """if True:
        import roamtree, sys
        clients = []
        for line in sys.stdin:
            clients.append(roamtree.Client(sys.argv[1], credentials=sys.argv[2], timeout=30))
            print(*(client.get("seat").decode() for client in clients), flush=True)"""
    dials.write_bytes(bytes(8 * len(DIALS)))
    with subprocess.Popen([sys.executable, "-c", program, fleet.servers[0].address, certs / "read-only"],
                          env=shimmed(SHIM_DIALS=dials, PYTHONPATH=BUILD / "python"), text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        print(file=process.stdin, flush=True)
        assert process.stdout.readline() == "alice\n"
        with dials.open("r+b") as file:
            file.write(struct.pack("q", days * 24 * 3600))
        fleet.switchboard.hang_up()
        print(file=process.stdin, flush=True)
        assert process.stdout.readline() == "alice alice\n"


def expired_credentials(certs):
    """Good for one day, a year ago."""
    dials = certs / "dials"
    dials.write_bytes(struct.pack(f"{len(DIALS)}q", -YEAR_S, *[0] * (len(DIALS) - 1)))
    subprocess.run([ROAMTREE, "certs", "--dir", certs, "--role", "read-only", "--name", "expired",
                    "--days", "1"], env=shimmed(SHIM_DIALS=dials), check=True, capture_output=True)
    return certs / "expired"
