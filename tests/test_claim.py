"""The command claim."""

import concurrent.futures
import time

import pytest
from harness import (BAD_INPUT, MAX_KEY_BYTES, MAX_VALUE_BYTES, NO, PATIENTLY, assert_one_sentence,
                     request_id)
from spread import ROWS, apart, text_of


def claim(cluster, spans, *arguments, **options):
    return cluster("claim", "-", *arguments, *PATIENTLY, stdin=text_of(*spans), **options)


def seats(prefix, first, last, width=2):
    return "".join(f"{prefix}{number:0{width}}\n" for number in range(first, last + 1))


def test_its_seats_end_together(new_cluster):
    """So few keys stay in one group, so that no move lengthens some of the holds."""
    cluster = new_cluster()
    claim(cluster, [("row/", "01", "06")], 4, "alice", "--ttl", 1000)
    first, *others = (row.split("\t", 1)[1] for row in cluster("dump").stdout.splitlines())
    assert first.startswith("alice\texpires=") and others == [first] * 3


@pytest.mark.sanitized
def test_it_goes_through_the_spans_in_their_order(spread, key):
    a, b, c = apart(spread, key)
    spans = [(c, "01", "06"), (a, "08", "12"), (b, "01", "03")]
    spread("put", c + "02", "taken")
    began = time.monotonic()
    again = [4, "alice", "--ttl", 1000, "--request-id", request_id()]
    assert claim(spread, spans, *again).stdout == claim(spread, spans, *again).stdout == seats(c, 3, 6)
    for seat in seats(c, 3, 6).splitlines():
        assert spread("get", seat).stdout == "alice\n"
        time_left = float(spread("ttl", seat).stdout)
        assert 1000 - (time.monotonic() - began) <= time_left <= 1001
    assert_one_sentence(claim(spread, spans, 4, "bob", "--leave-no-single", expect=NO), "alone")
    assert claim(spread, spans, 4, "bob").stdout == seats(a, 8, 11)
    assert_one_sentence(claim(spread, spans, 4, "carol", expect=NO), "No span")
    assert claim(spread, spans, 3, "carol").stdout == seats(b, 1, 3)


def test_its_steps_happen_with_it_or_stop_it(spread, key, tmp_path):
    a, b, c = apart(spread, key)
    steps = tmp_path / "steps"
    steps.write_text(text_of(("put", c, "order"), (), ("add", a, 2, 0, 4)))
    assert claim(spread, [(b, "01", "09")], 2, "x", "--with", steps).stdout == seats(b, 1, 2)
    assert_one_sentence(claim(spread, [(b, "01", "03")], 2, "x", "--with", steps, expect=NO), "No span")
    assert claim(spread, [(b, "01", "09")], 2, "x", "--with", steps, "--print-steps").stdout == (
        seats(b, 3, 4) + text_of((a, 4)))
    assert claim(spread, [(b, "01", "09")], 2, "x", "--with", steps, expect=NO).stdout == "2\t4\n"
    steps.write_text(text_of((), ("get", b + "09")))
    assert_one_sentence(claim(spread, [(b, "01", "09")], 2, "x", "--with", steps, expect=BAD_INPUT),
                        "steps, line 2", "span")
    assert_one_sentence(claim(spread, [], 2, "x", "--with", "-", expect=BAD_INPUT), "both")
    spread("get", b + "05", expect=NO)
    # These sort among the span's keys, and are not of them.
    steps.write_text(text_of(("put", b + "05/note", "x"), ("put", b + "050", "x")))
    assert claim(spread, [(b, "01", "09")], 2, "x", "--with", steps).stdout == seats(b, 5, 6)


@pytest.mark.parametrize("text", ["", "\n\r\n", "\ufeff"], ids=["empty", "blank-lines", "only-a-mark"])
def test_a_file_with_no_step_sells_nothing(cluster, key, tmp_path, text):
    steps, spans = tmp_path / "steps", tmp_path / "spans"
    steps.write_text(text)
    spans.write_text(text_of((key, "01", "09")))
    for source in steps, "-":
        for words in ("claim", spans, 2, "x", "--with", source), ("atomic", source):
            for command in words, ("explain", *words):
                assert_one_sentence(cluster(*command, stdin=text, expect=BAD_INPUT), "no step")
    cluster("get", key + "01", expect=NO)


def test_rivals_each_get_a_run(spread, key):
    spans = [(prefix, "01", "20") for prefix in apart(spread, key)]
    with concurrent.futures.ThreadPoolExecutor(15) as pool:
        runs = pool.map(lambda buyer: claim(spread, spans, 4, buyer).stdout, range(15))
    assert "".join(sorted(runs)) == "".join(seats(prefix, 1, 20) for prefix, _, _ in spans)


def test_it_passes_over_every_group_of_a_span(spread):
    assert_one_sentence(claim(spread, [("", "00000", f"{ROWS - 1:05}")], 1, "x", expect=NO), "No span")
    assert claim(spread, [("", "00000", "09999")], 2, "x").stdout == seats("", ROWS, ROWS + 1, 5)


@pytest.mark.parametrize("line, words", [
    ("A/ 01 20", "no tab"), ("A/\t01", "2 words"), ("A/\t01\t20\t4", "4 words"),
    ("row\tfirst\tlast", "header"), ("A/\t1\t20", "widths"), ("A/\t20\t01", "lower"),
    ("A/\t-1\t20", "FIRST"), ("A/\t001\t2.0", "LAST"), ("A\\\t1\t2", "backslash"),
    ("k" * MAX_KEY_BYTES + "\t1\t2", "1025 bytes"), ("A/\t" + "0" * 20 + f"\t{2**64 - 1}", "262144"),
], ids=lambda value: value[:16].replace("\t", " ").replace("\\", ""))
def test_a_bad_span_is_named_by_its_line(cluster, key, line, words):
    assert_one_sentence(claim(cluster, [(key, 1, 2), (), (line,)], 1, "x", expect=BAD_INPUT),
                        "line 3", words)
    cluster("get", key + "1", expect=NO)


def test_numbers_of_any_width(cluster, key):
    first = 10**29 + 99
    assert claim(cluster, [(key, first, first + 1)], 2, "x").stdout == seats(key, first, first + 1)


def test_its_limits(spread, key):
    prefixes = apart(spread, key)
    spans = [(f"{prefixes[number % 3]}{number}/", "01", "64") for number in range(4096)]
    assert_one_sentence(claim(spread, [], 1, "x", expect=BAD_INPUT), "no span")
    assert_one_sentence(claim(spread, [(key, 1, 1)] * 4097, 1, "x", expect=BAD_INPUT), "line 4097")
    assert_one_sentence(claim(spread, spans[1:] + [(key, "00", "64")], 1, "x", expect=BAD_INPUT),
                        "line 4096", "262144")
    assert_one_sentence(claim(spread, spans, 65, "x", expect=NO), "No span")
    assert claim(spread, spans, 64, "x").stdout == seats(spans[0][0], 1, 64)

    whole = [(key, "000001", "262144")]
    for count in 0, 257:
        assert_one_sentence(claim(spread, whole, count, "x", expect=BAD_INPUT), "COUNT")
    assert_one_sentence(claim(spread, whole, 1, "v" * (MAX_VALUE_BYTES + 1), expect=BAD_INPUT), "value")
    assert claim(spread, whole, 256, "x").stdout == seats(key, 1, 256, 6)


def test_a_reader_may_not_claim(locked, key):
    denied = locked("read-only", "claim", "-", 1, "x", stdin=text_of((key, 1, 2)), expect=BAD_INPUT)
    assert_one_sentence(denied, "read-only")
    locked("read-only", "get", key + "1", expect=NO)
