"""phpredis gets a true answer or an exception, and Roamtree\\Redis keeps its place after a timeout."""

import json
import signal
import subprocess
import time

import pytest
from harness import BUILD, PATIENTLY, ROOT, TIMEOUT_S, pause

SUBCLASS = ROOT / "bindings" / "php" / "Roamtree" / "Redis.php"

# Every method for strings and keys. $K holds "sold", $N a number, and $F is free.
CALLS = """
    append($K, 'x'); bitCount($K); bitOp('AND', $F, $K); bitpos($K, 1); decr($N); decrBy($N, 2)
    get($K); get($F); get(''); get($long); getBit($K, 1); getRange($K, 0, 1); getSet($K, 'x')
    getSet($K, $large); incr($N); incrBy($N, 2); incrByFloat($N, 0.5); mget([$K, $F]); mget($many)
    mget([$K, '', $long]); mget($too_many); getMultiple([$K, '']); mset([$F => 'x']); msetnx([$F => 'x'])
    set($F, 'x'); set($F, 'x', 10); set($K, 'x', ['nx']); set($F, 'x', ['xx']); set($F, 'x', ['nx', 'px' => 900])
    set($F, $large, ['nx']); set($F, $huge, ['nx']); set('', 'x', ['nx']); set($long, 'x'); set($K, 'x', ['keepttl'])
    set($F, 'x', ['nx', 'ex' => 9999999999]); setBit($K, 1, 1); setEx($F, 10, 'x'); setEx($F, 10, $large)
    pSetEx($F, 9000, 'x'); pSetEx('', 9000, 'x'); setNx($F, 'x'); setNx($K, 'x'); setNx($F, $large); setNx($long, 'x')
    setRange($K, 1, 'x'); strLen($K); strLen(''); del($K); del($many); del([$K, '']); del($too_many)
    unlink($many); exists($K); exists($many); exists([$K, '', $long]); exists($too_many); dump($K)
    expire($K, 10); pexpire($K, 9000); expireAt($K, 4000000000); pexpireAt($K, 4000000000000); keys($K)
    move($K, 1); object('encoding', $K); persist($K); randomKey(); rename($K, $F); renameNx($K, $F)
    restore($F, 0, "\\x00\\xc0\\x01\\x0a\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00\\x00"); sort($F); ttl($K); ttl(''); pttl($F)
    type($K); type($long); select(1); dbSize(); flushDB(); flushAll(); swapdb(0, 1); wait(0, 1); watch($K)
    eval('return 1'); config('SET', 'timeout', '0'); rawCommand('GETEX', $K); rawCommand('COPY', $K, $F)
    rawCommand('TOUCH', $K); rawCommand('GETDEL', ''); rawCommand('SET', $F, 'x', 'NX', 'EXAT', 4000000000)
    pipeline()->mget($many)->exists($many)->exec(); pipeline()->incr($N)->exec()
"""


def results_of(calls, port, key):
    program = """
        [, $port, $key] = $argv;
        [$K, $N, $F] = [$key . 'K', $key . 'N', $key . 'F'];
        [$long, $large, $huge] = [str_repeat('k', 1025), str_repeat('v', 20000), str_repeat('v', 9000000)];
        $too_many = array_map(fn($number) => $key . $number, range(1, 400000));
        $many = [...array_slice($too_many, 0, 1500), $K];
        foreach ([%s] as $call) {
            $redis = new Redis();
            $redis->connect('127.0.0.1', (int)$port);
            $redis->del($F, '', $long);
            $redis->set($K, 'sold');
            $redis->set($N, '5');
            try {
                $results[] = $call($redis);
            } catch (RedisException $error) {
                $results[] = 'threw';
            }
        }
        echo json_encode($results, JSON_INVALID_UTF8_SUBSTITUTE);"""
    closures = ", ".join(f"fn($redis) => $redis->{call}" for call in calls)
    output = subprocess.check_output(
        ["php", "-d", "error_reporting=E_ALL&~E_DEPRECATED", "-d", "memory_limit=-1", "-r",
         program % closures, str(port), key], timeout=TIMEOUT_S)
    return json.loads(output)


def test_every_call_on_strings_and_keys_answers_as_redis_does_or_throws(gateway, real_redis, key):
    calls = [call.strip() for line in CALLS.strip().splitlines() for call in line.split(";")]
    theirs = results_of(calls, real_redis.socket.getpeername()[1], key)
    began = time.monotonic()
    ours = results_of(calls, gateway.port, key)
    # No call waited out PHP's socket timeout.
    assert time.monotonic() - began < 60
    assert [call for call, our, their in zip(calls, ours, theirs) if our not in ("threw", their)] == []
    answered = {call for call, our in zip(calls, ours) if our != "threw"}
    assert {"mget($many)", "mget([$K, '', $long])", "exists($many)", "del($many)", "get('')"} <= answered


def test_no_method_returns_false_for_a_command_that_the_gateway_lacks(gateway, real_redis):
    """Tries each method with arguments of many shapes, and looks for an error that it has hidden."""
    program = """
        $shapes = [[], ['k'], ['k', 2], ['k', ['a']], [['k'], 1], [['k' => '0']], ['k', 0, 1], ['k', '-', '+'],
                   ['STREAM', 'k'], ['g', 'c', ['k' => '>']], ['k', 'g', 'c', 1, ['1-1']], [['k'], 'max'],
                   ['k', 1, 1, 1, 'km'], ['k', 'a', 1, 'km'], ['k', 'a', 'b'], ['get'], ['users'], ['channels']];
        function threw($method, $shape, $port) {
            // Some wrong arguments are fatal.
            if (pcntl_fork() != 0) return pcntl_wait($status) && pcntl_wexitstatus($status) == 7;
            $redis = new Redis();
            $redis->connect('127.0.0.1', $port);
            try {
                $redis->$method(...$shape);
            } catch (RedisException) {
                exit(7);
            }
            exit(str_starts_with($redis->getLastError() ?? '', 'UNSUPPORTED') ? "$method " : 0);
        }
        foreach (array_slice($argv, 2) as $method) {
            foreach ($shapes as $shape) if (threw($method, $shape, (int)$argv[1])) break;
        }"""
    methods = subprocess.check_output(["php", "-r", "echo implode(' ', get_class_methods('Redis'));"], text=True)
    lacking = set(real_redis("COMMAND", "LIST")) - set(gateway.wire()("COMMAND", "LIST"))
    methods = [method for method in methods.split() if method.lower() in lacking]
    assert len(methods) > 100
    hidden = subprocess.check_output(["php", "-d", "error_reporting=0", "-r", program, str(gateway.port), *methods],
                                     text=True, timeout=TIMEOUT_S)
    assert set(hidden.split()) == set()


def test_mget_throws_before_auth(cluster, new_gateway, tmp_path):
    (tmp_path / "password").write_text("sesame\n")
    gateway = new_gateway(cluster, "--password-file", tmp_path / "password")
    for keys in (1, 5000):
        program = f"""
            $redis = new Redis();
            $redis->connect('127.0.0.1', {gateway.port});
            try {{
                var_export($redis->mget(array_fill(0, {keys}, 'seat')));
            }} catch (RedisException $error) {{
                echo 'threw';
            }}"""
        assert subprocess.check_output(["php", "-r", program], text=True, timeout=TIMEOUT_S) == "threw"


def seats_after_a_timeout(gateway, password_file, kind, connect, call):
    """Lets the call time out at a paused gateway, and returns what two lookups then find."""
    program = f"""
        require '{SUBCLASS}';
        $redis = new {kind}();
        $redis->{connect}('127.0.0.1', {gateway.port});
        $redis->auth('{password_file.read_text()}');
        $redis->setOption(Redis::OPT_READ_TIMEOUT, 0.2);
        echo "connected\\n";
        fgets(STDIN);
        $cursor = null;
        try {{
            {call};
            echo "answered\\n";
        }} catch (RedisException $error) {{
            echo "threw\\n";
        }}
        fgets(STDIN);
        $redis->setOption(Redis::OPT_READ_TIMEOUT, {TIMEOUT_S});
        echo json_encode([$redis->get('seat1'), $redis->get('seat2')]);"""
    with subprocess.Popen(["php", "-r", program], text=True, stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE) as php:
        assert php.stdout.readline() == "connected\n"
        pause(gateway.process)
        try:
            print(file=php.stdin, flush=True)
            assert php.stdout.readline() == "threw\n", (connect, call)
        finally:
            gateway.process.send_signal(signal.SIGCONT)
        return json.loads(php.communicate("\n", timeout=TIMEOUT_S)[0])


def test_the_subclass_keeps_its_place_after_a_read_timeout(new_cluster, new_gateway, tmp_path):
    cluster = new_cluster()
    cluster("load", "-", *PATIENTLY, stdin="seat1\tann\nseat2\tbob\n")
    password = tmp_path / "password"
    password.write_text("sesame")
    gateway = new_gateway(cluster, "--password-file", password)
    raw = "rawCommand('GET', 'seat2')"
    # The second call times out in the AUTH that phpredis sends by itself.
    twice = "try { $redis->get('seat2'); } catch (RedisException $error) { $redis->get('seat2'); }"
    assert seats_after_a_timeout(gateway, password, "Redis", "connect", f"$redis->{raw}") == ["bob", "ann"]
    assert seats_after_a_timeout(gateway, password, "Redis", "connect", twice) != ["ann", "bob"]
    assert seats_after_a_timeout(gateway, password, "Roamtree\\Redis", "connect", twice) == ["ann", "bob"]
    for connect in ("connect", "pconnect"):
        for call in (raw, "scan($cursor, 'seat*', 10)", "ping()", "client('getname')", "command()",
                     "config('GET', 'databases')", f"pipeline()->{raw}->exec()", "get('seat2')", "info()",
                     "pipeline()->get('seat2')->exec()",
                     "mget(['seat2'])", "set('seat1', 'eve', ['NX'])", "echo('late')", "select(0)"):
            seats = seats_after_a_timeout(gateway, password, "Roamtree\\Redis", connect, f"$redis->{call}")
            assert seats == ["ann", "bob"], call


@pytest.mark.parametrize("count", [1, 100])
def test_the_installed_subclass_scans(gateway, key, tmp_path, count):
    subprocess.run(["cmake", "--install", BUILD, "--prefix", tmp_path, "--component", "php"], check=True)
    keys = [key.replace("[", "").replace("]", "") + name for name in "abc"]
    gateway.wire().pipeline(*(("SET", each, "") for each in keys))
    program = f"""
        require 'Roamtree/Redis.php';
        $redis = new Roamtree\\Redis();
        $redis->connect('127.0.0.1', {gateway.port});
        $cursor = null;
        while (($page = $redis->scan($cursor, $argv[1], {count})) !== false) echo implode("\\n", $page), "\\n";"""
    output = subprocess.check_output(
        ["php", "-d", f"include_path={tmp_path}/share/php", "-r", program, keys[0][:-1] + "?"],
        text=True, timeout=TIMEOUT_S)
    assert output.split() == keys
