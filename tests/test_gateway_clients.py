"""Redis's own tools and four client libraries, unmodified, against the gateway."""

import csv
import os
import pty
import subprocess
import time

import pytest
import redis
from gateway import encode
from harness import PATIENTLY, TIMEOUT_S, ROOT, lines
from known_issues import known_issue, promise

NODE_MODULES = ROOT / "build" / "node" / "node_modules"


def test_redis_cli(cluster, gateway, key):
    def cli(*arguments, **options):
        result = gateway.tool("redis-cli", *arguments, **options)
        assert (result.returncode, result.stderr) == (0, "")
        return result.stdout.splitlines()

    assert cli("SET", key, "alice", "NX") == ["OK"]
    assert cluster("get", key).stdout == "alice\n"
    assert cli("-3", "--no-raw", "MGET", key, key + "x") == ['1) "alice"', "2) (nil)"]
    assert cli(stdin=f"DEL {key}\nEXISTS {key}\n") == ["1", "0"]

    keys = [f"{key}{number:03}" for number in range(350)]
    piped = cli("--pipe", stdin=b"".join(encode("SET", each, "v") for each in keys).decode())
    assert piped[-1] == "errors: 0, replies: 350"
    assert cli("--scan", "--pattern", key + "*") == keys


def test_redis_cli_at_a_terminal_takes_its_help_from_the_gateway(gateway, tmp_path):
    ours, theirs = pty.openpty()
    environment = {**os.environ, "TERM": "dumb", "HOME": str(tmp_path)}
    os.write(ours, b"help delifeq\nquit\n")
    result = subprocess.run(["redis-cli", "-p", str(gateway.port)], stdin=theirs, env=environment,
                            capture_output=True, text=True, timeout=TIMEOUT_S, check=True)
    assert "only if it holds this value" in result.stdout


@pytest.mark.parametrize("pipeline", [1, 16])
def test_redis_benchmark(gateway, pipeline):
    result = gateway.tool("redis-benchmark", "-t", "ping,set,get", "-n", 3200, "-r", 1000, "-P",
                          pipeline, "--csv")
    # It warns if CONFIG GET fails, and stops at any error.
    assert (result.returncode, result.stderr) == (0, "")
    assert [row["test"] for row in csv.DictReader(result.stdout.splitlines())] == [
        "PING_INLINE", "PING_MBULK", "SET", "GET"]
    assert gateway.redis().exists(*(f"key:{number:012}" for number in range(1000))) > 500


def test_redis_py(gateway, key):
    client = gateway.redis(client_name="box-office", decode_responses=True, health_check_interval=1)
    assert client.ping() and client.client_getname() == "box-office"
    assert client.client_id() != gateway.redis().client_id()
    assert client.info()["server_name"] == "roamtree"
    assert client.config_get("data*") == {"databases": "1"}
    assert client.command()["mget"]["last_key_pos"] == -1

    assert client.set(key, "alice", nx=True, ex=600) is True
    assert client.set(key, "bob", nx=True) is None
    assert client.ttl(key) > 0
    assert client.set(key, "carol", xx=True, get=True) == "alice"
    assert client.mget(key, key + "x") == ["carol", None]
    assert client.pipeline(transaction=False).delete(key).exists(key).execute() == [1, 0]
    assert client.pipeline().set(key, "dave").getdel(key).execute() == [True, "dave"]
    assert client.get(key) is None
    assert client.set(key, "erin")


def test_redis_py_sends_a_long_pipeline_before_it_reads_any_of_it(cluster, gateway, key):
    rows = [(f"{key}{number}".encode(), b"%d" % number) for number in range(100_000)]
    cluster("load", "-", stdin=lines(rows[::100]))
    pipeline = gateway.redis().pipeline(transaction=False)
    for name, _ in rows:
        pipeline.get(name)
    assert [value for value in pipeline.execute() if value] == [value for _, value in rows[::100]]


def test_phpredis_scans_every_key_though_it_keeps_a_cursor_in_a_signed_integer(cluster, gateway, key):
    keys = [f"{key}{number:04}" for number in range(1024)]
    cluster("load", "-", stdin=lines((each.encode(), b"v") for each in keys))
    output = subprocess.check_output(
        ["php", ROOT / "tests" / "phpredis_client.php", str(gateway.port), key], text=True,
        timeout=TIMEOUT_S)
    assert output.splitlines() == keys


@pytest.mark.parametrize("fault", ["restart", "outage", "hscan", "long-cursors"])
def test_phpredis_notices_that_a_scan_failed_and_keeps_its_place(new_cluster, new_gateway, fault):
    cluster = new_cluster()
    keys = [f"a-seat-with-a-long-name-{number:03}" for number in range(300)]
    cluster("load", "-", *PATIENTLY, stdin=lines((each.encode(), each.encode()) for each in keys))
    gateway = new_gateway(cluster, *(["--long-cursors"] if fault == "long-cursors" else []))
    with subprocess.Popen(["php", ROOT / "tests" / "phpredis_failed_scan.php", str(gateway.port),
                           fault, "a-seat", *keys[:4]], text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as php:
        assert php.stdout.readline() == "first page\n"
        if fault == "restart":
            gateway.kill()
            gateway.start()
        if fault == "outage":
            cluster.kill(0, 1, 2)
        print(file=php.stdin, flush=True)
        ending = php.stdout.readline()
        cluster.up()
        values = php.communicate("\n", timeout=TIMEOUT_S)[0].splitlines()
    assert (ending, values) == ("threw\n", keys[:4])


def test_a_failed_scan_gives_phpredis_time_to_begin_reading_before_the_connection_ends(gateway):
    """If it loses that race, it connects again and waits out its read timeout."""
    began = time.monotonic()
    wire = gateway.wire()
    wire.send(("SCAN", 12345))
    assert wire.is_at_end() and time.monotonic() - began >= 0.5


def test_phpredis_never_takes_a_write_after_multi_for_a_seat_that_is_taken(gateway, key):
    program = """
        $redis = new Redis();
        $redis->connect('127.0.0.1', (int)$argv[1]);
        $seat = $argv[2];
        foreach ([fn() => $redis->multi(), fn() => $redis->set($seat, 'ann', ['NX']),
                  fn() => $redis->setnx($seat, 'ann'), fn() => $redis->lpush($seat, 'ann'),
                  fn() => $redis->exec(), fn() => $redis->connect('127.0.0.1', (int)$argv[1]),
                  fn() => $redis->setnx($seat, 'bob')] as $call) {
            try {
                echo ($result = $call()) === $redis ? 'queued' : var_export($result, true), ' ';
            } catch (RedisException $error) {
                echo 'threw ';
            }
        }"""
    output = subprocess.check_output(["php", "-r", program, str(gateway.port), key], text=True,
                                     timeout=TIMEOUT_S)
    assert output.split() == ["queued"] * 4 + ["threw", "true", "true"]


@pytest.mark.parametrize("call", ["get('seat')", "set('free', 'ann', ['NX'])", "scan($cursor)"])
def test_phpredis_throws_at_a_gateway_that_is_full(cluster, new_gateway, call):
    gateway = new_gateway(cluster, "--max-connections", 1)
    occupant = gateway.wire()
    assert occupant("ECHO", "here") == "here"
    program = f"""
        $redis = new Redis();
        $redis->connect('127.0.0.1', {gateway.port});
        $cursor = null;
        try {{
            var_export($redis->{call});
        }} catch (RedisException $error) {{
            echo 'threw';
        }}"""
    assert subprocess.check_output(["php", "-r", program], text=True, timeout=TIMEOUT_S) == "threw"


@pytest.mark.parametrize("call", ["mget(['seat'])", "pipeline()->mget(['seat'])->exec()"])
def test_phpredis_throws_if_its_mget_is_refused(new_cluster, new_gateway, call):
    cluster = new_cluster()
    cluster("put", "seat", "ann", *PATIENTLY)
    gateway = new_gateway(cluster, "--timeout", 1)
    cluster.kill(0, 1, 2)
    program = f"""
        $redis = new Redis();
        $redis->connect('127.0.0.1', {gateway.port});
        try {{
            var_export($redis->{call});
        }} catch (RedisException $error) {{
            echo 'threw ', $redis->echo('in step');
        }}"""
    output = subprocess.check_output(["php", "-r", program], text=True, timeout=TIMEOUT_S)
    assert output == "threw in step"
    assert "REFUSED" in str(gateway.wire()("mget", "seat"))


def test_redis_py_notices_that_a_scan_failed(gateway, key):
    client = gateway.redis()
    with pytest.raises(redis.ConnectionError):
        client.scan(12345)
    assert client.get(key) is None


def test_redis_cli_notices_that_a_scan_failed(new_cluster, new_gateway):
    cluster = new_cluster()
    gateway = new_gateway(cluster, "--timeout", 1)
    cluster.kill(0, 1, 2)
    assert gateway.tool("redis-cli", "--scan").returncode != 0


def after_a_failed_scan(gateway, key, module, naming):
    """How a Node client's scan ended, and whether the lookups after it were right."""
    keys = [f"{key}{number}" for number in range(4)]
    gateway.wire().pipeline(*(("SET", each, each) for each in keys))
    ending, *values = subprocess.check_output(
        ["node", ROOT / "tests" / "node_failed_scan.js", NODE_MODULES / module, str(gateway.port),
         naming, *keys], text=True, timeout=TIMEOUT_S).splitlines()
    return ending, values == keys


@pytest.mark.parametrize("naming, error", [("named", "invalid cursor"), ("nameless", "closed")])
def test_node_redis_notices_that_a_scan_failed_and_keeps_its_place(gateway, key, naming, error):
    ending, is_right = after_a_failed_scan(gateway, key, "redis4", naming)
    assert ending.startswith("threw") and error in ending and is_right


@pytest.mark.parametrize("calls", [
    pytest.param("$redis->rawCommand('info'); $redis->rawCommand('SCAN', '12345');", id="after info"),
    pytest.param("$redis->pipeline()->get('a')->rawCommand('SCAN', '12345')->get('b')->exec();",
                 id="in a pipeline",
                 marks=known_issue("a-failed-scan-stalls-a-php-pipeline", always=False))])
def test_phpredis_throws_at_once_at_a_raw_scan_that_fails(gateway, calls):
    program = f"""
        $redis = new Redis();
        $redis->connect('127.0.0.1', {gateway.port});
        try {{
            {calls}
        }} catch (RedisException $error) {{
            echo 'threw';
        }}"""
    began = time.monotonic()
    output = subprocess.check_output(["php", "-d", "default_socket_timeout=5", "-r", program],
                                     text=True, timeout=TIMEOUT_S)
    assert output == "threw", "the scan gave an empty page"
    promise(time.monotonic() - began < 5, "it waited out its timeout")


@pytest.mark.parametrize("naming", [
    "named", pytest.param("nameless", marks=known_issue("ioredis-repeats-a-failed-scan"))])
def test_ioredis_is_told_that_a_scan_in_capitals_failed(gateway, key, naming):
    ending, is_right = after_a_failed_scan(gateway, key, "ioredis5", naming)
    promise(ending != "reconnects for ever", "ioredis sends the failed scan again without end")
    assert ending.startswith("threw ERR invalid cursor") and is_right


@pytest.mark.parametrize("version, least_node", [(5, 12), (6, 20)])
def test_ioredis(cluster, new_gateway, tmp_path, version, least_node):
    if int(subprocess.check_output(["node", "-p", "parseInt(process.versions.node)"])) < least_node:
        pytest.skip(f"needs Node {least_node}")
    (tmp_path / "password").write_text("sesame\n")
    gateway = new_gateway(cluster, "--password-file", tmp_path / "password")
    module = NODE_MODULES / f"ioredis{version}"
    output = subprocess.check_output(
        ["node", ROOT / "tests" / "ioredis_client.js", module, str(gateway.port),
         f"ioredis{version}/", "sesame"], timeout=TIMEOUT_S)
    assert output == b"OK\n"
