"""What each command says through the gateway, and in what order a pipeline takes effect."""

import itertools
import socket

import pytest
from gateway import Error
from harness import MAX_KEY_BYTES, MAX_VALUE_BYTES, lines, request_id, wait_until

# K, L and M stand for keys of the test's own.
AS_IN_REDIS = """
    GET K, SET K a, GET K, SET K b NX, SET K b XX, SET L b XX, SET L c NX, MGET K M L K,
    SET K d GET, SET M e GET, DEL M, SET M f NX GET, SET M g NX GET, SET M h XX GET, GETDEL M,
    SET M i XX GET, GET M, GETDEL M, GETSET M j, GETSET M k, EXISTS K M K, UNLINK M, DEL K M L K,
    SETNX K a, SETNX K b, STRLEN K, STRLEN M, TYPE K, TYPE M, TTL K, TTL M, PTTL K, PTTL M,
    SET K a NX XX, SET K a EX 1 PX 1, SET K a EX 0, SET K a PX -1, SET K a EX x, SET K a EX,
    SET K a EX 9223372036854775807, SETEX K 0 a, SET K, GET, GET K K, set K z nx get,
    SET M a NX NX, SET M b XX XX GET GET, SET M c EX x EX 1000, SET M a EX 01000, SET M a PX -0,
    SET M a KEEPTTL EX 1, GETDEL M, SELECT 00, SELECT 0, CLIENT NONSENSE,
    SCAN x, SCAN 0 COUNT 0, SCAN 0 MATCH, SCAN 0 MATCH K, SCAN 0 TYPE hash,
    PING, PING a, PING a b, ECHO a, SELECT 0, SELECT 99, SELECT 0, AUTH a, HELLO 4, NONSENSE,
    CLIENT GETNAME, CLIENT SETNAME me, CLIENT GETNAME, CONFIG GET nonsense, COMMAND INFO nonsense
"""


def codes(replies):
    return [reply.code if isinstance(reply, Error) else reply for reply in replies]


@pytest.mark.sanitized
@pytest.mark.parametrize("protocol", [2, 3])
def test_the_replies_are_those_of_redis(gateway, real_redis, key, protocol):
    key = key.replace("[", "").replace("]", "")
    commands = [[key + word if word in "KLM" else word for word in command.split()]
                for command in AS_IN_REDIS.split(",")]
    ours = gateway.wire()
    assert len(ours("HELLO", protocol)) == len(real_redis("HELLO", protocol))
    replies = [list(zip(commands, codes(wire.pipeline(*commands)))) for wire in (ours, real_redis)]
    assert replies[0] == replies[1]


def test_conditions_on_the_value(gateway, key):
    assert gateway.wire().pipeline(
        ("SET", key, "a", "IFEQ", ""), ("SET", key, "a"), ("SET", key, "b", "IFEQ", "x"),
        ("SET", key, "b", "IFEQ", "x", "GET"), ("SET", key, "b", "IFEQ", "a"),
        ("SET", key, "c", "IFEQ", "b", "GET"), ("DELIFEQ", key, "b"), ("DELIFEQ", key, "c"),
        ("GET", key)) == [None, "OK", None, "a", "OK", "b", 0, 1, None]


def test_a_hold_expires_unless_it_is_kept(gateway, key):
    wire = gateway.wire()
    assert wire("SET", key + "kept", "a", "NX", "EX", 1000) == "OK"
    assert 800 < wire("TTL", key + "kept") <= 1001
    assert wire("SET", key + "kept", "a", "IFEQ", "a", "PX", 5_000_000) == "OK"
    assert 4_800_000 < wire("PTTL", key + "kept") <= 5_001_000
    assert wire("SET", key + "kept", "a", "IFEQ", "a") == "OK"
    assert wire("TTL", key + "kept") == -1

    brief = [key + "1", key + "2", key + "3"]
    assert wire.pipeline(("SET", brief[0], "a", "PX", 50), ("SETEX", brief[1], 1, "a"),
                         ("PSETEX", brief[2], 50, "a")) == ["OK"] * 3
    wait_until(lambda: wire("EXISTS", *brief) == 0)
    assert wire("GET", key + "kept") == "a"


def test_a_write_with_an_id_runs_once_through_any_gateway(cluster, new_gateway, key):
    first, second = new_gateway(cluster).wire(), new_gateway(cluster).wire()
    hold = ("RT.ONCE", first("RT.ID"), "SET", key, "alice", "NX")
    assert first(*hold) == second(*hold) == "OK"
    assert first("RT.ONCE", request_id(), "DEL", key) == 1
    assert second(*hold) == "OK"
    assert second("GET", key) is None
    assert codes(first.pipeline(
        hold[:4] + ("bob",), ("RT.ONCE", "17", "DEL", key), hold[:2] + ("GET", key),
        hold[:2] + ("DEL", key, key), hold[:2] + hold, hold[:2] + ("QUIT", "x"))) == ["ERR"] * 6
    assert first("RT.ONCE", request_id(age_s=3600), "SET", key, "x").code == "UNKNOWN"


def test_flags_may_come_from_a_file(cluster, new_gateway, tmp_path):
    (tmp_path / "gateway.toml").write_text('overlap = "all"\n')
    assert new_gateway(cluster, "--settings", tmp_path / "gateway.toml").wire()("RT.OVERLAP") == "all"


def test_ranges(gateway, key):
    wire = gateway.wire()
    rows = [[key + name, name.upper()] for name in "abcd"]
    wire.pipeline(*(("SET", *row) for row in rows))
    assert wire("RT.RANGE", key + "b", key + "d", 10) == rows[1:3]
    assert wire("RT.RANGE", key, "", 2) == rows[:2]
    assert wire("RT.RANGE", "", key + "d", 2, "REV") == [rows[2], rows[1]]
    assert wire("RT.RANGE", key + "d", key + "a", 10) == []
    assert codes(wire("RT.RANGE", "", "", limit) for limit in (0, -1, 1025)) == ["ERR"] * 3


@pytest.mark.sanitized
def test_with_long_cursors_a_scan_goes_on_through_another_gateway(cluster, new_gateway, key):
    keys = sorted(key.encode() + bytes([number % 256]) * (1 + number // 256 * 400)
                  for number in range(700))
    cluster("load", "-", stdin=lines((each, b"") for each in keys))
    clients = [new_gateway(cluster, "--long-cursors").redis() for _ in range(2)]
    cursor, found = 0, []
    for page in range(1000):
        cursor, more = clients[page % 2].scan(cursor, match=key + "*", count=7)
        found += more
        if cursor == 0:
            break
    assert found == keys
    assert list(clients[0].scan_iter(key + "[b-d]")) == [(key + name).encode() for name in "bcd"]


def test_a_cursor_fits_a_double_and_is_refused_by_a_process_that_did_not_make_it(cluster, new_gateway, key):
    here, there = new_gateway(cluster), new_gateway(cluster)
    here.wire().pipeline(*(("SET", key + name, "") for name in "ab"))
    page = ("MATCH", key + "*", "COUNT", 1)
    cursor, _ = here.wire()("SCAN", 0, *page)
    assert int(float(cursor)) == int(cursor)
    assert here.wire()("SCAN", cursor, *page)[1] == [key + "b"]
    assert "invalid cursor" in there.wire()("scan", cursor, *page)
    here.kill()
    here.start()
    assert "invalid cursor" in here.wire()("scan", cursor, *page)
    # In capitals, it may come from phpredis, which only notices a broken connection.
    for gateway in (here, there):
        wire = gateway.wire()
        wire.send(("SCAN", cursor, *page))
        assert wire.is_at_end()
        wire = gateway.wire()
        assert wire("CLIENT", "SETINFO", "LIB-NAME", "node-redis") == "OK"
        assert "invalid cursor" in wire("SCAN", cursor, *page)


def test_the_longest_keys_and_values_pass_and_longer_change_nothing(gateway, key):
    wire = gateway.wire()
    longest = key.ljust(MAX_KEY_BYTES, "k")
    value = bytes(range(256)) * (MAX_VALUE_BYTES // 256)
    assert wire("SET", longest, value) == "OK"
    assert codes(wire.pipeline(("SET", longest, value + b"v"), ("SET", longest + "k", "v"),
                               ("SETNX", "", "v"))) == ["UNSUPPORTED"] * 3
    assert wire.pipeline(("GET", ""), ("DEL", "", longest + "k"), ("TTL", longest + "k"),
                         ("DELIFEQ", longest, value + b"v"),
                         ("EXISTS", "", longest, longest + "k")) == [None, 0, -2, 0, 1]
    assert wire("MGET", *[longest] * 1024) == [value.decode("latin-1")] * 1024


@pytest.mark.sanitized
def test_a_command_may_name_thousands_of_keys_but_not_return_over_17_mib(cluster, gateway, key):
    wire = gateway.wire()
    keys = [f"{key}{number}" for number in range(3000)]
    cluster("load", "-", stdin=lines((each.encode(), each.encode()) for each in keys[::2]))
    assert wire("MGET", "", *keys) == [None, *(each for one in keys[::2] for each in (one, None))]
    assert wire.pipeline(("EXISTS", *keys), ("DEL", *keys, *keys), ("EXISTS", *keys)) == [1500, 1500, 0]

    assert wire("SET", key, "v" * MAX_VALUE_BYTES) == "OK"
    assert wire("EXISTS", *[key] * 5000) == 5000
    assert len(wire("MGET", *[key] * 1088)) == 1088
    assert wire("mget", *[key] * 1089).code == "UNSUPPORTED"


def test_no_command_of_redis_is_called_bad_input(gateway, real_redis):
    ours = gateway.wire()
    lacking = set(real_redis("COMMAND", "LIST")) - set(ours("COMMAND", "LIST"))
    replies = {name: ours(*name.split("|")) for name in lacking}
    assert [name for name, reply in replies.items() if str(reply).startswith("ERR unknown")] == []
    assert replies["lpush"].code == replies["config|set"].code == "UNSUPPORTED"


def test_patterns_match_as_in_redis(gateway, real_redis):
    wires = [gateway.wire(), real_redis]
    for wire in wires:
        wire.pipeline(*(("SET", "glob/" + name, "") for name in [*"ab-]^_\\[", "a]", "ab"]))
    for pieces in itertools.product(["", *"a-]^\\"], repeat=4):
        pattern = "glob/[" + "".join(pieces)
        ours, theirs = (wire("SCAN", 0, "MATCH", pattern, "COUNT", 100)[1] for wire in wires)
        assert ours == sorted(theirs), pattern


def test_a_transaction_with_a_command_that_is_lacking_runs_nothing(gateway, key):
    assert codes(gateway.wire().pipeline(("MULTI",), ("SET", key, "a"), ("LPUSH", key + "s", "a"), ("EXEC",), ("GET", key),
                                         ("SET", key, "b"))) == ["OK", "QUEUED", "UNSUPPORTED", "EXECABORT", None, "OK"]


@pytest.mark.sanitized
def test_what_was_sent_before_the_client_stopped_sending_is_answered(gateway, key):
    wire = gateway.wire()
    wire.send(*(("SET", key, number, "GET") for number in range(50)))
    wire.socket.shutdown(socket.SHUT_WR)
    assert [wire.read() for _ in range(50)] == [None, *map(str, range(49))]
    assert wire.is_at_end()


@pytest.mark.sanitized
@pytest.mark.parametrize("overlap", ["none", "reads", "all"])
def test_a_pipeline_reads_its_own_writes(gateway, key, overlap):
    commands, expected = [("RT.OVERLAP", overlap)], ["OK"]
    for number in range(300):
        name, value = f"{key}{number % 7}", str(number)
        commands += [("SET", name, value), ("GET", name), ("RT.RANGE", name, name + "!", 1),
                     ("DELIFEQ", name, value), ("EXISTS", name)]
        expected += ["OK", value, [[name, value]], 1, 0]
    assert gateway.wire().pipeline(*commands) == expected


def test_others_see_a_pipelines_writes_in_order(new_cluster, new_gateway):
    cluster = new_cluster()
    # So much that it is spread over the servers, where writes can overtake one another.
    rows = [(f"{number:04}", "v" * 4000) for number in range(8000)]
    cluster("load", "-", stdin="".join(f"{key}\t{value}\n" for key, value in rows))
    keys = [key for key, _ in rows[::1000]]
    writer, watcher = new_gateway(cluster).wire(), new_gateway(cluster).wire()
    watcher("RT.OVERLAP", "none")
    rounds = itertools.count()

    def sees_a_later_write_first():
        writes = [("SET", key, number) for number in itertools.islice(rounds, 2) for key in keys]
        writer.send(*writes)
        looks = [watcher.pipeline(*(("GET", key) for key in reversed(keys))) for _ in range(4)]
        assert {writer.read() for _ in writes} == {"OK"}
        return any(look != sorted(look, key=int) for look in looks)

    writer.pipeline(*(("SET", key, -1) for key in keys))
    assert not any(sees_a_later_write_first() for _ in range(200))
    # The watcher would have noticed.
    writer("RT.OVERLAP", "all")
    wait_until(sees_a_later_write_first)
