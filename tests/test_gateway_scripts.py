"""Lua scripts through the gateway. src/gateway/script_test.cc tests their bounds."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from gateway import Error
from harness import TIMEOUT_S
from spread import apart

# Each runs on what those before it have left.
SCRIPTS = r"""
return {1, 2.9, -2.9, 'a\0b', true, false, {KEYS, ARGV}, {}, nil, 'lost'}
return
return {2^53, function() end}
return {ok = 'a\r\nb'}
return {err = 'MINE is this'}
return {redis.status_reply('FINE'), redis.error_reply('BAD thing'), redis.error_reply('bad')}
return redis.sha1hex('')
return (
error('no')
error({err = 'MINE too'})
fresh = 1
return missing
return io.open('x')
return {redis.call('get', KEYS[1]) == false, redis.call('type', KEYS[1]).ok}
return redis.call('set', KEYS[1], ARGV[1])
return redis.call('set', KEYS[1], 'other', 'NX')
return {redis.call('incrby', KEYS[1], 5), redis.call('mget', KEYS[1], KEYS[2])}
redis.call('set', KEYS[2], 0.1) return redis.call('get', KEYS[2])
redis.call('set', KEYS[2], 1800000000000123) return redis.call('get', KEYS[2])
redis.call('set', KEYS[2], 'kept') redis.call('incr', KEYS[2]) redis.call('del', KEYS[2])
return redis.pcall('incr', KEYS[2]).err:sub(1, 4)
local ok, why = pcall(redis.call, 'incr', KEYS[2]) return {ok, type(why)}
return {xpcall(function() error('a', 0) end, function(why) return why .. 'b' end)}
return {xpcall(function() return 1, 2 end, error)}
return redis.call()
return redis.call('get', {})
return redis.call('get')
return redis.call('nonsense')
return {redis.call('pttl', KEYS[1]), redis.call('expire', KEYS[1], 9000), redis.call('ttl', KEYS[1]) > 8000}
return {redis.call('decr', KEYS[1]), redis.call('ttl', KEYS[1]) > 8000}
return {redis.call('persist', KEYS[1]), redis.call('ttl', KEYS[1])}
return {redis.call('del', unpack(KEYS)), redis.call('exists', unpack(KEYS))}
local t = {3, 1, 2} table.sort(t) table.insert(t, 1, 9) table.remove(t) return t
local t = {} for word in ('a,bc'):gmatch('[^,]+') do t[#t + 1] = word:rep(2) end return t
return {{('12:7'):match('^(%d+):(%d+)$')}, {('a.b'):find('.', 1, true)}, {('aba'):gsub('a', '%0c')}}
redis.replicate_commands() redis.log(redis.LOG_DEBUG, 'x') return {math.random(4, 4), math.random() < 1}
""".strip().splitlines()


def shape(reply):
    if isinstance(reply, list):
        return [shape(each) for each in reply]
    return ("error", reply.code) if isinstance(reply, Error) else reply


@pytest.fixture
def wire(cluster, new_gateway):
    return new_gateway(cluster, "--timeout", TIMEOUT_S).wire()


@pytest.mark.sanitized
@pytest.mark.parametrize("protocol", [2, 3])
def test_scripts_reply_and_write_as_in_redis(wire, real_redis, key, protocol):
    keys = [key + "a", key + "b"]
    source = "return redis.call('incr', KEYS[1])"
    name = hashlib.sha1(source.encode()).hexdigest()
    by_name = ("EVALSHA", name, 1, keys[0])
    commands = [("EVAL", script, 2, *keys, 7, "") for script in SCRIPTS] + [
        by_name, ("SCRIPT", "LOAD", source), by_name, ("EVALSHA", name.upper(), 1, keys[0]),
        ("SCRIPT", "EXISTS", name, "0" * 40), ("SCRIPT", "FLUSH"), by_name, ("EVAL", source, 1, keys[0]), by_name,
        ("SCRIPT", "LOAD", "("), ("EVAL", source, 2, keys[0]), ("EVAL", source, -1), ("EVAL", "return 1", 0),
        ("EVAL_RO", "return redis.call('get', KEYS[1])", 1, keys[0])]
    for each in (wire, real_redis):
        each("HELLO", protocol)
    for batch in [[command] for command in commands] + [[("MULTI",), by_name, by_name, ("EXEC",)]]:
        ours, theirs = (shape(each.pipeline(*batch, ("MGET", *keys))) for each in (wire, real_redis))
        assert ours == theirs, batch


@pytest.mark.sanitized
def test_a_script_that_roamtree_cannot_finish_writes_nothing(wire, key):
    for rest in ("redis.pcall('hset', KEYS[1], 'a', 'b')", "pcall(redis.call, 'get', 'undeclared')",
                 "redis.call('eval', 'return 1', 0)", "redis.pcall('set', KEYS[1], ('x'):rep(20000))",
                 "while true do end", "local s = 'x' while true do s = s .. s end"):
        assert wire("EVAL", f"redis.call('set', KEYS[1], 1) {rest}", 1, key).code == "UNSUPPORTED", rest
    assert wire("EVAL_RO", "redis.pcall('set', KEYS[1], 1)", 1, key).code == "NOPERM"
    assert wire("GET", key) is None


def test_scripts_at_two_gateways_are_atomic_over_groups(spread, new_gateway, key):
    flags = ["--credentials", spread.credentials] if spread.credentials else []
    gateways = [new_gateway(spread, "--timeout", TIMEOUT_S, *flags) for _ in range(2)]
    keys = apart(spread, key)[:2]
    transfer = """local sent = (redis.call('get', KEYS[1]) or 0) + 1
                  redis.call('set', KEYS[1], sent)
                  return {sent, redis.call('decr', KEYS[2])}"""
    with ThreadPoolExecutor(4) as pool:
        replies = pool.map(lambda each: each.wire().insist(("EVAL", transfer, 2, *keys), 10), gateways * 2)
    assert sorted(sum(replies, [])) == [[sent, -sent] for sent in range(1, 41)]
