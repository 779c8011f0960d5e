"""The command prepare."""

import json

from harness import BAD_INPUT, NO, PATIENTLY, assert_one_sentence
from spread import group_of, text_of


def test_prepare_spreads_a_range_and_changes_no_row(cluster, key):
    rows = [(f"{key}{number:03}", "free") for number in range(900)]
    within = "--from", key, "--to", key + "~", *PATIENTLY
    cluster("load", "-", stdin=text_of(*rows))
    assert cluster("prepare", *within, "--for", 600).stdout == ""
    assert len({group_of(cluster, row[0] + "+") for row in rows[::100]}) > 1
    assert cluster("scan", *within).stdout == text_of(*rows)


def test_prepare_says_if_there_is_nothing_to_spread(cluster, key):
    assert "no key" in cluster("prepare", "--from", key, "--to", key + "~", "--for", 1, expect=NO).stderr


def test_prepare_spreads_spans_with_no_key_and_status_lists_them(cluster, key):
    assert cluster("prepare", "--spans", "-", "--for", 600, *PATIENTLY, stdin=f"{key}\t0000\t8999\n").stdout == ""
    assert len({group_of(cluster, f"{key}{number:04}") for number in range(500, 9000, 1000)}) > 1
    listed = json.loads(cluster("status", "--json").stdout)["prepared"]
    assert any(key in one["from"] or one["from"] < key < one["to"] for one in listed)


def test_prepare_takes_either_a_range_or_spans(cluster):
    for words in [], ["--from", "a"], ["--spans", "-", "--from", "a", "--to", "b"]:
        cluster("prepare", "--for", 1, *words, expect=BAD_INPUT)


def test_prepare_takes_at_most_a_day(cluster, key):
    result = cluster("prepare", "--from", key, "--to", key + "~", "--for", 86401, expect=BAD_INPUT)
    assert_one_sentence(result, "a day")


def test_a_reader_may_not_prepare(locked):
    assert "read-only" in locked("read-only", "prepare", "--from", "a", "--to", "b", "--for", 1, expect=BAD_INPUT).stderr
