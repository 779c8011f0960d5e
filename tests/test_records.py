"""The commands that read and write records, and their exit codes."""

import random

import pytest
from harness import (BAD_INPUT, MAX_KEY_BYTES, MAX_VALUE_BYTES, NO, POLICIES, UNKNOWN,
                     assert_one_sentence, escape, lines, request_id, roamtree)


@pytest.mark.parametrize("policy", POLICIES)
def test_a_seat_is_held_changed_and_released(cluster, key, policy):
    def run(*arguments, **options):
        return cluster(*arguments, "--policy", policy, **options).stdout

    assert run("get", key, expect=NO) == ""
    assert run("insert", key, "alice") == ""
    assert run("insert", key, "bob", expect=NO) == "alice\n"
    run("put", key, "bob", "--if-value", "carol", expect=NO)
    run("delete", key, "--if-value", "carol", expect=NO)
    assert run("get", key) == "alice\n"
    run("put", key, "paid", "--if-value", "alice")
    assert run("get", key) == "paid\n"
    run("delete", key, "--if-value", "paid")
    run("delete", key, expect=NO)
    run("put", key, "bob", "--if-value", "paid", expect=NO)
    run("get", key, expect=NO)


def test_an_empty_value_is_a_value_and_a_condition(cluster, key):
    cluster("put", key, "full")
    cluster("delete", key, "--if-value", "", expect=NO)
    cluster("put", key, "")
    assert cluster("get", key).stdout == "\n"
    cluster("delete", key, "--if-value", "")


@pytest.mark.parametrize("word", ["status", "-5", "[a,b]", "a b", "a=b", "\\x41", "{}", "café"])
def test_arguments_are_taken_as_they_are(cluster, word):
    cluster("put", word, word)
    assert cluster("get", word).stdout == word + "\n"


def test_a_key_may_look_like_a_flag(cluster):
    cluster("put", "--", "--help", "-v")
    assert cluster("get", "--", "--help").stdout == "-v\n"


@pytest.mark.parametrize("words", [
    "put seat -h", "put seat --help", "insert seat -hannah", "insert -h ann", "delete -hall/1",
    "delete -h --if-value ann", "get --help=1", "put put -h", "put seat ann -- -h",
    "put seat ann -- --version", "explain get -hall/1", "backup -h.backup"])
def test_a_word_that_looks_like_a_request_for_help_is_never_done(cluster, words):
    result = cluster(*words.split(), expect=BAD_INPUT)
    assert result.stdout == "" and "Put -- before" in result.stderr


@pytest.mark.parametrize("words", [
    "--help", "put --help", "get -h", "-h put", "explain --help", "explain get --help",
    "--timeout 1 put --help", "scan --limit 1 --help"])
def test_help_can_be_asked_for(words):
    assert "Usage" in roamtree(*words.split()).stdout


def test_any_bytes_can_be_given_escaped(cluster, key):
    every_byte = escape(bytes(range(256)))
    cluster("put", "--escaped", key + every_byte, every_byte)
    assert cluster("get", "--escaped", key + every_byte).stdout == every_byte + "\n"
    assert cluster("scan", "--from", key, "--limit", 1).stdout == f"{key}{every_byte}\t{every_byte}\n"


def test_the_cluster_may_be_named_before_or_after_the_command(cluster, key):
    one_dead_and_one_live = "127.0.0.1:1," + cluster.servers[2]["address"]
    roamtree("--cluster", one_dead_and_one_live, "put", key, "v")
    assert roamtree("get", key, "--cluster", one_dead_and_one_live).stdout == "v\n"


def test_a_repeated_request_gets_its_first_result_and_changes_nothing(cluster, key):
    winner, loser = request_id(), request_id()
    cluster("insert", key, "alice", "--request-id", winner)
    cluster("insert", key, "bob", "--request-id", loser, expect=NO)
    cluster("delete", key)
    cluster("insert", key, "alice", "--request-id", winner)
    assert cluster("insert", key, "bob", "--request-id", loser, expect=NO).stdout == "alice\n"
    cluster("get", key, expect=NO)


def test_a_request_id_belongs_to_one_request_on_one_key(cluster, key):
    used = request_id()
    cluster("put", key, "first", "--request-id", used)
    assert_one_sentence(cluster("put", key, "second", "--request-id", used, expect=BAD_INPUT))
    cluster("put", key + "other", "second", "--request-id", used)
    assert cluster("get", key).stdout == "first\n"


def test_a_request_id_from_another_time_is_never_run(cluster, key):
    too_old = cluster("put", key, "v", "--request-id", request_id(age_s=3600), expect=UNKNOWN)
    assert_one_sentence(too_old, "too old")
    assert "repeat" not in too_old.stderr
    cluster("put", key, "v", "--request-id", request_id(age_s=-86400), expect=BAD_INPUT)
    cluster("get", key, expect=NO)


def test_explain_shows_the_path_down_to_the_leaf(cluster, key):
    cluster("put", key, "found")
    shipped = cluster("explain", "get", key, "--policy", "ship").stdout
    assert "ship" in shipped and "leaf" in shipped and shipped.endswith("found\n")
    assert any(server["address"] in shipped for server in cluster.servers)
    assert "fetch" in cluster("explain", "get", key, "--policy", "fetch").stdout
    assert "leaf" in cluster("explain", "get", key + "absent", expect=NO).stdout


@pytest.mark.parametrize("policy", POLICIES)
def test_scans_of_any_length_in_both_directions(cluster, key, policy):
    rows = [(f"{key}{i:05}".encode(), b"%d" % i) for i in range(10_000)]
    cluster("load", "-", stdin=lines(rows))

    def scan(first, end, *flags):
        bounds = ["--from", f"{key}{first:05}", "--to", f"{key}{end:05}"]
        return cluster("scan", *bounds, *flags, "--policy", policy).stdout

    assert scan(0, 10_000) == lines(rows)
    assert scan(0, 10_000, "--reverse") == lines(rows[::-1])
    assert scan(7, 4103) == lines(rows[7:4103])
    assert scan(7, 4103, "--reverse") == lines(rows[4102:6:-1])
    assert scan(5, 9000, "--limit", 2049) == lines(rows[5:2054])
    assert scan(5, 9000, "--limit", 3, "--reverse") == lines(rows[8999:8996:-1])
    assert scan(5, 5) == scan(6, 5) == scan(0, 9, "--limit", 0) == ""


def test_the_last_line_for_a_key_wins_across_batches(cluster, key):
    rows = [(f"{key}{i % 50:02}".encode(), b"%01000d" % i) for i in range(6000)]
    cluster("load", "-", stdin=lines(rows))
    assert cluster("dump", "--from", key, "--to", key + "~").stdout == lines(rows[-50:])


@pytest.mark.parametrize("node_bytes", [256, 4080, 65535])
def test_records_of_every_size_survive_a_dump_and_a_restart(new_cluster, tmp_path, node_bytes):
    chance = random.Random(node_bytes)
    value_sizes = [0, 1, 127, 128, 4079, 4080, 4081, MAX_VALUE_BYTES - 1, MAX_VALUE_BYTES]
    rows = {chance.randbytes(size): chance.randbytes(value_sizes[size % len(value_sizes)])
            for size in range(1, MAX_KEY_BYTES + 1)}
    # More of the longest keys than a dump reads at once, so that it must resume after one.
    rows |= {b"k" * (MAX_KEY_BYTES - 2) + i.to_bytes(2, "big"): b"" for i in range(2500)}
    rows |= {b"\0": b"first", b"\xff" * MAX_KEY_BYTES: b"\xff" * MAX_VALUE_BYTES}
    (tmp_path / "rows").write_text(lines(rows.items()))

    cluster = new_cluster(3, "--node-bytes", node_bytes)
    cluster("load", tmp_path / "rows")
    for size in value_sizes:
        longest = f"{size:0{MAX_KEY_BYTES}}"
        cluster("put", longest, "v" * size)
        assert cluster("get", longest).stdout == "v" * size + "\n"
        rows[longest.encode()] = b"v" * size
    cluster.down()
    cluster.up()
    assert cluster("dump").stdout == lines(sorted(rows.items()))
    assert cluster("scan", "--reverse").stdout == lines(sorted(rows.items(), reverse=True))
    cluster("verify")
