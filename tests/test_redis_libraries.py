"""Libraries that people put on Redis keep their own promises, unchanged, while a server is killed."""

import contextlib
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import limits
import pytest
import redis
from harness import ROOT, TIMEOUT_S
from test_gateway_clients import NODE_MODULES

INTERPRETERS = {"py": sys.executable, "js": "node", "php": "php"}
WORKERS = 4
HOUR_S = 3600


class Shop:
    """Workers, each a process of its own, that share two gateways."""

    def __init__(self, fleet, gateways, workers):
        self.fleet, self.wire, self.workers = fleet, gateways[0].wire(), workers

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
        assert sum(shop.do("lock")) == 0
        assert shop.do("unlock", by=holder) == [1]


@pytest.mark.parametrize("language, counter", [("py", "LIMITER/alice/5/1/hour"), ("js", "rlflx:alice")],
                         ids=["limits", "rate-limiter-flexible"])
def test_a_limit_of_five_admits_five(new_shop, language, counter):
    shop = new_shop(language)
    for turn in range(3):
        shop.wire("DEL", counter)
        assert sum(shop.do("hit", times=10, killing_home_of=turn == 1 and counter)) == 5
        assert shop.wire("GET", counter) == str(10 * WORKERS)
        assert shop.wire("TTL", counter) > 0
    if language == "js":
        assert shop.do("hits", by=0) == [10 * WORKERS]


def test_connect_redis_keeps_an_active_user_logged_in(new_shop):
    shop = new_shop("js")
    shop.do("login", by=0)
    assert shop.do("visit", times=10, killing_home_of="sess:alice") == [12] * 10 * WORKERS
    assert shop.wire("TTL", "sess:alice") > 1.5 * HOUR_S
    shop.do("logout", by=1)
    assert shop.do("visit") == [0] * WORKERS


def test_php_sessions_with_locking_lose_no_update(new_shop):
    shop = new_shop("php")
    visits = shop.do("visit") + shop.do("visit", times=9, killing_home_of="PHPREDIS_SESSION:alice")
    assert sorted(visits) == list(range(1, 10 * WORKERS + 1))


def test_a_moving_window_needs_lists_and_throws(gateway, key):
    storage = limits.storage.storage_from_string(f"redis://127.0.0.1:{gateway.port}")
    with pytest.raises(redis.ResponseError, match="UNSUPPORTED"):
        limits.strategies.MovingWindowRateLimiter(storage).hit(limits.parse("5/hour"), key)


def test_symfony_lock_needs_sorted_sets_and_throws(gateway, key):
    program = r"""
        require 'Symfony/Component/Lock/autoload.php';
        use Symfony\Component\Lock;
        $redis = new Redis();
        $redis->connect('127.0.0.1', (int)$argv[1]);
        try {
            (new Lock\LockFactory(new Lock\Store\RedisStore($redis)))->createLock($argv[2])->acquire();
        } catch (Lock\Exception\LockAcquiringException $error) {
            echo $error->getPrevious()->getMessage();
        }"""
    output = subprocess.check_output(["php", "-r", program, str(gateway.port), key], timeout=TIMEOUT_S)
    assert output.startswith(b"UNSUPPORTED")
    assert gateway.wire()("EXISTS", key) == 0


@pytest.mark.parametrize("language, command", [
    ("js", ["node"]),
    ("php", ["php", "-d", f"include_path={ROOT}/bindings/php"]),
    pytest.param("go", ["go", "run"], marks=pytest.mark.skipif(
        not (shutil.which("go") and Path("/usr/share/gocode/src/github.com/gomodule").exists()),
        reason="Go is installed only by `scripts/test all`")),
    pytest.param("java", ["java"], marks=pytest.mark.skipif(not shutil.which("javac"), reason="needs a JDK")),
], ids=["js", "php", "go", "java"])
def test_the_first_program_in_the_guide(cluster, new_gateway, key, tmp_path, language, command):
    gateway = new_gateway(cluster, "--timeout", TIMEOUT_S)
    guide = (ROOT / "docs/redis-libraries.md").read_text()
    source = re.search(rf"^```{language}\n(.*?)^```", guide, re.M | re.S)[1]
    program = tmp_path / f"Seats.{language}"
    program.write_text(source.replace("6379", str(gateway.port)).replace("seat12", key))
    (tmp_path / "node_modules").mkdir()
    (tmp_path / "node_modules/ioredis").symlink_to(NODE_MODULES / "ioredis5")
    environment = {**os.environ, "GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "CGO_ENABLED": "0",
                   "GOCACHE": tmp_path / "cache"}
    assert subprocess.check_output([*command, program], env=environment, text=True) == "held\n"
    assert gateway.wire()("GET", key) == "alice"
