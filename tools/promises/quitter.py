"""quitter.py NAME EPOCH: gives up writes in each way that a caller can. It runs until it is killed.

Each write is to a new key. The next answered call on that key is logged with the flag `s`: it
settles the key, which must never change again. given_up.go holds all later reads against that.
"""

import asyncio
import contextlib
import itertools
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable

import roamtree
from jobs import repeat_for_ever
from record import (
    DONE,
    KEYS,
    NO,
    PENDING,
    append,
    hot_spot,
    id_in,
    key_at,
    key_of,
    line,
    now,
    value_of,
)
from redis_link import Redis, outcome_of

NAME, EPOCH = sys.argv[1], int(sys.argv[2])
# A close waits so long for its cancellations. One that took less has had them confirmed.
CLOSE_WAIT_US = 2_000_000
serials = itertools.count()


class Seat:
    """A new key, whose first write is about to be sent and given up."""

    def __init__(self, way: str) -> None:
        self.path, self.id = f"{NAME}.{way}.log", f"{NAME}-{way}{next(serials)}"
        near = random.choice(
            [hot_spot(now() - EPOCH) + random.randrange(48), random.randrange(KEYS)]
        )
        self.name = f"{key_at(near)}#{self.id}"
        self.key, self.value = key_of(self.name), value_of(self.id)
        append(self.path, line("put", self.name, now(), PENDING, id=self.id))

    def settle(self, put: Callable[[str, str], bool], get: Callable[[str], str | None]) -> None:
        """`put` says whether it was done, and `get` raises an error unless it is answered."""
        sent, sale = now(), self.id + "-sold"
        if random.random() < 0.5:
            append(self.path, line("put", self.name, sent, PENDING, id=sale))
            if put(self.key, value_of(sale)):
                append(self.path, line("put", self.name, sent, DONE, id=sale, flags="s"))
                return
        sent, value = now(), get(self.key)
        outcome, found = (DONE, id_in(value)) if value else (NO, "-")
        append(self.path, line("get", self.name, sent, outcome, value=found, flags="s"))

    def settle_by(
        self,
        client: roamtree.Client | roamtree.AsyncClient,
        finish: Callable = lambda result: result,
    ) -> None:
        def put(key: str, value: str) -> bool:
            with may_fail():
                finish(client.put(key, value))
                return True
            return False

        with may_fail():
            self.settle(put, lambda key: (finish(client.get(key)) or b"").decode())


def may_fail() -> contextlib.suppress:
    return contextlib.suppress(roamtree.Refused, roamtree.Unknown)


def patience() -> float:
    return random.choice([0.0005, 0.002, 0.005, 0.03, 0.3]) * random.uniform(0.5, 1)


def any_policy() -> str:
    return random.choice(["adaptive", "fetch", "ship", "route"])


def rest() -> None:
    time.sleep(random.uniform(0.05, 0.3))


def time_out() -> None:
    with roamtree.Client(policy=any_policy()) as client:
        for _ in range(30):
            seat = Seat("timeout")
            with may_fail():
                client.put(seat.key, seat.value, timeout=patience())
            seat.settle_by(client)
            rest()


def cancel() -> None:
    async def write(seat: Seat) -> None:
        with may_fail(), contextlib.suppress(TimeoutError):
            await asyncio.wait_for(client.put(seat.key, seat.value), patience())

    with (
        asyncio.Runner() as runner,
        contextlib.closing(roamtree.AsyncClient(policy=any_policy())) as client,
    ):
        for _ in range(30):
            runner.run(write(seat := Seat("cancel")))
            seat.settle_by(client, runner.run)
            rest()


def close() -> None:
    with roamtree.Client(policy=any_policy()) as client:
        seat = Seat("close")
        with may_fail():
            client.get(seat.key)
            client.put(seat.key, seat.value, timeout=patience())
        began = now()
    if now() - began < CLOSE_WAIT_US:
        seat.settle_by(buyer)


def interrupt_the_command() -> None:
    seat = Seat("signal")
    command = [os.environ["PROGRAM"], "put", seat.key, seat.value]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        time.sleep(0.005 + patience())
        began = now()
        process.send_signal(random.choice([signal.SIGINT, signal.SIGTERM, signal.SIGHUP]))
    if now() - began < CLOSE_WAIT_US:
        seat.settle_by(buyer)


def hang_up() -> None:
    def get(key: str) -> str | None:
        if outcome_of(reply := stayer.call("GET", key)) > NO:
            raise ConnectionError
        return reply

    # The stayer connects first, so that it fails if the gateway is another process by then.
    with contextlib.suppress(OSError):
        stayer, leaver = Redis("none"), Redis(random.choice(["none", "all"]))
        if random.random() < 0.5:
            leaver.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        reads = [
            ["GET", key_of(key_at(random.randrange(KEYS)))] for _ in range(random.choice([0, 5]))
        ]
        seat = Seat("gateway")
        leaver.send(*reads, ["SET", seat.key, seat.value])
        time.sleep(random.choice([0, patience()]))
        leaver.close()
        seat.settle(lambda key, value: stayer.call("SET", key, value) == "OK", get)


# In a process of their own, since a command that is being started holds its parent's sockets open.
if os.fork() == 0:
    repeat_for_ever(NAME, [hang_up, hang_up], rest)
buyer = roamtree.Client()
repeat_for_ever(NAME, [time_out, cancel, close, interrupt_the_command], rest)
