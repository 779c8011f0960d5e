"""Tries each thing that the gateway forbids."""

import os
import resource
import ssl

import pytest
import redis
from gateway import encode
from harness import (BAD_INPUT, MAX_VALUE_BYTES, NO, assert_one_sentence, free_ports, roamtree,
                     wait_until)

# A connection that the gateway ends may be noticed at any step.
REJECTED = (ConnectionError, ssl.SSLError)


@pytest.fixture
def password(tmp_path):
    """The flags that ask for it."""
    (tmp_path / "password").write_text("open sesame\n")
    return "--password-file", tmp_path / "password"


@pytest.fixture
def certs(tmp_path):
    return make_certs(tmp_path / "certs")


def make_certs(folder):
    roamtree("certs", "--dir", folder)
    roamtree("certs", "--dir", folder, "--role", "read-write", "--name", "gateway", "--host",
             "127.0.0.1")
    return folder


def tls(certs, holder=None):
    """Trusts that authority, and shows the certificate in the holder's folder, if any."""
    context = ssl.create_default_context(cafile=certs / "gateway" / "ca.pem")
    if holder:
        context.load_cert_chain(holder / "cert.pem", holder / "key.pem")
    return context


@pytest.mark.sanitized
def test_nothing_is_done_or_told_before_the_password(cluster, new_gateway, password, key):
    gateway = new_gateway(cluster, *password)
    wire = gateway.wire()
    names = set(gateway.redis(password="open sesame").command()) - {"auth", "hello", "quit"}
    replies = wire.pipeline(*((name, key, "x") for name in names), ("HELLO", 3), ("NONSENSE",))
    assert {reply.code for reply in replies} == {"NOAUTH"}
    cluster("get", key, expect=NO)

    assert wire("AUTH", "admin", "open sesame").code == "WRONGPASS"
    assert wire("HELLO", 3, "AUTH", "default", "open").code == "WRONGPASS"
    assert wire("GET", key).code == "NOAUTH"
    assert wire("HELLO", 3, "AUTH", "default", "open sesame")["proto"] == 3
    assert wire("SELECT", 0) == "OK"
    assert wire("SET", key, "x" * MAX_VALUE_BYTES) == "OK"
    with pytest.raises((redis.AuthenticationError, redis.ResponseError)):
        gateway.redis(password="wrong").get(key)


def test_a_guesser_gets_three_tries(cluster, new_gateway, password):
    wire = new_gateway(cluster, *password).wire()
    wire.send(("AUTH", "a"), ("AUTH", ""), ("AUTH", "open sesame\n"), ("AUTH", "open sesame"))
    assert [wire.read().code for _ in range(3)] == ["WRONGPASS"] * 3
    assert wire.is_at_end()


def test_a_stranger_may_not_send_much_or_stay_long(cluster, new_gateway, password, certs):
    gateway = new_gateway(cluster, *password, "--tls", certs / "gateway", "--client-timeout", 3)
    user = gateway.wire(tls=tls(certs))
    assert user("AUTH", "open sesame") == "OK"
    assert "Protocol error" in gateway.wire(tls=tls(certs))("AUTH", "x" * 5000)
    without_handshake, without_password = gateway.wire(), gateway.wire(tls=tls(certs))
    assert without_handshake.is_at_end() and without_password.is_at_end()
    assert user("PING") == "PONG"


@pytest.mark.sanitized
def test_real_clients_over_tls_to_a_cluster_with_tls(new_cluster, new_gateway, password):
    cluster = new_cluster(3, "--tls")
    certs = make_certs(cluster.directory / "certs")
    own = certs / "gateway"
    gateway = new_gateway(cluster, "--credentials", own, "--tls", own, *password, host="0.0.0.0")
    client = gateway.redis(password="open sesame", ssl=True, ssl_ca_certs=own / "ca.pem",
                           ssl_check_hostname=True)
    assert client.set("seat", "a" * MAX_VALUE_BYTES)
    assert client.mget(["seat"] * 1000) == [b"a" * MAX_VALUE_BYTES] * 1000
    assert gateway.tool("redis-cli", "--tls", "--cacert", own / "ca.pem", "-a", "open sesame",
                        "DEL", "seat").stdout == "1\n"
    with pytest.raises(REJECTED + (KeyError, UnicodeDecodeError)):
        gateway.wire()("AUTH", "open sesame")

    # It can lend no more than it has.
    reader = new_gateway(cluster, "--credentials", certs / "read-only").wire()
    assert reader("SET", "seat", "bob").code == "NOPERM"
    assert reader("GET", "seat") is None


@pytest.mark.sanitized
def test_client_certificates(cluster, new_gateway, certs, tmp_path, key):
    gateway = new_gateway(cluster, "--tls", certs / "gateway", "--client-certificates")
    for holder in (None, make_certs(tmp_path / "others") / "read-write"):
        with pytest.raises(REJECTED):
            gateway.wire(tls=tls(certs, holder))("SET", key, "mallory")

    writer = gateway.wire(tls=tls(certs, certs / "read-write"))
    reader = gateway.wire(tls=tls(certs, certs / "read-only"))
    assert writer("SET", key, "alice", "NX") == "OK"
    replies = reader.pipeline(
        ("SET", key, "x"), ("SETNX", key, "x"), ("SETEX", key, 1, "x"), ("PSETEX", key, 1, "x"),
        ("GETSET", key, "x"), ("DEL", key), ("UNLINK", key), ("GETDEL", key),
        ("DELIFEQ", key, "alice"), ("RT.ONCE", reader("RT.ID"), "DEL", key))
    assert {reply.code for reply in replies} == {"NOPERM"}
    assert reader("GET", key) == "alice"


def test_it_stays_on_loopback_unless_it_is_locked(cluster, new_gateway, password, certs):
    for flags in [(), password, ("--tls", certs / "gateway")]:
        result = cluster("gateway", "--listen", f"0.0.0.0:{free_ports(1)}", *flags,
                         expect=BAD_INPUT)
        assert_one_sentence(result, "--tls", "--insecure")
    assert new_gateway(cluster, "--insecure", host="0.0.0.0").wire()("PING") == "PONG"


def test_it_does_not_start_with_a_lock_that_cannot_work(cluster, certs, tmp_path):
    (tmp_path / "empty").touch()
    for flags, word in [(("--password-file", tmp_path / "empty"), "--password-file"),
                        (("--password-file", tmp_path / "absent"), "--password-file"),
                        (("--client-certificates",), "--tls"),
                        (("--tls", tmp_path), "ca.pem"),
                        (("--tls", certs / "read-write"), "--host"),
                        (("--credentials", tmp_path), "ca.pem")]:
        assert_one_sentence(cluster("gateway", *flags, expect=BAD_INPUT), word)


def test_connections_are_bounded_for_each_host_and_in_all(cluster, new_gateway):
    gateway = new_gateway(cluster, "--max-per-host", 2, "--max-connections", 3)
    wires = [gateway.wire(source="127.0.0.2") for _ in range(2)]
    assert gateway.wire(source="127.0.0.2").is_at_end()
    wires.append(gateway.wire(source="127.0.0.3"))
    assert gateway.wire(source="127.0.0.4").is_at_end()
    assert [wire("PING") for wire in wires] == ["PONG"] * 3
    assert "Rejected 127.0.0.4 for lack of room" in gateway.log.read_text()

    wires[0].close()
    wait_until(lambda: "connected_clients:2" in wires[1]("INFO"))
    assert gateway.wire(source="127.0.0.2")("PING") == "PONG"


@pytest.mark.sanitized
@pytest.mark.parametrize("stream", [b"*1\r\n$2000000000\r\n", b"*2000000000\r\n", b"x" * 100_000,
                                    encode("SET", "k", "v" * 2_000_000), b"*1\r\n:1\r\n"],
                         ids=["string", "array", "line", "value", "type"])
def test_a_bad_frame_costs_only_its_connection(gateway, stream):
    bystander, wire = gateway.wire(), gateway.wire()
    wire.socket.sendall(stream)
    # Redis would take the large value.
    code = "UNSUPPORTED" if b"SET" in stream else "ERR"
    assert wire.read().startswith(code + " Protocol error")
    assert wire.is_at_end()
    assert bystander("PING") == "PONG"


def test_a_web_page_cannot_post_commands(cluster, gateway):
    wire = gateway.wire()
    wire.socket.sendall(b"POST / HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\nSET posted x\r\n")
    assert "HTTP" in wire.read()
    assert wire.is_at_end()
    cluster("get", "posted", expect=NO)


def test_a_client_that_never_reads_is_held_back_and_then_dropped(cluster, new_gateway, key):
    gateway = new_gateway(cluster, "--client-timeout", 2)
    bystander, glutton = gateway.wire(), gateway.wire()
    assert bystander("SET", key, "v" * MAX_VALUE_BYTES) == "OK"
    # All of it would be 16 GB of replies.
    with pytest.raises(ConnectionError):
        for _ in range(10_000):
            glutton.send(("MGET", *[key] * 100))
    assert gateway.peak_memory_mib() < 200
    assert bystander("STRLEN", key) == MAX_VALUE_BYTES


def test_many_clients_that_never_read_share_one_bound(cluster, new_gateway, key):
    gateway = new_gateway(cluster, "--max-buffer-mib", 64)
    bystander = gateway.wire()
    assert bystander("SET", key, "v" * MAX_VALUE_BYTES) == "OK"
    # Each asks for 48 MiB, and would be allowed most of it if it were alone.
    gluttons = [gateway.wire() for _ in range(60)]
    for glutton in gluttons:
        glutton.send(*[("MGET", *[key] * 1024)] * 3)
    wait_until(lambda: gateway.log.read_text().count("hold too much") >= 55)
    assert gateway.peak_memory_mib() < 700
    assert bystander("STRLEN", key) == MAX_VALUE_BYTES


def test_commands_that_wait_for_the_budget_of_rows_all_get_their_turn(gateway, key):
    wires = [gateway.wire() for _ in range(60)]
    for wire in wires:
        wire.send(*[("EXISTS", *(f"{key}{number}" for number in range(1024)))] * 2)
    assert [wire.read() for wire in wires for _ in range(2)] == [0] * 120


def test_idle_connections_leave_descriptors_for_links_to_the_cluster(cluster, gateway, key):
    resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, (128, 128))
    first, *others = [gateway.wire() for _ in range(200)]
    wait_until(lambda: len(os.listdir(f"/proc/{gateway.process.pid}/fd")) >= 96)
    assert first("SET", key, "v") == "OK"
    assert others[-1].is_at_end()
