"""The gateway's commands for the library's operations on several keys."""

import concurrent.futures
import socket
import time

import pytest
from harness import request_id, wait_until
from test_gateway_abandoned import warm_gateway


def test_atomic_runs_every_kind_of_step_or_none(gateway, key):
    wire = gateway.wire()
    a, b, c, n = (key + name for name in "abcn")
    assert wire("RT.ATOMIC", "EXPECT-ABSENT", a, "INSERT", a, "1", "EX", 100, "PUT", b, "put", "ADD", n, 5, "MAX", 6,
                "PX", 50_000, "GET", c, "GET", a) == ["done", ["5", None, "1"]]
    assert 0 < wire("TTL", n) <= 50 < wire("TTL", a) <= 100
    assert wire("RT.ATOMIC", "DELETE", b, "ADD", n, 2, "MIN", 0, "MAX", 6) == ["failed", 2, "5"]
    assert wire("RT.ATOMIC", "EXPECT-PRESENT", c) == ["failed", 1, None]
    assert wire("GET", b) == "put"
    assert wire("rt.atomic", "expect", a, "1", "touch", a, "persist", "delete", b) == ["done", []]
    assert (wire("TTL", a), wire("GET", b)) == (-1, None)


@pytest.mark.parametrize("words", [
    ("RT.ATOMIC", "SELL", "k"), ("RT.ATOMIC", "PUT", "k"), ("RT.ATOMIC", "TOUCH", "k"), ("RT.ATOMIC", "PUT", "", "v"),
    ("RT.ATOMIC", "ADD", "k", "one"), ("RT.ATOMIC", "PUT", "k", "v", "EX", 0), ("RT.ATOMIC", *["GET", "k"] * 1001),
    ("RT.CLAIM", 0, "v", "SPAN", "k", 1, 5), ("RT.CLAIM", 1, "v", "SPAN", "k", 1, 50), ("RT.CLAIM", 1, "v", "EX", 1, "EX", 1),
    ("RT.CLAIM", 1, "v", "SPAN", "k", 1, 5, "WITH", "PUT", "k2", "v"), ("RT.TAKE", "", ""), ("RT.TAKE", "k", "l", 1001),
    ("RT.DELRANGE", "k", ""), ("RT.WATCH", "k", "l", "RESUME", "damaged"), ("RT.WATCH", "k", "l", "WAIT", 10_001),
    ("RT.ATOMIC", "INSERT-ANY", "k", "000", 999, 1, "v"), ("RT.ATOMIC", *["INSERT-ANY", "k", "000", 255, 1, "v"] * 4),
    ("RT.CLAIM", 1, "v", "APART", "NOSINGLE", "SPAN", "k", 1, 5), ("RT.PREPARESPANS", 1, "SPAN", "k", 5, 1),
    ("RT.ONCE", request_id(), "RT.COUNT", "k", "l"), ("RT.ONCE", request_id(), "RT.PREPARE", "k", "l", 1),
], ids=lambda words: " ".join(map(str, words[2:] if words[0] == "RT.ONCE" else words))[:40])
def test_bad_input_is_an_error_that_keeps_the_connection(gateway, words):
    wire = gateway.wire()
    before = wire("RT.COUNT", "k", "l")
    assert wire(*words).code == "ERR"
    assert wire("RT.COUNT", "k", "l") == before


def test_rivals_claim_different_seats_within_their_limits(gateway, key):
    def buy(buyer):
        return gateway.wire()("RT.CLAIM", 4, buyer, "SPAN", key + "A/", "01", "10", "SPAN", key + "B/", "01", "10",
                              "WITH", "ADD", f"{key}bought/{buyer}", 4, "MAX", 6)

    assert buy("ann") == ["done", [f"{key}A/0{seat}" for seat in (1, 2, 3, 4)], ["4"]]
    assert buy("ann") == ["failed", 1, "4"]
    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        replies = list(pool.map(buy, range(10)))
    assert replies.count(["sold-out"]) == 7
    assert len({seat for reply in replies if reply[0] == "done" for seat in reply[1]}) == 12
    assert gateway.wire()("RT.COUNT", key + "A", key + "C") == 16


def test_a_claim_can_hold_seats_and_leave_none_single(gateway, key):
    wire = gateway.wire()
    assert wire("RT.CLAIM", 2, "v", "NOSINGLE", "SPAN", key, 1, 3) == ["sold-out"]
    assert wire("RT.CLAIM", 2, "v", "EX", 100, "SPAN", key, 1, 3) == ["done", [key + "1", key + "2"], []]
    assert 0 < wire("TTL", key + "2") <= 100


def test_general_admission_has_a_limit_for_each_buyer_that_frees_itself(gateway, key):
    wire, floor, cart = gateway.wire(), key + "floor/", key + "cart/"
    assert wire("RT.PREPARESPANS", 1, "SPAN", floor, 1, 5) == 5
    wire("SET", floor + "2", "taken")
    buy = ("RT.CLAIM", 2, "ann", "APART", "SPAN", floor, 1, 5, "WITH", "INSERT-ANY", cart, 1, 3, 2, "x", "EX", 100, "ADD", key, 2)
    assert wire(*buy) == ["done", [floor + "1", floor + "3"], [[cart + "1", cart + "2"], "2"]]
    assert wire(*buy) == ["failed", 1, None]
    assert wire("PEXPIRE", cart + "1", 1) == 1
    wait_until(lambda: wire("GET", cart + "1") is None)
    assert wire(*buy) == ["done", [floor + "4", floor + "5"], [[cart + "1", cart + "3"], "4"]]
    assert wire(*buy) == ["sold-out"]


def test_insert_any_keeps_its_place_in_a_pipeline(gateway, key):
    acquire = ("RT.ATOMIC", "INSERT-ANY", key, 1, 2, 1, "v")
    assert gateway.wire().pipeline(("SET", key + "1", "x"), acquire, ("GET", key + "2"), acquire, ("DEL", key + "1"), acquire) == [
        "OK", ["done", [[key + "2"]]], "v", ["failed", 1, None], 1, ["done", [[key + "1"]]]]


def test_ranges_are_taken_counted_prepared_and_deleted(gateway, key):
    wire, end = gateway.wire(), key + "~"
    wire.pipeline(*[("SET", f"{key}{job}", job) for job in range(6)])
    assert wire("RT.TAKE", key, end) == [[key + "0", "0"]]
    assert wire("RT.TAKE", key, end, 2) == [[key + "1", "1"], [key + "2", "2"]]
    assert wire("RT.COUNT", key, end) == wire("RT.PREPARE", key, end, 1) == 3
    assert wire("RT.DELRANGE", key, end) == "OK"
    assert wire("RT.TAKE", key, end) == []


def test_a_repeat_through_another_gateway_gets_the_first_reply(cluster, new_gateway, key):
    first, second = (new_gateway(cluster).wire() for _ in range(2))
    seats = (key + "s", key + "t")
    for words, seats_left in [(("RT.ATOMIC", "ADD", key, 1), 0), (("RT.CLAIM", 3, "v", "SPAN", key + "s", 1, 9), 3),
                              (("RT.TAKE", *seats), 2)]:
        once = ("RT.ONCE", request_id(), *words)
        assert first(*once) == second(*once)
        assert first("RT.COUNT", *seats) == seats_left
    assert first("GET", key) == "1"
    clear = ("RT.ONCE", request_id(), "RT.DELRANGE", *seats)
    assert first(*clear) == first("SET", key + "s1", "later") == second(*clear) == "OK"
    assert first("GET", key + "s1") == "later"


def test_a_watch_goes_on_from_its_token_at_any_gateway(cluster, new_gateway, key):
    first, second = (new_gateway(cluster).wire() for _ in range(2))
    end = key + "~"
    first("SET", key + "a", "1")
    token, changes, in_force, _ = first("RT.WATCH", key, end, "WITHROWS")
    assert (changes, in_force) == ([["put", key + "a", "1"]], 1)
    token, changes, *_ = first("RT.WATCH", key, end, "RESUME", token, "WAIT", 1)
    assert changes == []
    first.pipeline(("SET", key + "a", "2"), ("DEL", key + "a"), ("SET", key + "a", "3", "PX", 1))
    while len(changes) < 4:
        token, more, *_ = second("RT.WATCH", "", "", "RESUME", token, "WAIT", 10_000)
        changes += more
    assert changes == [["put", key + "a", "2"], ["delete", key + "a"], ["put", key + "a", "3"], ["expire", key + "a"]]


@pytest.mark.parametrize("way", ["close", "walk away"])
def test_an_operation_that_was_given_up_does_not_undo_a_sale(new_cluster, new_gateway, way):
    cluster = new_cluster()
    gateway = warm_gateway(cluster, new_gateway, "--timeout", 60)
    rows = [f"row{number:02}/" for number in range(45)]
    holders, buyers = ([gateway.wire() for _ in rows] for _ in range(2))
    cluster.pause(0, 1, 2)
    for number, (row, wire) in enumerate(zip(rows, holders)):
        wire.send([("RT.ATOMIC", "PUT", row + "0", "held", "PUT", row + "1", "held"), ("RT.TAKE", row, row + "~", 9),
                   ("RT.DELRANGE", row, row + "~")][number % 3])
    time.sleep(0.3)
    for row, holder, buyer in zip(rows, holders, buyers):
        if way == "close":
            holder.close()
        buyer.send(("SET", row + "1", "sold"))
    cluster.resume(0, 1, 2)
    assert {wire.read() for wire in buyers} == {"OK"}
    # Longer than any pause between two attempts.
    time.sleep(1.5)
    assert set(gateway.wire()("MGET", *(row + "1" for row in rows))) == {"sold"}


@pytest.mark.parametrize("words", [("RT.ATOMIC", "PUT", "seat1", "held"), ("RT.CLAIM", 1, "held", "SPAN", "seat", 1, 1)],
                         ids=["atomic", "claim"])
def test_the_operation_of_a_client_that_has_left_is_not_retried_until_the_timeout(new_cluster, new_gateway, words):
    cluster = new_cluster()
    gateway = warm_gateway(cluster, new_gateway, "--timeout", 600)
    cluster.kill(0, 1, 2)
    wire = gateway.wire()
    wire.send(words)
    wire.socket.shutdown(socket.SHUT_WR)
    assert wire.read().code in ("REFUSED", "UNKNOWN")
    cluster.up()
    wait_until(lambda: gateway.wire()("SET", "warm", "up") == "OK")
    assert gateway.wire()("GET", "seat1") is None
