"""Certificates, and who gets a link. What may be said on one is in test_permissions.py."""

import concurrent.futures
import re
import shutil
import socket
import ssl
import subprocess
import urllib.request

import pytest
from harness import (BAD_INPUT, NO, TIMEOUT_S, POLICIES, REFUSED, ROAMTREE, assert_one_sentence,
                     free_ports, roamtree)
from hostile import GREETING, ROLES, HungUp, Link, tls_context
from load import under_load
from switchboard import OUTSIDE

# Through the real programs.


@pytest.mark.sanitized
@pytest.mark.parametrize("policy", POLICIES)
def test_each_client_does_what_its_role_allows_in_every_policy(locked, key, policy):
    run = lambda holder, *words, **options: locked(holder, *words, "--policy", policy, **options)
    run("read-write", "insert", key, "ann")
    for words in (["put", key, "bob"], ["insert", key + "2", "bob"], ["delete", key]):
        assert_one_sentence(run("read-only", *words, expect=BAD_INPUT), "read-only")
    assert run("read-only", "get", key).stdout == "ann\n"
    assert run("read-only", "scan", "--from", key, "--to", key + "z").stdout == f"{key}\tann\n"
    run("read-only", "explain", "get", key)
    run("read-write", "put", key, "bob", "--if-value", "ann")
    run("read-write", "delete", key)


def test_a_load_needs_the_right_to_write(locked, key):
    locked("read-only", "load", "-", stdin=f"{key}\tann\n", expect=BAD_INPUT)
    locked("read-only", "get", key, expect=NO)
    locked("read-write", "load", "-", stdin=f"{key}\tann\n")
    locked("read-only", "get", key)


@pytest.mark.parametrize("command", ["init", "status", "verify"])
def test_the_operators_commands_say_whose_they_are(locked, command):
    assert_one_sentence(locked("read-write", command, expect=BAD_INPUT), "the role operator")
    locked("operator", command)


def test_wrong_credentials_are_explained(locked, cluster, tmp_path):
    roamtree("certs", "--dir", tmp_path)
    trusting = shutil.copytree(tmp_path / "operator", tmp_path / "trusting")
    with (trusting / "ca.pem").open("a") as authorities:
        authorities.write((locked.certs / "operator" / "ca.pem").read_text())
    for addresses, credentials, outcome, words in [
        (locked.addresses[0], None, REFUSED, "whether it needs credentials"),
        (locked.addresses[0], tmp_path / "operator", REFUSED, "its certificate is not acceptable"),
        (locked.addresses[0], trusting, REFUSED, "it refused these credentials"),
        (locked.addresses[0], tmp_path / "missing", BAD_INPUT, "missing/ca.pem"),
        (cluster.addresses, locked.certs / "operator", REFUSED, "does not use TLS"),
    ]:
        for command in (["get", "k"], ["status"]):
            result = roamtree(*command, "--timeout", 1, cluster=addresses, credentials=credentials,
                              expect=outcome)
            assert_one_sentence(result, words)


def test_certs_keeps_keys_secret_and_replaces_only_what_it_is_asked_to(tmp_path):
    roamtree("certs", "--dir", tmp_path)
    keys = lambda: {path.parent.name: path.read_text() for path in tmp_path.glob("*/key.pem")}
    first = keys()
    assert set(first) == {"authority", *ROLES}
    assert all(path.stat().st_mode & 0o077 == 0 for path in tmp_path.glob("*/key.pem"))
    roamtree("certs", "--dir", tmp_path)
    roamtree("certs", "--dir", tmp_path, "--role", "operator")
    assert [name for name, text in keys().items() if text != first[name]] == ["operator"]
    for name in ("authority", "server", "../out"):
        roamtree("certs", "--dir", tmp_path, "--role", "read-only", "--name", name, expect=BAD_INPUT)


def test_a_server_needs_a_servers_credentials(locked, tmp_path):
    result = roamtree("serve", "--dir", tmp_path, "--join", locked.addresses[0], expect=BAD_INPUT,
                      credentials=locked.certs / "operator")
    assert_one_sentence(result, "the role server")


@pytest.mark.parametrize("way", ["not_at_all", "insecure", "with_tls"])
def test_a_server_listens_beyond_loopback_only_with_tls_or_when_told_to(locked, tmp_path, way):
    port = free_ports(1)
    flags = {"not_at_all": [], "insecure": ["--insecure"],
             "with_tls": ["--credentials", locked.certs / "server"]}[way]
    with subprocess.Popen([ROAMTREE, "serve", "--dir", tmp_path, "--listen", f"0.0.0.0:{port}",
                           "--advertise", f"127.0.0.1:{port}", "--join", f"127.0.0.1:{port}", *flags],
                          stderr=subprocess.PIPE, text=True) as server:
        first_line = server.stderr.readline()
        server.kill()
    assert ("Will not listen" if way == "not_at_all" else "Serving") in first_line


@pytest.mark.sanitized
def test_the_status_page_asks_the_other_servers_over_tls(locked):
    page = re.search(r"https://\S+", locked.cluster.log(0))[0]
    context = ssl.create_default_context(cafile=locked.certs / "operator" / "ca.pem")
    context.load_cert_chain(*(locked.certs / "operator" / name for name in ("cert.pem", "key.pem")))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    overview = opener.open(page + "cluster.json", timeout=TIMEOUT_S).read().decode()
    assert all(address in overview for address in locked.addresses)


# At the handshake.


@pytest.mark.sanitized
def test_only_a_certificate_of_this_authority_gets_in(locked, tmp_path):
    roamtree("certs", "--dir", tmp_path)
    outdated = tls_context(locked.certs / "server")
    outdated.maximum_version = ssl.TLSVersion.TLSv1_2
    # The last has no role, though it is the authority's own.
    shutil.copytree(locked.certs / "authority", tmp_path / "roleless")
    (tmp_path / "roleless" / "ca.pem").rename(tmp_path / "roleless" / "cert.pem")
    for context in (tls_context(None), tls_context(tmp_path / "server"), outdated,
                    tls_context(tmp_path / "roleless")):
        with pytest.raises(HungUp):
            Link(locked.addresses[0], context)
    with pytest.raises(HungUp):
        Link(locked.addresses[0])
    locked.link("server")


def test_a_client_cannot_make_itself_a_certificate(locked, tmp_path):
    for signer, gets_in in (("operator", False), ("authority", True)):
        folder = locked.certs / signer
        certificate = folder / ("ca.pem" if gets_in else "cert.pem")
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj",
                        "/OU=server/CN=forged", "-addext", "basicConstraints=CA:FALSE", "-CA",
                        certificate, "-CAkey", folder / "key.pem", "-keyout", "key.pem", "-out",
                        "cert.pem"], cwd=tmp_path, capture_output=True, check=True)
        with (tmp_path / "cert.pem").open("a") as chain:
            chain.write(certificate.read_text())
        try:
            Link(locked.addresses[0], tls_context(tmp_path))
            assert gets_in
        except HungUp:
            assert not gets_in


@pytest.mark.parametrize("role", ROLES[1:])
def test_only_a_server_can_pose_as_one(locked, role):
    # With a host, the certificate is good for listening, as a gateway's is.
    poser = locked.issue(role, f"posing-{role}", "--host", "127.0.0.1")
    with socket.create_server(("127.0.0.1", 0)) as listener, \
            concurrent.futures.ThreadPoolExecutor() as pool:
        listener.settimeout(TIMEOUT_S)
        pool.submit(locked, "read-only", "get", "k", "--timeout", 2, "--cluster",
                    f"127.0.0.1:{listener.getsockname()[1]}", expect=REFUSED)
        try:
            context = tls_context(locked.certs / poser, ssl.PROTOCOL_TLS_SERVER)
            with context.wrap_socket(listener.accept()[0], server_side=True) as victim:
                victim.sendall(GREETING)
                is_believed = victim.recv(8) == b"roamtree"
        except (ssl.SSLError, ConnectionError):
            is_believed = False
    assert is_believed == (role == "server")


# Under load.


def turn_tls_on(fleet, monkeypatch):
    certs = fleet.directory / "certs"
    roamtree("certs", "--dir", certs)
    fleet.credentials = certs / "operator"
    for server in fleet.servers:
        server.flags["--credentials"] = certs / "server"
    # For the load.
    monkeypatch.setenv("ROAMTREE_CREDENTIALS", str(certs / "read-write"))


@pytest.mark.sanitized
def test_kills_pauses_and_partitions_with_tls(new_fleet, monkeypatch):
    fleet = new_fleet(4, switched=True, prepare=lambda fleet: turn_tls_on(fleet, monkeypatch))
    with under_load(fleet) as load:
        load.survive_kill([fleet.home_of("a")])
        load.survive_kill(fleet.servers)

        busiest = fleet.busiest()
        busiest.pause()
        load.await_progress()
        busiest.resume()
        fleet.await_health()

        home = fleet.home_of("a")
        majority = [OUTSIDE] + [other.source for other in fleet.servers if other is not home]
        fleet.switchboard.cut([home.source], majority)
        fleet.switchboard.cut(majority, [home.source])
        load.await_progress()
        fleet.switchboard.heal()
        fleet.await_health()
        # Every link at once, in the middle of whatever record it was carrying.
        fleet.switchboard.hang_up()


def test_the_authority_is_replaced_while_the_cluster_serves(new_fleet, monkeypatch):
    """As docs/security.md says to."""
    fleet = new_fleet(prepare=lambda fleet: turn_tls_on(fleet, monkeypatch))
    old, new = fleet.directory / "certs", fleet.directory / "new"
    roamtree("certs", "--dir", new)
    only_new = (new / "authority" / "ca.pem").read_text()
    both = (old / "authority" / "ca.pem").read_text() + only_new

    def restart_each(certs, authorities):
        (certs / "server" / "ca.pem").write_text(authorities)
        for server in fleet.servers:
            server.kill()
            server.flags["--credentials"] = certs / "server"
            server.start()
            fleet.await_health()

    for role in ("operator", "read-write"):
        (old / role / "ca.pem").write_text(both)
    with under_load(fleet) as load:
        restart_each(old, both)
        load.await_progress()
        restart_each(new, both)
    fleet.credentials = new / "operator"
    restart_each(new, only_new)
    result = fleet("get", "a", "--timeout", 1, "--credentials", old / "read-write", expect=REFUSED)
    assert_one_sentence(result, "it refused these credentials")


def test_a_server_does_not_start_with_a_certificate_that_may_not_dial(locked, tmp_path):
    authority = locked.certs / "authority"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/OU=server/CN=own",
                    "-addext", "basicConstraints=CA:FALSE", "-addext", "extendedKeyUsage=serverAuth",
                    "-CA", authority / "ca.pem", "-CAkey", authority / "key.pem", "-keyout", "key.pem",
                    "-out", "cert.pem"], cwd=tmp_path, capture_output=True, check=True)
    (tmp_path / "ca.pem").write_text((authority / "ca.pem").read_text())
    address = f"127.0.0.1:{free_ports(1)}"
    assert_one_sentence(roamtree("serve", "--dir", tmp_path / "data", "--listen", address, "--join", address,
                                 credentials=tmp_path, expect=BAD_INPUT), "clientAuth")
    assert_one_sentence(roamtree("get", "seat", "--cluster", locked.addresses[0], credentials=tmp_path,
                                 expect=BAD_INPUT), "clientAuth")
    assert_one_sentence(roamtree("gateway", "--cluster", locked.addresses[0], "--listen", address,
                                 credentials=tmp_path, expect=BAD_INPUT), "clientAuth")
