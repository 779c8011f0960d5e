"""The operations on several keys, through each interface, while servers are killed.

The Python package makes its calls through the C interface, and that through the C++ library.
"""

import asyncio
import collections
import contextlib
import itertools
import time

import pytest
from harness import DONE, NO, PATIENTLY, TIMEOUT_S, in_background, wait_until
from spread import ROWS, SMALL_NODES, fill, text_of
from test_python import roamtree

steps = roamtree.steps
# These lie among the rows that `fill` stores, and so in different groups.
SEAT_ROWS = ["04000/seat/", "01000/seat/"]
SEATS_IN_ROW = 100_000
SOLD, ORDERS, QUEUE, SCRATCH = "00000/sold", "05500/order/", "02500/queue/", "03000/scratch/"


class ByCommand:
    def __init__(self, cluster, folder):
        self.cluster, self.spans = cluster, folder / "spans"
        self.spans.write_text(text_of(*((row, "00000", SEATS_IN_ROW - 1) for row in SEAT_ROWS)))

    def run(self, *arguments, **options):
        return self.cluster(*arguments, *PATIENTLY, **options).stdout.splitlines()

    def hold(self, order):
        return self.run("claim", self.spans, 4, order, "--ttl", 1000, "--with", "-",
                        stdin=text_of(("add", SOLD, 4), ("insert", ORDERS + order, "held")))

    def pay(self, order, seats):
        self.run("touch", seats[0], "--permanent", "--if-value", order)
        self.run("atomic", "-", stdin=text_of(
            ("expect", ORDERS + order, "held"), ("put", ORDERS + order, "paid"),
            *(("touch", seat, "permanent") for seat in seats[1:]), ("insert", QUEUE + order, "")))

    def deliver(self):
        result = self.cluster("take", "--from", QUEUE, "--to", QUEUE + "~", *PATIENTLY, expect=None)
        assert result.returncode in (DONE, NO), result.stderr
        return result.stdout.split()

    def scribble(self, key):
        bounds = "--from", key, "--to", key + "~"
        assert self.run("add", key, 1) + self.run("count", *bounds) == ["1", "1"]
        self.run("delete-range", *bounds)


class ByPython:
    """`finish` turns what a method of the client returns into its result."""

    def __init__(self, index, finish):
        self.index, self.finish = index, finish

    def hold(self, order):
        spans = [roamtree.Span(row, 0, SEATS_IN_ROW - 1, 5) for row in SEAT_ROWS]
        claim = self.finish(self.index.claim(spans, 4, order, ttl=1000, steps=[
            steps.add(SOLD, 4), steps.insert(ORDERS + order, "held")]))
        return [key.decode() for key in claim.keys]

    def pay(self, order, seats):
        self.finish(self.index.touch(seats[0], ttl=None, if_value=order))
        self.finish(self.index.atomic([
            steps.expect(ORDERS + order, "held"), steps.put(ORDERS + order, "paid"),
            *(steps.touch(seat, ttl=None) for seat in seats[1:]), steps.insert(QUEUE + order, "")]))

    def deliver(self):
        return [row.key.decode() for row in self.finish(self.index.take(prefix=QUEUE))]

    def scribble(self, key):
        assert self.finish(self.index.add(key, 1)) == self.finish(self.index.count(prefix=key)) == 1
        self.finish(self.index.delete_range(prefix=key))


@pytest.mark.parametrize("flags", [[], ["--tls"]], ids=["plain", "tls"])
def test_the_books_balance_though_each_server_is_killed(new_cluster, tmp_path, flags):
    cluster = new_cluster(3, *SMALL_NODES, *flags)
    fill(cluster)
    seats_of, delivered, rounds = {}, [], collections.Counter()

    def seller(name, interface):
        def sell(stop):
            for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                order = f"{name}-{number}"
                seats_of[order] = interface.hold(order)
                interface.pay(order, seats_of[order])
                delivered.extend(interface.deliver())
                interface.scribble(f"{SCRATCH}{name}/")
                rounds[name] += 1
                time.sleep(0.002)
        return sell

    options = {"credentials": cluster.credentials or "", "timeout": TIMEOUT_S}
    with (roamtree.Client(cluster.addresses, **options) as index,
          contextlib.closing(roamtree.AsyncClient(cluster.addresses, **options)) as awaiting):
        interfaces = {"command": ByCommand(cluster, tmp_path), "asyncio": ByPython(awaiting, asyncio.run),
                      "blocking": ByPython(index, lambda result: result)}
        sellers = {f"{name}{copy}": each for name, each in interfaces.items() for copy in range(2)}
        with in_background([seller(*item) for item in sellers.items()]) as jobs:
            def await_progress():
                before = rounds.copy()
                wait_until(lambda: any(job.done() for job in jobs)
                           or all(rounds[name] > before[name] + 2 for name in sellers))

            for victim in range(3):
                await_progress()
                cluster.kill(victim)
                await_progress()
                cluster.up()

        stored = {row.key.decode(): (row.value.decode(), row.expires_at) for row in index.scan()}
    assert int(stored.pop(SOLD)[0]) == 4 * len(seats_of)
    for order, seats in seats_of.items():
        assert stored.pop(ORDERS + order) == ("paid", None)
        assert [stored.pop(seat) for seat in seats] == [(order, None)] * 4
    delivered += [key for key in stored if key.startswith(QUEUE)]
    assert sorted(delivered) == sorted(QUEUE + order for order in seats_of)
    assert sum(not key.startswith(QUEUE) for key in stored) == ROWS
    cluster("verify")
