"""The commands atomic, add and touch."""

import subprocess

import pytest
from harness import (BAD_INPUT, MAX_KEY_BYTES, MAX_VALUE_BYTES, NO, PATIENTLY, ROAMTREE, TIMEOUT_S,
                     UNKNOWN, assert_one_sentence, request_id)
from spread import apart, text_of

MOST = 2**63 - 1


def atomic(cluster, *steps, flags=(), **options):
    return cluster("atomic", "-", *PATIENTLY, *flags, stdin=text_of(*steps), **options)


@pytest.mark.sanitized
def test_every_kind_of_step_over_three_groups(spread, key):
    a, b, c = apart(spread, key)
    spread("put", c + "old", "gone")
    done = atomic(spread, ("insert", a, r"tab\x09", 1000), ("put", b, "", 1000), ("delete", c + "old"),
                  ("delete", c + "never"), ("add", c, -5, -5, 0, 1000), ("add", c, "+2"),
                  ("touch", b, "permanent"), ("expect", b, ""), ("expect-present", a),
                  ("expect-absent", c + "old"), ("get", c + "old"), ("get", a))
    assert done.stdout == text_of((c, -5), (c, -3), (a, r"tab\x09"))
    assert all(900 < float(spread("ttl", each).stdout) <= 1001 for each in (a, c))
    assert spread("ttl", b).stdout == "never\n"
    atomic(spread, ("put", a, "kept"))
    assert spread("ttl", a).stdout == "never\n"


def test_a_step_that_fails_is_named_and_stops_the_rest(spread, key):
    a, b, c = apart(spread, key)
    atomic(spread, ("put", b, "7"), ("put", b + "empty", ""))
    for step, found in [(("insert", b, "x"), ["7"]), (("expect", b, "8"), ["7"]),
                        (("expect-absent", b + "empty"), [""]), (("add", b, 1, 0, 7), ["7"]),
                        (("touch", b + "none", 5), []), (("expect-present", b + "none"), [])]:
        no = atomic(spread, ("add", a, 1), (), step, ("put", c, "x"), expect=NO)
        assert no.stdout == text_of((2, *found))
        assert "line 3" in no.stderr
    assert atomic(spread, ("get", a), ("get", c)).stdout == ""


def test_a_request_id_covers_all_the_steps(spread, key):
    a, b, _ = apart(spread, key)
    flags = ["--request-id", request_id()]
    for _ in range(2):
        assert atomic(spread, ("add", a, 1), ("add", b, 2), flags=flags).stdout == text_of((a, 1), (b, 2))
    assert_one_sentence(atomic(spread, ("add", a, 1), ("add", b, 3), flags=flags, expect=BAD_INPUT))


@pytest.mark.parametrize("line, words", [
    ("put k v", "no tab"), ("put,k,v", "no tab"), ("PUT\tk\tv", "'PUT'"), ("put\tk", "too few"),
    ("put\tk\tv\t1\t2", "too many"), ("delete\tk\tv", "too many"), ("add\tk\t1\t0", "too few"),
    ("add\tk\t1.0", "DELTA"), (f"add\tk\t{MOST + 1}", "DELTA"), ("add\tk\t1\t5\t4", "minimum"),
    ("add\tk\t1\t0\tmany", "MAX"), ("put\tk\tv\t0", "TTL"), ("put\tk\tv\tnan", "TTL"),
    ("touch\tk\t", "TTL"), ("get\t", "0 bytes"), ("get\tk\\n", "backslash"),
    ("get\t" + "k" * (MAX_KEY_BYTES + 1), "1025 bytes"),
    ("put\tk\t" + "v" * (MAX_VALUE_BYTES + 1), "16385 bytes"), ("x" * 100_000, "too long"),
], ids=lambda value: value[:16].replace("\t", " "))
def test_a_bad_step_is_named_by_its_line(cluster, key, line, words):
    own = key.replace("\\", "")
    result = atomic(cluster, ("put", own, "x"), (), (line,), expect=BAD_INPUT)
    assert_one_sentence(result, "line 3", words)
    cluster("get", own, expect=NO)


def test_no_steps_are_not_a_success(cluster, tmp_path):
    assert_one_sentence(atomic(cluster, expect=BAD_INPUT), "no step")
    assert_one_sentence(cluster("atomic", tmp_path / "absent", expect=BAD_INPUT), "Cannot open")
    assert_one_sentence(cluster("atomic", tmp_path, expect=BAD_INPUT), "cannot be read")


@pytest.mark.parametrize("encoding, line_end, padding", [
    ("utf-8", "\n", ""), ("utf-8-sig", "\r\n", "\t\t\t"), ("utf-16", "\r\n", "\t")],
    ids=["typed", "spreadsheet", "windows"])
def test_a_file_as_people_save_it(cluster, key, tmp_path, encoding, line_end, padding):
    steps = [f"put\t{key}\té", f"put\t{key}empty\t", "", f"add\t{key}n\t4 \t\t4", f"get\t{key}"]
    (tmp_path / "steps").write_bytes(line_end.join(step + padding for step in steps).encode(encoding))
    assert cluster("atomic", tmp_path / "steps").stdout == text_of((key + "n", 4), (key, r"\xc3\xa9"))
    assert cluster("get", key + "empty").stdout == "\n"


def test_quotes_are_kept_with_a_warning(cluster, key):
    assert "line 1 has quotes" in atomic(cluster, ("put", key, '"a,b"')).stderr
    assert cluster("get", key).stdout == '"a,b"\n'


def test_a_thousand_steps_and_no_more(spread, key):
    keys = apart(spread, key)
    steps = [("add", keys[number % 3], 1) for number in range(1001)]
    assert_one_sentence(atomic(spread, *steps, expect=BAD_INPUT), "line 1001", "1000")
    assert atomic(spread, *steps[:1000]).stdout.endswith(text_of((keys[0], 334)))


def test_a_mebibyte_of_steps_or_of_results_and_no_more(spread, key):
    prefixes = apart(spread, key)
    keys = [f"{prefixes[number % 3]}{number:02}" for number in range(64)]
    rows = [[each, "v" * (MAX_VALUE_BYTES - len(each))] for each in keys]
    gets = [("get", each) for each in keys]
    too_much = [*rows[:-1], [keys[-1], rows[-1][1] + "v"]]
    assert_one_sentence(atomic(spread, *(("put", *row) for row in too_much), expect=BAD_INPUT),
                        "line 64", "1 MiB")
    assert atomic(spread, *gets).stdout == ""
    atomic(spread, *(("put", *row) for row in rows))
    assert atomic(spread, *gets).stdout == text_of(*rows)
    assert_one_sentence(atomic(spread, ("put", *too_much[-1]), *gets, expect=BAD_INPUT), "line", "1 MiB")
    assert atomic(spread, gets[-1]).stdout == text_of(rows[-1])
    atomic(spread, *(("delete", each) for each in keys))


def test_add(spread, key):
    assert spread("add", key, -5, "--min", -5, "--ttl", 1000).stdout == "-5\n"
    assert spread("add", key, -1, "--min", -5, expect=NO).stdout == "-5\n"
    assert spread("add", key, 6, "--max", 0, expect=NO).stdout == "-5\n"
    again = ["add", key, 5, "--max", 0, "--ttl", 5, "--request-id", request_id()]
    assert spread(*again).stdout == spread(*again).stdout == "0\n"
    assert float(spread("ttl", key).stdout) > 900
    assert spread("add", key, MOST).stdout == f"{MOST}\n"
    assert_one_sentence(spread("add", key, 1, expect=BAD_INPUT), "overflow")
    assert spread("add", key, -MOST - 1).stdout == "-1\n"
    assert_one_sentence(spread("add", key, "1e3", expect=BAD_INPUT), "DELTA")
    spread("put", key, "many")
    assert_one_sentence(spread("add", key, 1, expect=BAD_INPUT), "number")
    assert_one_sentence(atomic(spread, (), ("add", key, 1), expect=BAD_INPUT), "line 2", "number")


def test_touch(spread, key):
    assert_one_sentence(spread("touch", key, "--permanent", expect=NO), "not found")
    spread("put", key, "alice")
    assert spread("touch", key, "--ttl", 1000, "--if-value", "alice").stdout == ""
    assert spread("touch", key, "--permanent", "--if-value", "bob", expect=NO).stdout == "alice\n"
    for flags in [], ["--ttl", 5, "--permanent"]:
        assert_one_sentence(spread("touch", key, *flags, expect=BAD_INPUT), "either")
    assert 900 < float(spread("ttl", key).stdout) <= 1001
    spread("touch", key, "--permanent")
    assert (spread("get", key).stdout, spread("ttl", key).stdout) == ("alice\n", "never\n")


def test_output_that_is_lost_can_be_had_again(cluster, key):
    with open("/dev/full", "w") as full:
        lost = subprocess.run([ROAMTREE, "add", key, "1", "--cluster", cluster.addresses], stdout=full,
                              stderr=subprocess.PIPE, text=True, timeout=TIMEOUT_S)
    assert lost.returncode == UNKNOWN
    made_id = lost.stderr.partition("--request-id ")[2].split()[0]
    assert cluster("add", key, 1, "--request-id", made_id).stdout == "1\n"


def test_a_reader_may_run_no_steps(locked, key):
    locked("read-write", "put", key, "1")
    for command in ["add", key, 1], ["touch", key, "--ttl", 5], ["atomic", "-"]:
        denied = locked("read-only", *command, stdin=text_of(("put", key, "2")), expect=BAD_INPUT)
        assert_one_sentence(denied, "read-only")
    assert locked("read-only", "dump", "--from", key, "--to", key + "0").stdout == text_of((key, 1))
