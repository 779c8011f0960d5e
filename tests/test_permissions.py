"""Each forbidden thing is tried on real servers, beside a control that has the right to do it."""

import os
import re
import select
import struct
import time
from pathlib import Path

import pytest
from harness import POLICIES, TIMEOUT_S, wait_until
from hostile import ROLES, HungUp, Link, Locked, field, frame, protoc, server_id, tls_context

YEAR_MS = 365 * 24 * 3600 * 1000


def write(key, value, session=None, sequence=1, acknowledged=0, kind="PUT", created_ms=None):
    return (f'key: "{key}" write {{ kind: {kind} value: "{value}" session_id {{ '
            f"session: {session or time.time_ns()} sequence: {sequence} acknowledged: {acknowledged} "
            f"created_ms: {created_ms or int(time.time() * 1000)} }} }}")


def assert_forbidden(locked, holder, text, what, address=None):
    """The server hangs up without an answer, and its log says why."""
    address = address or locked.addresses[0]
    log = lambda: locked.cluster.log(locked.addresses.index(address))
    before = len(log())
    link = locked.link(holder, address)
    link.send(text + " control { directory_query {} }")
    with pytest.raises(HungUp):
        link.receive()
    assert f"from {holder}, which sent {what};" in log()[before:]


# Messages.

# What is named in the log: the least role that may send it, the message, and its answer if any.
MESSAGES = {
    "Packet.replication": ("server", "replication { group: 1 snapshot_ack { transfer: 1 } }", None),
    "Packet.moves": ("server", "moves { sender { group: 1 } recorded { group: 1 } }", None),
    "Continuation.check": ("read-only", "continuations { group: 1 timeout_ms: 60000 check {} }", "replies"),
    "Continuation.dates_query": ("read-only", "continuations { timeout_ms: 60000 dates_query {} }", "replies"),
    "Continuation.count": ("read-only", "continuations { timeout_ms: 60000 count {} }", "replies"),
    "Continuation.forecast": ("read-write", "continuations { timeout_ms: 60000 forecast {} }", "replies"),
    "Packet.replies": ("server", "replies { call: 1 }", None),
    "Packet.nearest_ms": ("server", "nearest_ms: 1", None),
    "ControlMessage.hello": ("server", 'control { hello { server { address: "x:1" } } }', None),
    "ControlMessage.directory_answer": ("server", "control { directory_answer {} }", None),
    "ControlMessage.roll_call": ("server", "control { roll_call { nonce: 1 } }", None),
    "ControlMessage.roll_answer": ("server", "control { roll_answer {} }", None),
    "ControlMessage.report": ("server", "control { report {} }", None),
    "ControlMessage.planner_advice": ("server", "control { planner_advice {} }", None),
    "ControlMessage.not_planner": ("server", "control { not_planner {} }", None),
    "ControlMessage.init_request": ("operator", "control { init_request {} }", "verdict"),
    "ControlMessage.drain_request": ("operator", "control { drain_request {} }", "verdict"),
    "ControlMessage.reset_time": ("operator", "control { reset_time {} }", None),
    "ControlMessage.set_topology": ("operator", "control { set_topology {} }", "verdict"),
    "ControlMessage.topology_notice": ("server", "control { topology_notice {} }", None),
    "ControlMessage.status_query": ("operator", "control { status_query {} }", "server_status"),
    "ControlMessage.audit_query": ("operator", "control { audit_query {} }", "audit_answer"),
    "Continuation.inspect": ("operator", "continuations { timeout_ms: 60000 inspect {} }", "replies"),
}


@pytest.mark.sanitized
@pytest.mark.parametrize("what", MESSAGES)
def test_each_kind_of_message_needs_its_role(locked, what):
    least, text, answer = MESSAGES[what]
    for role in ROLES[:ROLES.index(least)]:
        assert_forbidden(locked, role, text, what)
    link = locked.link(least)
    link.send(text)
    if answer:
        link.await_words(answer)
    link.catch_up()


@pytest.mark.parametrize("way", ["direct", "forwarded", "relayed", "by_the_top_branch"])
@pytest.mark.parametrize("kind", ["PUT", "INSERT", "DELETE", "LOAD"])
def test_a_read_only_client_cannot_write_by_any_way(locked, key, kind, way):
    if kind == "DELETE":
        locked("read-write", "put", key, "ann")
    read = lambda: locked("read-only", "get", key, expect=None).stdout
    before = read()
    home, group = locked.home_of(key)
    other = next(address for address in locked.addresses if address != home)
    address, route = {"direct": (home, f"group: {group}"),
                      "forwarded": (other, f"group: {group}"),
                      "relayed": (other, f"group: {group} relay_to: {server_id(home)}"),
                      "by_the_top_branch": (other, "group: 0")}[way]
    value = packed_row(key, "bob") if kind == "LOAD" else "bob"
    continuation = f"{route} {write(key, value, kind=kind)}"
    for policy in range(len(POLICIES)):
        assert_forbidden(locked, "read-only", f"continuations {{ policy: {policy} {continuation} }}",
                         "Continuation.write", address)
    assert read() == before
    assert "status" not in locked.link("read-write", address).call(continuation)
    assert read() == ("" if kind == "DELETE" else "bob\n")


@pytest.mark.parametrize("what, text", [
    ("Write.Kind.PREPARE", "write { kind: PREPARE }"),
    ("Write.Kind.RESOLVE", "write { kind: RESOLVE }"),
    ("Write.coordination", "write { kind: ATOMIC coordination: 'x' }"),
    ("Continuation.outcome_query", "outcome_query {}"), ("Continuation.pins_seen", "pins_seen: 0")])
def test_a_client_can_take_no_part_in_deciding_an_atomic(locked, key, what, text):
    home, group = locked.home_of(key)
    other = next(address for address in locked.addresses if address != home)
    for role in ("read-write", "operator"):
        for address, route in (home, ""), (other, f"relay_to: {server_id(home)}"):
            packet = f'continuations {{ key: "{key}" group: {group} {route} {text} }}'
            assert_forbidden(locked, role, packet, what, address)


def packed_row(key, value):
    """See docs/formats/node.md. The key's size is doubled, and given two bytes."""
    sizes = [0, 2 * len(key) % 128 + 128, 2 * len(key) // 128, len(value)]
    return "".join(f"\\{size:03o}" for size in sizes) + key + value


def test_a_client_cannot_write_the_top_branch(new_cluster):
    locked = Locked(new_cluster(3, "--tls"))
    groups = locked.cluster.status()["groups"]
    top = groups[0]["leader"]
    route = ('moves { sender { group: 1 } to_group: 0 '
             'record { low: "x" high: "y" group: 1 epoch: 1000 } }')

    def top_branch():
        reply = locked.link("read-only", top).call("fetch { top: true from_home: true level: 0 }")
        return re.search(r'node: ".*"', reply)[0]

    before = top_branch()
    for role in ROLES[:-1]:
        assert_forbidden(locked, role, route, "Packet.moves", top)
    # A write that is addressed to the top branch is only shown the way.
    locked.link("read-write", top).call("group: 0 " + write("x", "ann"))
    assert locked("read-only", "get", "x").stdout == "ann\n"
    assert top_branch() == before
    locked.link("server", top).send(route)
    wait_until(lambda: top_branch() != before)


# Posing as somebody else. The same message from a server, or under the victim's own name, shows
# what the attack would do.


@pytest.mark.parametrize("what", ["Packet.replies", "Continuation.path"])
def test_a_client_cannot_have_a_reply_sent_to_another(locked, key, what):
    home, group = locked.home_of(key)
    victim, server = locked.link("server", home), locked.link("server", home)
    text = {"Packet.replies": "replies { updates { base: 1 }",
            "Continuation.path": f'continuations {{ key: "{key}" group: {group} timeout_ms: 60000'}[what]
    text += f" call: 77 path: {victim.sender} }}"
    for role in ROLES[:-1]:
        assert_forbidden(locked, role, text, what, home)
    assert "call: 77" not in victim.catch_up()
    server.send(text)
    victim.await_words("call: 77")


@pytest.mark.parametrize("same_holder", [False, True])
def test_a_client_cannot_take_anothers_mail(locked, key, same_holder):
    victim = locked.link(locked.issue("read-write", "ann"))
    thief = locked.link(locked.issue("read-write", "ann" if same_holder else "bob"),
                        sender=victim.sender)
    links = {link.socket: link for link in (victim, thief)}

    def next_to_get_a_reply():
        while True:
            ready = [each for each in links if each.pending()] or select.select(links, [], [], TIMEOUT_S)[0]
            if "replies" in links[ready[0]].receive():
                return links[ready[0]]

    # An ID's mail takes the link on which it last spoke, so the thief speaks while a write commits.
    session, interruption = time.time_ns(), thief.encode("")
    stolen = 0
    for sequence in range(1, 51):
        put = write(key, "ann", session, sequence=sequence)
        victim.send(f"continuations {{ call: {sequence} timeout_ms: 60000 {put} }}")
        thief.write(interruption)
        stolen += next_to_get_a_reply() is thief
    assert (stolen > 0) == same_holder


@pytest.mark.parametrize("role", ROLES)
def test_a_client_cannot_take_a_servers_id(locked, role):
    # Mail for a server with a lower ID takes the newest link that it opened.
    victim, target = sorted(locked.addresses, key=server_id)[:2]
    link = Link(target, tls_context(locked.certs / role), sender=server_id(victim))
    link.send("control { directory_query {} }")
    # Only another server is told the steady clock.
    assert ("steady_ms" in link.receive()) == (role == "server")


@pytest.mark.parametrize("same_holder", [False, True])
def test_a_client_cannot_spoil_anothers_retries(locked, key, same_holder):
    session = time.time_ns()
    victim = locked.link(locked.issue("read-write", "ann"))
    other = locked.link(locked.issue("read-write", "ann" if same_holder else "bob"),
                        locked.addresses[1])
    first = write(key, "ann", session, sequence=1, kind="INSERT")
    assert "status" not in victim.call(first)
    other.call(write(key, "bob", session, sequence=1000, acknowledged=1000, kind="INSERT"))
    # By way of another server, which must know the session by the same alias.
    retry = locked.link("ann", locked.addresses[2]).call(first)
    assert "ID_TOO_OLD" in retry if same_holder else "status" not in retry


def test_a_clients_clock_moves_no_time(new_cluster):
    locked = Locked(new_cluster(3, "--tls"))
    next_year_ms = int(time.time() * 1000) + YEAR_MS
    home, group = locked.home_of("k")

    def groups_time_ms():
        return field("time_ms", locked.link("read-write", home).call(write("k", "v", created_ms=1)))

    assert "ID_FROM_FUTURE" in locked.link("read-write", home).call(
        write("k", "v", created_ms=next_year_ms))
    for role in ROLES[:-1]:
        assert_forbidden(locked, role, f"steady_ms: {next_year_ms}", "Packet.steady_ms", home)
    assert groups_time_ms() < next_year_ms - YEAR_MS / 2

    def clock_of(address):
        """The ID of its steady clock is the fifth number of its note."""
        for lock in locked.cluster.directory.rglob("lock"):
            name = f"{lock.stat().st_dev}-{lock.stat().st_ino}.clock.token"
            note = Path(f"/dev/shm/roamtree-{os.geteuid()}", name).read_bytes()
            if (start := note.find(struct.pack("<Q", server_id(address)))) >= 0:
                steady_id = struct.unpack_from("<5Q", note, start)[4]
                return f"sender: {server_id(address)} steady_id: {steady_id}"
        raise AssertionError(f"{address} has no clock note")

    # Those who can speak for a majority can.
    others = [clock_of(address) for address in locked.addresses if address != home]

    def has_moved():
        writer = locked.link("server", home)
        lies = [protoc("encode", f"{other} steady_ms: {next_year_ms} feature_level: 999".encode())
                for other in others]
        writer.write(b"".join(map(frame, lies)) + writer.encode(
            f"continuations {{ group: {group} timeout_ms: 60000 {write('k', 'v')} }}"))
        return groups_time_ms() >= next_year_ms

    wait_until(has_moved)
