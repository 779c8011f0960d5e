"""Random sequences of commands get the same replies from the gateway as from a real Redis."""

import random

import pytest
from gateway import Error

# Every time is a multiple of this from now, so no key expires, and a slow machine changes no reply.
UNIT_S = 1_000_000
TIMES = {"TTL": UNIT_S, "PTTL": UNIT_S * 1000, "EXPIRETIME": UNIT_S, "PEXPIRETIME": UNIT_S * 1000}

# Each word in small letters stands for one that is drawn.
FORMS = """
    GET k, STRLEN k, TYPE k, TTL k, PTTL k, EXPIRETIME k, PEXPIRETIME k, MGET k k k, EXISTS k k k, EXISTS k,
    SET k v, SET k v if get, SET k v if if EX s get, SET k v PX ms if, SET k v KEEPTTL if get,
    SET k v EXAT at if, SET k v get PXAT msat, SETNX k v, SETEX k s v, PSETEX k ms v, GETSET k v,
    GETDEL k, DEL k, DEL k k k, UNLINK k k, MSET k v k v, MSETNX k v k v, MSET k v k,
    INCR k, DECR k, INCRBY k v, DECRBY k v, INCRBYFLOAT k v, APPEND k A,
    EXPIRE k s, EXPIRE k s when when, PEXPIRE k ms when, EXPIREAT k at when, PEXPIREAT k msat when,
    PERSIST k, GETEX k, GETEX k PERSIST, GETEX k EX good, GETEX k EXAT at, GETEX k PXAT msat,
    PING, ECHO v, UNWATCH
"""
# These have tests of their own, or are not in Debian's Redis.
OTHERS = """scan select delifeq multi exec discard watch client hello auth quit info config command
    eval evalsha eval_ro evalsha_ro script"""


class Sequence:
    def __init__(self, seed, prefix, now_s):
        self.random = random.Random(seed)
        self.keys = [prefix + name for name in "abcd"]
        self.start_s = now_s // UNIT_S * UNIT_S
        # No two are close, since GT and LT would then turn on the moment of each command.
        self.times_s = [3 * UNIT_S * number for number in self.random.sample(range(1, 1000), 999)]

    def command(self):
        form = self.random.choice(FORMS.split(",")).split()
        time_s = self.times_s.pop() if {"s", "ms", "good", "at", "msat"} & {*form} else 0
        at_s = self.start_s + time_s
        choices = {
            "k": self.keys, "if": [None, "NX", "XX"], "get": [None, "GET"],
            "v": ["", "a", 0, 1, 7, -3, "1.5", "2e3", " 1", 2**63 - 1, -2**63],
            "when": [None, None, "NX", "XX", "GT", "LT"], "good": [time_s],
            "s": [time_s] * 8 + [0, -1, "x", "01000"], "ms": [time_s * 1000] * 4 + [0],
            "at": [at_s] * 4 + [1], "msat": [at_s * 1000] * 4 + [1]}
        words = [self.random.choice(choices.get(word, [word])) for word in form]
        return [word for word in words if word is not None]

    def commands(self, most):
        return [self.command() for _ in range(self.random.randint(0, most))]

    def transaction(self):
        watch = [["WATCH", *self.random.sample(self.keys, 2)],
                 *[["SET", self.random.choice(self.keys), self.random.randrange(2)] for _ in range(2)]]
        mistake = self.random.choice([[]] * 12 + [[["GET"]], [["NONSENSE"]], [["MULTI"]], [["WATCH", "k"]]])
        return [*self.random.choice([[], watch]), ["MULTI"], *self.commands(8), *mistake,
                [self.random.choice(["EXEC"] * 9 + ["DISCARD"])]]


def comparable(name, reply):
    if isinstance(reply, Error):
        return reply.code
    return round(reply / TIMES[name]) if name in TIMES and reply != "QUEUED" and reply > 0 else reply


def replies_to(commands, wire):
    replies, queued = [], []
    for (name, *words), reply in zip(commands, wire.pipeline(*commands)):
        if reply == "QUEUED":
            queued.append(name)
        ran = name == "EXEC" and isinstance(reply, list)
        replies.append((name, words, list(map(comparable, queued, reply)) if ran else comparable(name, reply)))
    return replies


@pytest.mark.parametrize("seed", [pytest.param(1, marks=pytest.mark.sanitized), 2, 3, 4])
def test_commands_alone_in_pipelines_and_in_transactions(gateway, real_redis, key, seed):
    ours = gateway.wire()
    for wire in (ours, real_redis):
        wire("HELLO", 2 + seed % 2)
    sequence = Sequence(seed, key, int(real_redis("TIME")[0]))
    for _ in range(100):
        for commands in ([sequence.command()], [sequence.command()], sequence.commands(10),
                         [sequence.command()], sequence.transaction()):
            assert replies_to(commands, ours) == replies_to(commands, real_redis)


def test_the_sequences_leave_no_command_out(gateway):
    offered = {name for name in gateway.wire()("COMMAND", "LIST") if not name.startswith("rt.")}
    assert offered - {*OTHERS.split()} == {form.split()[0].lower() for form in FORMS.split(",")}
