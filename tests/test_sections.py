"""Sections of flat calls, written from docs/formats/wire.md, against real servers with TLS."""

import contextlib
import io
import struct
import time

import pytest
from harness import MAX_VALUE_BYTES, PATIENTLY, lines, wait_until
from hostile import FIXED_BYTES, VARINT, HungUp, Locked, frame, server_id, tls_context
from test_costly_requests import ALLOWED_MIB, flood, forget_peak, peak_mib
from test_floods import FLOODER, Flood
from test_prefixes import SECRET, Team, logs

LOOKUP, SCAN, REVERSE_SCAN, PUT, INSERT, DELETE = range(6)
DIRECT, TO_RELAY, FROM_RELAY = range(3)
DONE, NO, UNAVAILABLE, OVERLOADED, _, MALFORMED, IN_DOUBT, _, ID_TOO_OLD = range(9)
REPLIES, ANSWER_SECTIONS = 5, 18
WAYS = ["direct", "relayed", "forwarded"]


def call(kind, key, value="", sequence=1):
    encoded = struct.pack("<QBBHHH", 1, kind, 0, len(key), len(value), 0) + (key + value).encode()
    return encoded + (struct.pack("<QQQ", 5, sequence, int(time.time() * 1000)) if kind >= PUT else b"")


def section(calls, group, way=DIRECT, peer=0, owner=0, session=None, acknowledged=0):
    body = struct.pack("<QQIIIHHHHBBBBQQ", peer, 0, group, 0, owner, 60000, 0, 1, 0, way, 0, 0, 1,
                       session or time.time_ns(), acknowledged) + calls
    size = len(body)
    return bytes([0x8A, 0x01, size & 0x7F | 0x80, size >> 7 & 0x7F | 0x80, size >> 14]) + body


def fields(message):
    stream = io.BytesIO(message)

    def varint():
        byte = stream.read(1)[0]
        return byte if byte < 128 else byte - 128 + 128 * varint()

    while stream.tell() < len(message):
        number, form = divmod(varint(), 8)
        yield number, varint() if form == VARINT else stream.read(FIXED_BYTES.get(form) or varint())


def ask_once(link, encoded):
    """The status and the value of the first answer, whichever form it has."""
    link.write(frame(struct.pack("<BQBQ", 0x09, link.cluster, 0x11, link.sender) + encoded))
    while True:
        for number, body in fields(link.read_packet()):
            if number == REPLIES:
                reply = dict(fields(body))
                return reply.get(2, DONE), reply.get(3, b"") + reply.get(4, b"")
            if number == ANSWER_SECTIONS:
                _, size, status, _ = struct.unpack_from("<QIBB", body, 24)
                return status, body[38:38 + size]


def ask(link, encoded):
    while (answer := ask_once(link, encoded))[0] in (UNAVAILABLE, OVERLOADED, IN_DOUBT):
        pass
    return answer


def route(locked, key, way):
    """The address to send to, and the header's fields."""
    home, group = locked.home_of(key)
    other = next(address for address in locked.addresses if address != home)
    relay = {"way": TO_RELAY, "peer": server_id(home)} if way == "relayed" else {}
    return home if way == "direct" else other, {"group": group, **relay}


@pytest.mark.parametrize("way", WAYS)
def test_a_read_only_client_reads_but_cannot_write(locked, key, way):
    address, header = route(locked, key, way)
    assert ask(locked.link("read-write", address), section(call(PUT, key, "ann"), **header))[0] == DONE
    for kind in PUT, INSERT, DELETE:
        with pytest.raises(HungUp):
            ask(locked.link("read-only", address),
                section(call(LOOKUP, key) + call(kind, key, "bob"), **header))
    assert ask(locked.link("read-only", address), section(call(LOOKUP, key), **header)) == (DONE, b"ann")


@pytest.mark.parametrize("claim", [{"way": FROM_RELAY, "peer": 2}, {"owner": 1}])
def test_only_a_server_speaks_for_others(locked, key, claim):
    address, header = route(locked, key, "direct")
    encoded = section(call(LOOKUP, key), **header, **claim)
    with pytest.raises(HungUp):
        ask(locked.link("operator", address), encoded)
    assert ask(locked.link("server", address), encoded)[0] == NO


@pytest.mark.parametrize("same_holder", [False, True])
def test_a_client_cannot_spoil_anothers_retries(locked, key, same_holder):
    home, direct = route(locked, key, "direct")
    relay, relayed = route(locked, key, "relayed")
    session, first = time.time_ns(), call(INSERT, key, "ann")
    victim = locked.issue("read-write", "ann")
    other = locked.issue("read-write", "ann" if same_holder else "bob")
    assert ask(locked.link(victim, home), section(first, session=session, **direct))[0] == DONE
    ask(locked.link(other, relay), section(call(INSERT, key, "bob", sequence=1000), session=session,
                                           acknowledged=1000, **relayed))
    retry = ask(locked.link(victim, relay), section(first, session=session, **relayed))
    assert retry[0] == (ID_TOO_OLD if same_holder else DONE)


@pytest.mark.parametrize("way", WAYS)
def test_a_holder_keeps_to_its_prefixes(locked, way):
    team = Team(locked, f"team-{time.time_ns()}")
    address, header = route(locked, team.own + "1", way)
    link = locked.link(team.name, address)
    before = team.rows()
    assert ask(link, section(call(LOOKUP, team.own + "1"), **header)) == (DONE, b"mine")
    for forbidden in (call(LOOKUP, team.other + "1"), call(SCAN, team.own, team.shared),
                      call(REVERSE_SCAN, team.shared + "2", team.own), call(DELETE, team.shared + "1")):
        status, words = ask(link, section(forbidden, **header))
        assert status == MALFORMED and SECRET.encode() not in words
    assert team.rows() == before
    assert f"may not read '{team.other}1'" in logs(locked)


@pytest.fixture
def stocked(new_cluster):
    cluster = new_cluster(3, "--tls")
    rows = [(b"large%03d" % number, b"v" * MAX_VALUE_BYTES) for number in range(100)]
    cluster("load", "-", *PATIENTLY, stdin=lines([*rows, (b"small", b"v")]))
    return Locked(cluster)


COSTLY = {"lookups": call(LOOKUP, "small"), "large values": call(LOOKUP, "large000"),
          "scans": call(SCAN, "large")}


def test_no_packet_of_sections_takes_much_memory(stocked):
    for way in WAYS:
        address, header = route(stocked, "large", way)
        for name, calls in {**COSTLY, "nothing": b""}.items():
            for count in 1, 1024:
                for server in stocked.cluster.servers:
                    forget_peak(server["pid"])
                before = {server["pid"]: peak_mib(server["pid"]) for server in stocked.cluster.servers}
                flood(address, tls_context(stocked.certs / "read-only"),
                      section(calls * count, **header), 6_000_000)
                for pid, mib in before.items():
                    assert peak_mib(pid) - mib < ALLOWED_MIB, (way, name, count)
    stocked("read-write", "put", "k", "v", *PATIENTLY)


@pytest.mark.parametrize("what", COSTLY)
def test_a_flood_of_sections_has_no_modest_call_refused(stocked, what):
    routes = [route(stocked, "small", way) for way in ("direct", "relayed")]
    links = [(stocked.link("read-write", address), header) for address, header in routes]
    with contextlib.ExitStack() as held:
        floods = [held.enter_context(contextlib.closing(Flood(
            stocked.link("read-only", address, source=FLOODER),
            encoded=section(COSTLY[what] * 1000, **header) * 10))) for address, header in routes]
        wait_until(lambda: all(each.packets_sent > 50 for each in floods))
        for link, header in links * 6:
            assert ask_once(link, section(call(LOOKUP, "small"), **header))[0] != OVERLOADED
        assert all(each.is_alive() for each in floods)
