"""Once a gateway has answered a command on a key, no write to it that was given up earlier takes
effect."""

import collections
import contextlib
import ctypes
import signal
import socket
import ssl
import struct
import time

import pytest
from harness import pause, request_id, wait_until
from test_gateway_security import make_certs, tls

SEATS = [f"seat{number:03}" for number in range(120)]
SO_ATTACH_FILTER = 26


def hold(number, seat):
    """Each kind of write in turn."""
    return [("SET", seat, "held"), ("RT.ONCE", request_id(), "SET", seat, "held"),
            ("DEL", seat + "x", seat)][number % 3]


def reset(wire):
    wire.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wire.close()


def send_to_each(gateway, commands):
    wires = [gateway.wire() for _ in commands]
    for wire, pipeline in zip(wires, commands):
        wire.send(*pipeline)
    return wires


def assert_sales_last(gateway, buyers):
    assert {wire.read() for wire in buyers} == {"OK"}
    # Longer than any pause between two attempts.
    time.sleep(1.5)
    assert set(gateway.wire()("MGET", *SEATS)) == {"sold"}


def warm_gateway(cluster, new_gateway, *flags):
    gateway = new_gateway(cluster, *flags)
    wait_until(lambda: gateway.wire()("SET", "warm", "up") == "OK")
    return gateway


@pytest.mark.sanitized
@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("way", ["close", "reset", "walk away", "close a pipeline"])
def test_a_write_that_its_client_gave_up_does_not_undo_a_sale(new_cluster, new_gateway, fault, way):
    cluster = new_cluster()
    gateway = warm_gateway(cluster, new_gateway, "--timeout", 60)
    getattr(cluster, fault)(0, 1, 2)
    before = [("GET", "warm")] if way == "close a pipeline" else []
    holders = send_to_each(gateway, [[*before, hold(*each)] for each in enumerate(SEATS)])
    time.sleep(1.5 if way == "walk away" else 0.1)
    for wire in holders:
        if way == "reset":
            reset(wire)
        elif way != "walk away":
            wire.close()
    buyers = send_to_each(gateway, [[("SET", seat, "sold")] for seat in SEATS])
    if fault == "kill":
        cluster.up()
    else:
        cluster.resume(0, 1, 2)
    assert_sales_last(gateway, buyers)


@pytest.mark.parametrize("accepted", [True, False])
def test_a_paused_gateway_finds_the_sale_before_the_write_that_was_given_up(new_cluster, new_gateway,
                                                                            accepted):
    gateway = warm_gateway(new_cluster(), new_gateway)
    buyers = [gateway.wire() for _ in SEATS]
    holders = [gateway.wire() for _ in SEATS] if accepted else []
    for wire in buyers + holders:
        assert wire("ECHO", "here") == "here"
    pause(gateway.process)
    try:
        # So many that they are not all accepted in one turn.
        crowd = [gateway.wire() for _ in range(200)]
        for number, (seat, buyer) in enumerate(zip(SEATS, buyers)):
            holder = holders[number] if accepted else gateway.wire()
            buyer.send(("ECHO", "first"))
            holder.send(hold(number, seat))
            holder.close()
            buyer.send(("SET", seat, "sold"))
    finally:
        gateway.process.send_signal(signal.SIGCONT)
    assert {wire.read() for wire in buyers} == {"first"}
    assert crowd[-1]("ECHO", "here") == "here"
    assert_sales_last(gateway, buyers)


@pytest.mark.parametrize("asleep", [0, 1, 2])
def test_an_unknown_write_that_lies_in_a_paused_server_does_not_undo_a_sale(new_cluster, new_gateway,
                                                                           asleep):
    cluster = new_cluster()
    gateway = warm_gateway(cluster, new_gateway, "--timeout", 2)
    cluster.pause(0, 1, 2)
    holders = send_to_each(gateway, [[hold(*each)] for each in enumerate(SEATS)])
    assert "UNKNOWN" in {wire.read().code for wire in holders}
    cluster.resume(*{0, 1, 2} - {asleep})
    for seat in SEATS:
        wait_until(lambda seat=seat: gateway.wire()("RT.ONCE", request_id(), "SET", seat, "sold") == "OK")
    cluster.resume(asleep)
    assert_sales_last(gateway, send_to_each(gateway, [[("SET", "warm", "up")]]))


def test_the_write_of_a_client_that_has_left_is_not_retried_until_the_timeout(new_cluster, new_gateway):
    cluster = new_cluster()
    gateway = warm_gateway(cluster, new_gateway, "--timeout", 60)
    cluster.kill(0, 1, 2)
    wire = gateway.wire()
    wire.send(("SET", "seat", "held"))
    wire.socket.shutdown(socket.SHUT_WR)
    assert wire.read().code in ("REFUSED", "UNKNOWN")
    cluster.up()
    assert warm_gateway(cluster, new_gateway).wire()("GET", "seat") is None


def send_and_close(wire, *commands):
    """In one packet, as when the kernel sends again what a closed socket held."""
    wire.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
    wire.send(*commands)
    wire.socket.shutdown(socket.SHUT_WR)


@pytest.mark.parametrize("gateways", [1, 2])
def test_a_write_that_comes_late_together_with_its_close(cluster, new_gateway, key, gateways):
    first, *others = [warm_gateway(cluster, new_gateway) for _ in range(gateways)]
    late = first.wire()
    assert late("ECHO", "here") == "here"
    time.sleep(1)
    buyer = [first, *others][-1].wire()
    assert buyer("SET", key, "sold") == "OK"
    send_and_close(late, ("SET", key, "held"))
    assert late.read().startswith("REFUSED")
    assert buyer("GET", key) == "sold"


@pytest.mark.parametrize("is_new", [False, True], ids=["an-old-connection", "one-not-yet-accepted"])
def test_a_gateway_that_wakes_begins_no_write_of_a_client_that_has_left(cluster, new_gateway, key, is_new):
    paused, other = (warm_gateway(cluster, new_gateway) for _ in range(2))
    late = paused.wire()
    assert late("ECHO", "here") == "here"
    pause(paused.process)
    try:
        late = paused.wire() if is_new else late
        send_and_close(late, ("SET", key, "held"))
        assert other.wire()("SET", key, "sold") == "OK"
        time.sleep(1)
    finally:
        paused.process.send_signal(signal.SIGCONT)
    assert late.read().startswith("REFUSED")
    assert other.wire()("GET", key) == "sold"


@contextlib.contextmanager
def briefly_paused(gateway):
    pause(gateway.process)
    try:
        yield
    finally:
        gateway.process.send_signal(signal.SIGCONT)


def test_nor_does_one_that_wakes_soon_after_its_client_timed_out(cluster, new_gateway, key):
    paused = warm_gateway(cluster, new_gateway)
    late = paused.wire()
    assert late("ECHO", "here") == "here"
    with briefly_paused(paused):
        late.send(("SET", key, "held"))
        time.sleep(0.05)
        late.socket.shutdown(socket.SHUT_WR)
    assert late.read().startswith("REFUSED")
    assert paused.wire()("GET", key) is None


@pytest.mark.parametrize("version", ["TLSv1_2", "TLSv1_3"])
def test_over_tls_a_client_that_has_left_is_told_from_one_that_has_sent_all(cluster, new_gateway, key, tmp_path, version):
    context = tls(make_certs(tmp_path))
    context.maximum_version = ssl.TLSVersion[version]
    gateway = new_gateway(cluster, "--tls", tmp_path / "gateway")
    reader, late = gateway.wire(tls=context), gateway.wire(tls=context)
    assert late("SET", key, "sold") == "OK"
    with briefly_paused(gateway):
        late.send(("SET", key, "held"))
        late.close()

    def script_is_served():
        script = gateway.wire(tls=context)
        script.send(("SET", key + "other", "x"))
        socket.socket.shutdown(script.socket, socket.SHUT_WR)
        return script.read() == "OK"

    # On a machine that stalls for half a second, one is refused.
    wait_until(script_is_served)
    assert reader("GET", key) == "sold"


def test_a_close_is_found_behind_a_pipeline_that_comes_late(cluster, new_gateway, key):
    gateway = warm_gateway(cluster, new_gateway)
    late, buyer = gateway.wire(), gateway.wire()
    assert late("ECHO", "here") == "here"
    assert buyer("SET", key, "sold") == "OK"
    # More than the gateway's socket takes, and less than both sockets do.
    with briefly_paused(gateway):
        send_and_close(late, ("SET", key, "held"), *[("ECHO", "x" * 100)] * 4000)
    assert late.read().startswith("REFUSED")
    assert buyer("GET", key) == "sold"


def lose_what_comes_to(wire):
    keep_nothing = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    wire.socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(keep_nothing)))


@pytest.mark.parametrize("new", ["late", "buyer"])
def test_a_later_command_does_not_hide_that_a_write_came_early_in_a_pause(cluster, new_gateway, key, new):
    gateway = warm_gateway(cluster, new_gateway)
    old = gateway.wire()
    assert old("ECHO", "here") == "here"
    time.sleep(0.25)
    with briefly_paused(gateway):
        late = gateway.wire() if new == "late" else old
        late.send(("SET", key, "held"))
        time.sleep(0.3)
        late.send(("GET", "warm"))
        time.sleep(0.02)
        buyer = gateway.wire() if new == "buyer" else old
        buyer.send(("SET", key, "sold"))
    assert buyer.read() == "OK"
    late.read()
    assert buyer("GET", key) == "sold"


@pytest.mark.parametrize("packets", ["one", "two", "one-after-a-command-of-several"])
def test_a_brief_pause_refuses_no_pipeline(cluster, new_gateway, key, packets):
    gateway = warm_gateway(cluster, new_gateway)
    wires = [gateway.wire() for _ in range(30)]
    greeting = "x" * (200_000 if packets.endswith("several") else 1)
    for wire in wires:
        wire.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        assert wire("ECHO", greeting) == greeting
    sale, read = ("SET", key, "sold", "NX"), ("GET", key)
    with briefly_paused(gateway):
        time.sleep(0.15)
        for wire in wires:
            for commands in [[sale], [read]] if packets == "two" else [[sale, read]]:
                wire.send(*commands)
    assert collections.Counter((wire.read(), wire.read()) for wire in wires) == {
        ("OK", "sold"): 1, (None, "sold"): len(wires) - 1}


def test_writes_that_gathered_in_a_pause_run_in_the_order_in_which_they_came(cluster, new_gateway, key):
    gateway = warm_gateway(cluster, new_gateway)
    buyer = gateway.wire()
    assert buyer("ECHO", "here") == "here"
    with briefly_paused(gateway):
        # So many that the next is accepted some turns after the sale is read.
        crowd = [gateway.wire() for _ in range(130)]
        late = gateway.wire()
        late.send(("SET", key, "held"))
        time.sleep(0.3)
        buyer.send(("SET", key, "sold"))
    assert (late.read(), buyer.read()) == ("OK", "OK")
    assert crowd[-1]("GET", key) == "sold"


def test_the_end_of_a_long_del_does_not_follow_a_later_sale(new_cluster, new_gateway):
    cluster = new_cluster()
    gateway = warm_gateway(cluster, new_gateway, "--timeout", 60)
    late, buyer = gateway.wire(), gateway.wire()
    cluster.pause(0, 1, 2)
    late.send(("DEL", *range(1000, 4000)))
    # Each takes a turn of the gateway, which so reads all of the DEL.
    for _ in range(10):
        assert buyer("ECHO", "here") == "here"
    time.sleep(0.15)
    buyer.send(("SET", 3999, "sold"))
    cluster.resume(0, 1, 2)
    assert buyer.read() == "OK"
    late.read()
    assert buyer("GET", 3999) == "sold"


def test_nor_does_a_del_that_waits_behind_others_rows(new_cluster, new_gateway):
    cluster = new_cluster()
    gateway = warm_gateway(cluster, new_gateway, "--timeout", 60)
    late, buyer = gateway.wire(), gateway.wire()

    def let_the_gateway_read():
        for _ in range(20):
            assert buyer("ECHO", "here") == "here"

    cluster.pause(0, 1, 2)
    readers = send_to_each(gateway, [[("mget", *range(1024))]] * 30)
    let_the_gateway_read()
    late.send(("DEL", "seat", "other"))
    let_the_gateway_read()
    time.sleep(0.15)
    late.send(("GET", "warm"))
    time.sleep(0.02)
    buyer.send(("SET", "seat", "sold"))
    cluster.resume(0, 1, 2)
    assert buyer.read() == "OK"
    assert late.read() == 0
    assert buyer("GET", "seat") == "sold"
    assert all(wire.read() == [None] * 1024 for wire in readers)


def test_a_long_del_that_ends_early_keeps_nobody_waiting(new_cluster, new_gateway):
    cluster = new_cluster()
    gateway = warm_gateway(cluster, new_gateway, "--timeout", 2)
    late = gateway.wire()
    cluster.pause(0, 1, 2)
    assert late("DEL", *range(3000)).startswith(("REFUSED", "UNKNOWN"))
    cluster.resume(0, 1, 2)
    wait_until(lambda: gateway.wire()("SET", 2999, "sold") == "OK")


def test_a_pipeline_whose_replies_are_lost_does_not_undo_a_sale(cluster, new_gateway, key):
    gateway = warm_gateway(cluster, new_gateway)
    late, buyer = gateway.wire(), gateway.wire()
    assert late("ECHO", "here") == "here"
    lose_what_comes_to(late)
    with briefly_paused(gateway):
        late.send(*[("SET", key + "other", "held")] * 3, ("SET", key, "held"))
        buyer.send(("SET", key, "sold"))
    assert buyer.read() == "OK"
    time.sleep(1.5)
    assert buyer("GET", key) == "sold"
    reset(late)


def test_nor_over_tls_does_a_write_whose_close_never_comes(cluster, new_gateway, key, tmp_path):
    context = tls(make_certs(tmp_path))
    gateway = new_gateway(cluster, "--tls", tmp_path / "gateway")
    late, buyer = gateway.wire(tls=context), gateway.wire(tls=context)
    assert late("ECHO", "here") == "here"
    assert buyer("SET", key, "sold") == "OK"
    # As long as a retransmission takes at least.
    time.sleep(0.3)
    lose_what_comes_to(late)
    late.send(("SET", key, "held"))
    time.sleep(0.3)
    wait_until(lambda: buyer("GET", key) == "sold")
    reset(late)
    assert buyer("GET", key) == "sold"
