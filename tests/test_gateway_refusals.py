"""After any refusal or failure, a Redis client keeps its place or loses its connection."""

import json
import os
import subprocess
import sys
import time

import pytest
from harness import PATIENTLY, ROOT, TIMEOUT_S
from test_gateway_php import SUBCLASS

REFUSED = ["NONSENSE", "GET", "SET K v NX XX", "SET K v EX -1", "MSET K v K", "LPUSH K v", "KEYS *", "HGETALL K",
           "SCAN 123", "RENAME K L", "EVAL return(cjson) 0", "EVAL x 0", "FLUSHALL", "CONFIG SET a b", "HELLO 4", "EXEC", "DISCARD",
           "SET K " + "v" * 20_000, "SELECT 1", "transaction"]

# Each program gets a port, a key and the refusals. For each of those it prints a line: what a new
# connection reads after it, for the key and "a", "b" and "c", with "threw" for an exception.
PHP = """
    function outcome($call) { try { return $call(); } catch (Exception) { return 'threw'; } }
    [, $port, $key] = $argv;
    foreach (array_slice($argv, 3) as $refused) {
        $words = explode(' ', $refused);
        %s
        echo implode(' ', array_map(fn($end) => outcome(fn() => $redis->get($key . $end)), ['a', 'b', 'c'])), "\\n";
    }"""
CLIENTS = {
    "Predis": ["php", "-r", "require 'Predis/autoload.php';" + PHP % """
        $redis = new Predis\\Client(['port' => $port]);
        outcome(fn() => $refused != 'transaction' ? $redis->executeRaw($words) :
            $redis->pipeline(['atomic' => true], fn($both) => $both->set($key . 'a', 1)->lpush($key . 'b', 1)));""", "--"],
    "phpredis": ["php", "-r", f"require '{SUBCLASS}';" + PHP % """
        $redis = new Roamtree\\Redis();
        $redis->connect('127.0.0.1', (int)$port);
        outcome(fn() => $refused != 'transaction' ? $redis->rawCommand(...$words) :
            $redis->multi()->set($key . 'a', 1)->lpush($key . 'b', 1)->exec());""", "--"],
    "redis-rb": ["ruby", "-e", """
        require 'redis'
        port, key, *refusals = ARGV
        refusals.each do |refused|
          redis = Redis.new(port: port.to_i)
          (refused != 'transaction' ? redis.call(*refused.split) :
            redis.multi { |both| both.set(key + 'a', 1); both.lpush(key + 'b', 1) }) rescue nil
          puts %w[a b c].map { |last| redis.get(key + last) rescue 'threw' }.join(' ')
        end"""],
    "redis-py": [sys.executable, "-c", """if True:
        import redis, sys
        def outcome(call):
            try:
                return call()
            except redis.RedisError:
                return 'threw'
        _, port, key, *refusals = sys.argv
        for refused in refusals:
            client = redis.Redis(port=int(port), decode_responses=True)
            outcome(lambda: client.execute_command(*refused.split()) if refused != 'transaction' else
                    client.pipeline().set(key + 'a', 1).lpush(key + 'b', 1).execute())
            print(*(outcome(lambda: client.get(key + last)) for last in 'abc'))"""],
}
NODE = """(async () => {
    const [, port, key, ...refusals] = process.argv;
    for (const refused of refusals) {
        %s
        await (refused != 'transaction' ? call(refused.split(' ')) :
            redis.multi().set(key + 'a', '1').set(key + 'b', 'v'.repeat(20000)).exec()).catch(() => {});
        console.log(...await Promise.all([...'abc'].map(last => redis.get(key + last).catch(() => 'threw'))));
    }
    process.exit(0);
})()"""
CLIENTS["ioredis"] = ["node", "-e", NODE % """
    const redis = new (require('ioredis5'))(+port).on('error', () => {});
    const call = words => redis.call(...words);"""]
CLIENTS["node-redis"] = ["node", "-e", NODE % """
    const redis = await require('redis4').createClient({url: `redis://127.0.0.1:${port}`}).on('error', () => {}).connect();
    const call = words => redis.sendCommand(words);"""]


def output_of(*command):
    return subprocess.check_output(list(map(str, command)), text=True, timeout=TIMEOUT_S,
                                   env={**os.environ, "NODE_PATH": str(ROOT / "build/node/node_modules")})


@pytest.mark.parametrize("client", CLIENTS)
def test_a_client_keeps_its_place_after_each_refusal(gateway, key, client):
    assert gateway.wire().pipeline(*(("SET", key + last, last) for last in "abc")) == ["OK"] * 3
    lines = output_of(*CLIENTS[client], gateway.port, key, *REFUSED).splitlines()
    for refused, line in zip(REFUSED, lines, strict=True):
        assert all(read in (last, "threw") for read, last in zip(line.split(), "abc", strict=True)), refused[:20]
        assert refused == "SELECT 1" or line.endswith("c"), refused[:20]


def test_a_client_of_database_1_changes_no_key(gateway, key):
    assert gateway.wire()("SET", key, "sold") == "OK"
    assert "database 0" in gateway.tool("redis-cli", "-n", 1, "DEL", key).stdout
    gateway.tool("redis-cli", stdin=f"SELECT 1\nMGET {key}\nDEL {key}\n")
    program = """new (require('ioredis5'))({port: +process.argv[1], db: 1}).on('error', () => {})
        .set(process.argv[2], 'free').catch(error => console.log(error.message)).then(() => process.exit(0))"""
    assert "database 0" in output_of("node", "-e", program, gateway.port, key)
    assert gateway.wire()("GET", key) == "sold"


@pytest.mark.parametrize("first", ["SELECT 1", "MULTI"], ids=["select", "multi"])
def test_a_command_that_is_too_large_does_not_free_later_ones_to_run(gateway, key, first):
    assert gateway.wire()("SET", key, "sold") == "OK"
    gateway.tool("redis-cli", stdin=f"{first}\nSET page {'x' * 1_200_000}\n" + f"DEL {key}\n" * 3)
    assert gateway.wire()("GET", key) == "sold"


def with_subclass(gateway, key, body):
    return ["php", "-r", f"""
        require '{SUBCLASS}';
        function show($call) {{
            try {{ echo json_encode($call()), "\\n"; }} catch (RedisException) {{ echo '"threw"', "\\n"; }}
        }}
        $key = $argv[1];
        $redis = new Roamtree\\Redis();
        $redis->connect('127.0.0.1', {gateway.port});
        $redis->set($key, 'alice');
        {body}""", key]


def test_a_refused_read_does_not_move_a_client_to_database_0(gateway, key):
    reads = ["mget([$key])", "scan($cursor)", "hScan($key, $cursor)", "keys('*')", "hGetAll($key)", "time()",
             "hMGet($key, ['a'])", "hMGet($key, ['a', 'b', 'c'])", "multi()->get($key)->get($key)->exec()"]
    body = f"$plain = new Redis(); $plain->connect('127.0.0.1', {gateway.port}); $plain->select(16);"
    body += "".join(f"show(fn() => $plain->{read}); show(fn() => $plain->echo('here'));" for read in reads)
    shown = output_of(*with_subclass(gateway, key, body + "show(fn() => $plain->del($key));")).split()
    assert shown == ['"threw"', '"here"'] * len(reads) + ['"threw"']


def test_php_throws_at_a_refused_read_after_a_refused_select(gateway, key):
    body = """foreach ([fn() => $redis->mget([$key]), fn() => $redis->scan($cursor)] as $read) {
            $redis->select(16);
            show($read);
        }"""
    assert output_of(*with_subclass(gateway, key, body)).split() == ['"threw"'] * 2


def test_php_throws_at_a_refused_transaction_of_reads_in_a_pipeline(gateway, key):
    body = f"""$plain = new Redis();
        $plain->connect('127.0.0.1', {gateway.port});
        foreach ([$redis, $plain] as $each) show(fn() => $each->pipeline()->multi()->get($key)->hGetAll($key)->exec()->exec());"""
    assert output_of(*with_subclass(gateway, key, body)).split() == ['"threw"'] * 2


def test_a_key_may_look_like_the_lock_of_a_php_session(gateway, key):
    assert gateway.wire()("SET", key + "EVENT7_LOCK", "worker-3|4711", "NX") == "OK"


def test_a_php_pipeline_gets_its_own_replies_after_a_restart(gateway, key):
    body = """show(fn() => 'ready');
        fgets(STDIN);
        show(fn() => $redis->pipeline()->set($key, 'carol', ['nx'])->mget([$key, $key])->exec());"""
    with subprocess.Popen(with_subclass(gateway, key, body), stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as php:
        assert php.stdout.readline()
        gateway.close()
        gateway.start()
        assert json.loads(php.communicate("\n", TIMEOUT_S)[0]) == [False, ["alice", "alice"]]


def test_php_keeps_its_place_after_a_pipeline_that_it_could_not_send(new_cluster, new_gateway, key):
    gateway = new_gateway(new_cluster(), *PATIENTLY)
    body = """$redis->setOption(Redis::OPT_READ_TIMEOUT, 0.2);
        show(function () use ($redis) {
            $redis->pipeline();
            for ($seat = 0; $seat < 500000; $seat++) $redis->set("seat/$seat", 'free');
            return is_array($redis->exec());
        });
        show(fn() => $redis->set($key, 'bob', ['nx']));"""
    *_, loaded, bought = output_of(*with_subclass(gateway, key, body)).splitlines()
    assert loaded in ("true", '"threw"') and bought in ("false", '"threw"')


def test_a_client_that_was_busy_for_long_gets_only_whole_replies(cluster, new_gateway, key):
    wire = new_gateway(cluster, "--client-timeout", 1, *PATIENTLY).wire()
    assert wire("SET", key, "x" * 16_000) == "OK"
    wire.send(("mget", *[key] * 1000))
    wire.replies.peek(1)
    time.sleep(4)
    assert wire.read() == ["x" * 16_000] * 1000


def test_a_client_that_has_replies_unread_is_not_reset(gateway):
    wire = gateway.wire()
    wire.send(("ECHO", "unread"), ("QUIT",))
    wire.replies.peek(1)
    time.sleep(2.5)
    # A closed socket would answer the first with a reset, which would fail the second.
    for _ in range(2):
        wire.send(("PING",))
        time.sleep(0.1)
    assert [wire.read(), wire.read()] == ["unread", "OK"] and wire.is_at_end()
