"""Through the gateway, too, a fault may cost time but never a right answer."""

import collections
import itertools
import random
import time

import pytest
from gateway import Error
from harness import (TIMEOUT_S, assert_promises_kept, in_background, request_id, save_history,
                     wait_until)

# Few enough that clients meet on them.
SEATS = [f"seat{number:02}" for number in range(60)]


def describe_get(reply):
    return {"outcome": "no"} if reply is None else {"outcome": "done", "found": reply}


def describe_insert(reply):
    return {"outcome": "done"} if reply is None else {"outcome": "no", "found": reply}


def describe_swap(reply, expected):
    return {"outcome": "done"} if reply == expected else {**describe_get(reply), "outcome": "no"}


class Buyer:
    """Sends pipelines, and appends each command to `history` as roamtree-check reads it."""

    def __init__(self, gateway, number, overlap, history):
        self.gateway = gateway
        self.number = number
        self.overlap = overlap
        self.history = history
        self.random = random.Random(number)
        self.values = (f"{number}-{count}" for count in itertools.count())
        self.seen = collections.defaultdict(str)
        self.retries = []
        self.answers = 0

    def draw(self):
        """A command's words, its fields in the history, and what a reply adds to those."""
        if self.retries:
            return self.retries.pop()
        key, value = self.random.choice(SEATS), next(self.values)
        seen = self.seen[key]
        words, fields, describe = self.random.choice([
            (["GET", key], {"op": "get", "key": key}, describe_get),
            (["RT.RANGE", key, "", 5], {"op": "scan", "from": key, "limit": 5},
             lambda rows: {"outcome": "done", "rows": rows}),
            (["SET", key, value], {"op": "put", "key": key, "value": value},
             lambda reply: {"outcome": {"OK": "done"}[reply]}),
            (["SET", key, value, "NX", "GET"], {"op": "insert", "key": key, "value": value},
             describe_insert),
            (["SET", key, value, "IFEQ", seen, "GET"],
             {"op": "put", "key": key, "value": value, "if_value": seen},
             lambda reply: describe_swap(reply, seen)),
            (["DEL", key], {"op": "delete", "key": key},
             lambda count: {"outcome": ["no", "done"][count]})])
        if words[0] in ("SET", "DEL") and self.random.random() < 0.5:
            fields["request_id"] = request_id()
            words = ["RT.ONCE", fields["request_id"], *words]
        return words, fields, describe

    def buy_until(self, stop):
        while not stop.is_set():
            try:
                wire = self.gateway.wire()
                assert wire("RT.OVERLAP", self.overlap) == "OK"
                while not stop.is_set():
                    self.exchange(wire, [self.draw() for _ in range(self.random.randint(1, 8))])
            except ConnectionError:
                time.sleep(0.02)

    def exchange(self, wire, commands):
        start = time.monotonic_ns()
        calls = [{**fields, "client": self.number, "start": start, "outcome": "unknown"}
                 for _, fields, _ in commands]
        try:
            wire.send(*(words for words, _, _ in commands))
            for call, (_, _, describe) in zip(calls, commands):
                self.note(call, wire.read(), describe)
        finally:
            for call, command in zip(calls, commands):
                if "end" in call or call["op"] not in ("get", "scan"):
                    self.history.append(call)
                if call["outcome"] == "unknown" and "request_id" in call:
                    self.retries.append(command)

    def note(self, call, reply, describe):
        call["end"] = time.monotonic_ns()
        if isinstance(reply, Error):
            call["outcome"] = {"REFUSED": "refused", "UNKNOWN": "unknown"}[reply.code]
            return
        call.update(describe(reply))
        self.answers += 1
        if call["op"] != "scan":
            self.seen[call["key"]] = call.get("found", call.get("value", ""))


@pytest.mark.sanitized
def test_kills_under_load_through_the_gateway(new_cluster, new_gateway, tmp_path):
    cluster = new_cluster(3, "--node-bytes", 256)
    gateways = [new_gateway(cluster, "--timeout", 1.5) for _ in range(2)]
    history = []
    buyers = [Buyer(gateway, number, overlap, history) for number, (gateway, overlap)
              in enumerate(itertools.product(gateways, ["none", "reads", "all"]))]

    def await_progress():
        goals = [buyer.answers + 100 for buyer in buyers]
        wait_until(lambda: any(future.done() for future in futures) or
                   all(buyer.answers >= goal for buyer, goal in zip(buyers, goals)))

    def errors():
        return {call["outcome"] for call in history[-200:] if "end" in call} - {"done", "no"}

    with in_background([buyer.buy_until for buyer in buyers]) as futures:
        for victim in range(3):
            await_progress()
            cluster.kill(victim)
            await_progress()
            cluster.up()
        cluster.kill(0, 1, 2)
        wait_until(lambda: "refused" in errors())
        cluster.up()
        await_progress()
        gateways[0].kill()
        gateways[0].start()
        await_progress()

    last = (["RT.RANGE", "", "", 1000], {"op": "scan", "final": True},
            lambda rows: {"outcome": "done", "rows": rows})
    buyers[0].exchange(new_gateway(cluster, "--timeout", TIMEOUT_S).wire(), [last])
    print(collections.Counter(call["outcome"] for call in history))
    assert_promises_kept(save_history(history, tmp_path / "history"))


def test_the_first_command_after_a_kill_succeeds(new_cluster, new_gateway):
    cluster = new_cluster()
    wire = new_gateway(cluster).wire()
    assert wire("SET", "seat", "free") == "OK"
    for victim in range(3):
        cluster.kill(victim)
        assert wire("SET", f"seat{victim}", "alice", "NX") == "OK"
        assert wire("GET", f"seat{victim}") == "alice"
        cluster.up()


def test_an_unknown_write_is_the_last_that_its_connection_runs(new_cluster, new_gateway):
    cluster = new_cluster()
    gateway = new_gateway(cluster, "--timeout", 2)
    wire = gateway.wire()
    wait_until(lambda: wire("GET", "seat") is None)
    assert wire("SET", "other", "x") == "OK"
    # Paused servers keep their connections, so the write is sent and lies in wait.
    cluster.pause(0, 1, 2)
    hold = ("RT.ONCE", request_id(), "SET", "seat", "alice", "NX")
    replies = wire.pipeline(hold, ("SET", "seat", "bob"), ("DEL", "other"))
    assert [reply.code for reply in replies] == ["UNKNOWN", "REFUSED", "REFUSED"]
    assert wire.is_at_end()

    cluster.resume(0, 1, 2)
    wait_until(lambda: gateway.wire()(*hold) == "OK")
    assert gateway.wire()("MGET", "seat", "other") == ["alice", "x"]


def test_a_gateway_refuses_while_its_cluster_is_down_and_then_serves(new_cluster, new_gateway):
    cluster = new_cluster()
    cluster.kill(0, 1, 2)
    wire = new_gateway(cluster, "--timeout", 1).wire()
    # One timeout for them all, or this would outlast the test's timeout.
    replies = wire.pipeline(*[("SET", "seat", "alice")] * 2 * TIMEOUT_S)
    assert {reply.code for reply in replies} == {"REFUSED"}
    assert wire("PING").code == "REFUSED"
    assert wire("ECHO", "alive") == "alive"
    cluster.up()
    wait_until(lambda: not isinstance(wire("GET", "seat"), Error))
    assert wire("GET", "seat") is None


def test_a_stop_tells_each_command_whether_it_ran(new_cluster, new_gateway):
    cluster = new_cluster(3, "--rtt-ms", 20)
    gateway = new_gateway(cluster)
    wire = gateway.wire()
    # A batch ends at a key that it has written, so these go in pairs.
    wire.send(*(("SET", f"{number // 2:03}", "") for number in range(900)))
    replies = [wire.read()]
    gateway.process.terminate()
    with pytest.raises(ConnectionAbortedError):
        while True:
            replies.append(wire.read())
    done = replies.count("OK")
    assert {reply.code for reply in replies[done:]} == {"REFUSED"}
    assert cluster("dump").stdout.split() == [f"{number:03}" for number in range((done + 1) // 2)]
