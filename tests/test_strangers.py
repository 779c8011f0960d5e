"""What TLS work a peer can cause at each of the three ports: a server's, a gateway's and HTTP's.

The tests count CPU time and what is answered, so a busy machine cannot fail them.
"""

import contextlib
import ctypes
import os
import re
import resource
import signal
import ssl
import subprocess
from ctypes import c_int, c_void_p
from dataclasses import dataclass
from pathlib import Path

import pytest
from harness import (BAD_INPUT, ROAMTREE, assert_one_sentence, free_ports, pause, roamtree,
                     wait_until)
from hostile import GREETING, connect, frame, protoc, server_id, tls_context

ENDED = (ConnectionError, ssl.SSLError)


@dataclass
class Port:
    address: str
    pid: int
    # A request, and a part of its answer.
    request: bytes
    answer: bytes

    def cpu_s(self, thread=""):
        """Of the whole process, or of one thread."""
        stat = Path(f"/proc/{self.pid}/{thread}stat").read_text().rpartition(")")[2].split()
        return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")

    def answers(self, context):
        with contextlib.suppress(*ENDED), context.wrap_socket(connect(self.address)) as connection:
            connection.sendall(self.request)
            return self.is_answer_in(lambda: connection.recv(4096))
        return False

    def is_answer_in(self, read):
        received = b""
        while self.answer not in received and (more := read()):
            received += more
        return self.answer in received


@pytest.fixture
def certs(tmp_path):
    for folder in ("ours", "theirs"):
        roamtree("certs", "--dir", tmp_path / folder)
    roamtree("certs", "--dir", tmp_path / "ours", "--role", "read-write", "--name", "gateway",
             "--host", "127.0.0.1")
    return tmp_path


@pytest.fixture(params=["server", "gateway", "http"])
def port(request, certs):
    """Of an idle process that has no cluster, and must stop cleanly."""
    first = free_ports(2)
    address, other = f"127.0.0.1:{first}", f"127.0.0.1:{first + 1}"
    command = ["serve", "--dir", certs / "data", "--listen", address, "--join", address, "--http",
               other, "--credentials", certs / "ours" / "server"]
    if request.param == "server":
        query = frame(protoc("encode", b"sender: 1 control { directory_query {} }"))
        # Every packet names its sender.
        talk = address, GREETING + query, protoc("encode", b"sender: %d" % server_id(address))
    elif request.param == "http":
        talk = other, b"GET /healthz HTTP/1.1\r\n\r\n", b"HTTP/1.1 "
    else:
        command = ["gateway", "--cluster", other, "--listen", address, "--tls",
                   certs / "ours" / "gateway", "--client-certificates"]
        talk = address, b"ECHO hello\r\n", b"hello"
    log = certs / "log"
    with log.open("wb") as output, subprocess.Popen([ROAMTREE, *command], stdout=output,
                                                    stderr=output) as process:
        try:
            wait_until(lambda: "Serving" in log.read_text())
            yield Port(talk[0], process.pid, *talk[1:])
        finally:
            process.terminate()
    assert process.returncode == 0, log.read_text()


def der(tag, *parts):
    body = b"".join(parts)
    size = len(body).to_bytes(1 + (len(body) > 255), "big")
    return bytes([tag]) + (size if len(body) < 128 else bytes([128 + len(size)]) + size) + body


def costly_certificate():
    """Its key is a compressed point on a curve of its own, so decoding it takes a square root. That
    costs the square of the power of two in p - 1, which here makes a fifth of a second."""
    integer = lambda value: der(2, value.to_bytes(value.bit_length() // 8 + 1, "big"))
    sequence, oid = lambda *parts: der(0x30, *parts), lambda text: der(6, bytes.fromhex(text))
    p = next(p for p in (k << 645 | 1 for k in range(1, 1 << 16, 2))
             if all(pow(a, p - 1, p) == 1 for a in (2, 3, 5, 7)))
    x = next(x for x in range(2, 999) if pow(x ** 3 + x + 1, (p - 1) // 2, p) == 1)
    point = b"\2" + x.to_bytes((p.bit_length() + 7) // 8, "big")
    curve = sequence(integer(1), sequence(oid("2a8648ce3d0101"), integer(p)),
                     sequence(der(4, b"\1"), der(4, b"\1")), der(4, point), integer(1 << 300 | 1),
                     integer(1))
    key = sequence(sequence(oid("2a8648ce3d0201"), curve), der(3, b"\0" + point))
    algorithm, date = sequence(oid("2a8648ce3d040302")), der(0x17, b"200101000000Z")
    return sequence(sequence(integer(1), algorithm, sequence(), sequence(date, date), sequence(), key),
                    algorithm, der(3, b"\0"))


def add_costly_certificates(folder, count):
    with (folder / "cert.pem").open("a") as file:
        file.write(ssl.DER_cert_to_PEM_cert(costly_certificate()) * count)
    return folder


@pytest.mark.sanitized
def test_costly_certificates_are_refused_before_they_are_decoded(port, certs):
    stranger = tls_context(add_costly_certificates(certs / "theirs" / "read-only", 5))
    before = port.cpu_s()
    for _ in range(7):
        assert not port.answers(stranger)
    assert port.cpu_s() - before < 1
    assert port.answers(tls_context(certs / "ours" / "read-only"))


def test_credentials_that_others_would_refuse_are_named_at_the_start(certs):
    folder = add_costly_certificates(certs / "ours" / "read-only", 1)
    result = roamtree("get", "k", "--cluster", "127.0.0.1:1", "--credentials", folder,
                      expect=BAD_INPUT)
    assert_one_sentence(result, "cert.pem", "name a curve")


def test_only_cheap_key_exchanges_are_offered(port, certs):
    context = tls_context(certs / "ours" / "read-only")
    for curve, is_offered in (("prime256v1", True), ("secp384r1", False), ("secp521r1", False)):
        context.set_ecdh_curve(curve)
        assert port.answers(context) == is_offered


@pytest.mark.parametrize("port", ["server", "gateway"], indirect=True)
def test_the_thread_that_serves_does_not_compute_handshakes(port, certs):
    stranger, serving = tls_context(certs / "theirs" / "read-only"), f"task/{port.pid}/"
    all_before, serving_before = port.cpu_s(), port.cpu_s(serving)
    while port.cpu_s() - all_before < 1:
        assert not port.answers(stranger)
    assert port.cpu_s(serving) - serving_before < 0.7 * (port.cpu_s() - all_before)


def is_answered_after_key_updates(port, credentials, count):
    """Python's own TLS cannot send them. They and the request leave in one write."""
    libssl = ctypes.CDLL("libssl.so.3")

    def call(name, *arguments, result=c_int):
        function = getattr(libssl, name)
        function.restype = result
        return function(*arguments)

    def make(name, *arguments):
        return c_void_p(call(name, *arguments, result=c_void_p))

    context = make("SSL_CTX_new", make("TLS_client_method"))
    assert call("SSL_CTX_use_certificate_chain_file", context, bytes(credentials / "cert.pem")) == 1
    assert call("SSL_CTX_use_PrivateKey_file", context, bytes(credentials / "key.pem"), 1) == 1
    tls, buffer = make("SSL_new", context), ctypes.create_string_buffer(count * 32 + 4096)
    with connect(port.address) as connection:
        connection.setblocking(True)
        call("SSL_set_fd", tls, connection.fileno())
        assert call("SSL_connect", tls) == 1
        memory = make("BIO_new", make("BIO_s_mem"))
        call("SSL_set0_wbio", tls, memory)
        for _ in range(count):
            assert call("SSL_key_update", tls, 0) == 1 and call("SSL_do_handshake", tls) == 1
        call("SSL_write", tls, port.request, len(port.request))
        take = lambda name, source: ctypes.string_at(buffer, max(call(name, source, buffer, len(buffer)), 0))
        with contextlib.suppress(ConnectionError):
            connection.sendall(take("BIO_read", memory))
        return port.is_answer_in(lambda: take("SSL_read", tls))


@pytest.mark.sanitized
def test_a_key_may_be_changed_but_not_without_end(port, certs):
    holder = certs / "ours" / "read-only"
    assert is_answered_after_key_updates(port, holder, 2)
    assert not is_answered_after_key_updates(port, holder, 2000)
    assert port.answers(tls_context(holder))


@pytest.mark.sanitized
@pytest.mark.parametrize("port", ["gateway"], indirect=True)
def test_a_gateway_screens_tls_1_2_too(port, certs):
    honest = tls_context(certs / "ours" / "read-only")
    costly = tls_context(add_costly_certificates(certs / "ours" / "read-write", 5))
    honest.maximum_version = costly.maximum_version = ssl.TLSVersion.TLSv1_2
    assert port.answers(honest)
    assert not port.answers(costly)


@pytest.mark.parametrize("port", ["gateway"], indirect=True)
def test_a_certificates_curve_need_not_be_one_of_the_key_exchanges(port, certs):
    holder, authority = certs / "wide", certs / "ours" / "authority"
    holder.mkdir()
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-384",
                    "-nodes", "-subj", "/OU=read-only/CN=wide", "-keyout", holder / "key.pem", "-out",
                    holder / "cert.pem", "-CA", authority / "ca.pem", "-CAkey", authority / "key.pem"],
                   check=True, capture_output=True)
    context = tls_context(holder)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    assert port.answers(context)
    context.set_ecdh_curve("secp384r1")
    assert not port.answers(context)


def test_a_flood_of_http_connections_is_turned_away_without_a_thread_for_each(cluster, new_gateway):
    """One that had a thread is shut down in order. One that is closed unread is reset."""
    def was_reset(connection):
        try:
            connection.recv(1)
        except ConnectionResetError:
            return True
        return False

    if int(Path("/proc/sys/net/core/somaxconn").read_text()) < 1024:
        pytest.skip("a listener's queue is short here")
    address = f"127.0.0.1:{free_ports(1)}"
    process = new_gateway(cluster, "--http", address).process
    with contextlib.ExitStack() as held:
        pause(process)
        try:
            flood = [held.enter_context(connect(address, "127.0.0.9")) for _ in range(700)]
            for connection in flood:
                connection.sendall(b"GET /")
            probe = held.enter_context(connect(address))
            probe.sendall(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
        finally:
            process.send_signal(signal.SIGCONT)
        assert probe.recv(100).startswith(b"HTTP/1.1 ")
        assert sum(map(was_reset, flood[:600])) > 300


def test_one_host_cannot_take_all_of_a_gateways_descriptors(cluster, new_gateway, tmp_path):
    (tmp_path / "password").write_text("open sesame\n")
    gateway = new_gateway(cluster, "--password-file", tmp_path / "password")
    resource.prlimit(gateway.process.pid, resource.RLIMIT_NOFILE, (256, 256))
    strangers = [gateway.wire(source="127.0.0.9") for _ in range(256)]
    assert gateway.wire()("AUTH", "open sesame") == "OK"
    for stranger in strangers:
        stranger.close()


def test_a_gateway_serves_its_clients_before_it_reads_all_that_strangers_sent(cluster, new_gateway,
                                                                              tmp_path):
    (tmp_path / "password").write_text("open sesame\n")
    gateway = new_gateway(cluster, "--password-file", tmp_path / "password")
    strangers = [gateway.wire(source="127.0.0.9") for _ in range(100)]
    client = gateway.wire()
    assert client("AUTH", "open sesame") == "OK"

    pause(gateway.process)
    try:
        for stranger in strangers:
            stranger.socket.sendall(b"PING\r\n" * 5000)
        client.send(["INFO"])
    finally:
        gateway.process.send_signal(signal.SIGCONT)
    assert int(re.search(r"total_commands_processed:(\d+)", client.read())[1]) < 100_000
    for stranger in strangers:
        assert stranger.read().code == "NOAUTH"
        stranger.close()
