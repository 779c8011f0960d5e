"""Libraries that people put on Redis keep their own promises, unchanged, while a server is killed
and a gateway is restarted."""

import contextlib
import os
import subprocess
import sys

import pytest
from harness import ROOT, TIMEOUT_S
from test_gateway_clients import NODE_MODULES

INTERPRETERS = {"py": sys.executable, "js": "node", "php": "php"}
WORKERS = 4
HOUR_S = 3600


class Shop:
    """Workers, each a process of its own, that share two gateways."""

    def __init__(self, fleet, gateways, workers):
        self.fleet, self.gateways, self.wire, self.workers = fleet, gateways, gateways[0].wire(), workers

    def restart_a_gateway(self):
        """It forgets its scripts."""
        self.gateways[1].kill()
        self.gateways[1].start()

    def do(self, action, times=1, by=None, killing_home_of=None):
        """What the workers answer, when all of them do it at once."""
        workers = self.workers if by is None else [self.workers[by]]
        victim = killing_home_of and self.fleet.home_of(killing_home_of)
        for worker in workers:
            print(f"{action}\n" * times, end="", file=worker.stdin, flush=True)
        if victim:
            self.fleet.kill(victim)
        return [int(worker.stdout.readline()) for worker in workers for _ in range(times)]


@pytest.fixture
def new_shop(new_fleet, new_gateway):
    with contextlib.ExitStack() as stack:
        def start_worker(language, gateway):
            worker = stack.enter_context(subprocess.Popen(
                [INTERPRETERS[language], ROOT / f"tests/redis_libraries/worker.{language}", str(gateway.port)],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                env={**os.environ, "NODE_PATH": NODE_MODULES}))
            stack.callback(worker.kill)
            assert worker.stdout.readline() == "ready\n"
            return worker

        def start(language):
            fleet = new_fleet()
            gateways = [new_gateway(fleet, "--timeout", TIMEOUT_S) for _ in range(2)]
            return Shop(fleet, gateways, [start_worker(language, gateways[n % 2]) for n in range(WORKERS)])

        yield start


@pytest.mark.parametrize("language", ["py", "js"], ids=["redis-py", "redlock"])
def test_a_lock_has_one_holder(new_shop, language):
    shop = new_shop(language)
    for turn in range(5):
        taken = shop.do("lock", times=3, killing_home_of=turn == 2 and "seat")
        assert sum(taken) == 1
        holder = taken.index(1) // 3
        assert shop.do("extend", by=holder) == [1]
        assert shop.wire("TTL", "seat") > HOUR_S
        if turn % 2:
            shop.restart_a_gateway()
        assert sum(shop.do("lock")) == 0
        assert shop.do("unlock", by=holder) == [1]


def test_a_mutex_of_redis_semaphore_has_one_holder(new_shop):
    shop = new_shop("js")
    for turn in range(5):
        taken = shop.do("mutex lock", killing_home_of=turn == 2 and "mutex:seat")
        assert sum(taken) == 1
        if turn % 2:
            shop.restart_a_gateway()
        shop.do("mutex unlock", by=taken.index(1))
        assert shop.wire("EXISTS", "mutex:seat") == 0


def test_a_limit_of_five_admits_five(new_shop):
    shop, counter = new_shop("js"), "rlflx:alice"
    for turn in range(3):
        shop.wire("DEL", counter)
        assert sum(shop.do("hit", times=10, killing_home_of=turn == 1 and counter)) == 5
        assert shop.wire("GET", counter) == str(10 * WORKERS)
        assert shop.wire("TTL", counter) > 0
        shop.restart_a_gateway()
    assert shop.do("hits", by=0) == [10 * WORKERS]


def test_connect_redis_keeps_an_active_user_logged_in(new_shop):
    shop = new_shop("js")
    shop.do("login", by=0)
    assert shop.do("visit", times=10, killing_home_of="sess:alice") == [12] * 10 * WORKERS
    assert shop.wire("TTL", "sess:alice") > 1.5 * HOUR_S
    shop.restart_a_gateway()
    shop.do("logout", by=1)
    assert shop.do("visit") == [0] * WORKERS


def test_php_sessions_with_locking_lose_no_update(new_shop):
    shop = new_shop("php")
    visits = shop.do("visit")
    shop.restart_a_gateway()
    visits += shop.do("visit", times=9, killing_home_of="PHPREDIS_SESSION:alice")
    assert sorted(visits) == list(range(1, 10 * WORKERS + 1))


def test_keyv_stores_finds_and_deletes_several_keys(new_shop):
    shop = new_shop("js")
    assert shop.do("store", times=5, killing_home_of="keyv::keyv:shared") == [1] * 5 * WORKERS
    assert shop.do("find") == [7] * WORKERS
    shop.restart_a_gateway()
    # Keyv does not repeat a command that it sent before it had noticed the broken connection.
    shop.do("reconnect")
    assert shop.do("forget") == [1] * WORKERS
    assert shop.do("find") == [1] * WORKERS
