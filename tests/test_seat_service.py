"""The books that the tutorial's box office claims to keep."""

import http.client
import os
import re
import subprocess
import sys

import pytest
from harness import BUILD, PATIENTLY, ROOT, TIMEOUT_S, free_ports, wait_until


@pytest.fixture
def index(new_cluster):
    return new_cluster()


@pytest.fixture
def office(index):
    """Posts to a path, and returns the status and the text."""
    port = free_ports(1)

    def post(path):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)
        connection.request("POST", path)
        reply = connection.getresponse()
        return reply.status, reply.read().decode().strip()

    environment = {**os.environ, "ROAMTREE_CLUSTER": index.addresses, "PYTHONPATH": str(BUILD / "python")}
    with subprocess.Popen([sys.executable, ROOT / "examples/seat_service.py", str(port)],
                          env=environment, stdout=subprocess.PIPE) as service:
        assert service.stdout.readline()
        yield post
        service.kill()


def test_both_ways_to_buy_count_against_one_limit(office, index):
    assert office("/gala/sell?buyer=frank&order=1")[0] == 200
    answers = []
    for seat in "B/01", "B/01", "B/02", "B/03", "B/02":
        office(f"/gala/{seat}/hold?buyer=frank")
        answers.append(office(f"/gala/{seat}/buy?buyer=frank")[1])
    assert answers == ["sold", "sold", "sold", "over your limit", "sold"]
    assert office("/gala/sell?buyer=frank&order=2&seats=1") == (409, "over your limit")
    assert index("scan", *PATIENTLY).stdout.count("sold to frank") == 6
    assert index("get", "bought/gala/frank", *PATIENTLY).stdout == "6\n"


def test_a_repeated_purchase_hears_the_same_though_its_count_is_in_another_group(office, index):
    def group_of(key):
        return re.findall(r"^branch, \w+ +(\d+)", index("explain", "get", key, expect=None).stdout, re.M)[-1:]

    def are_apart():
        index("prepare", "--from", "b", "--to", "h", "--for", 600, *PATIENTLY)
        return group_of("bought/gala/frank") != group_of("gala/B/01")

    index("load", "-", *PATIENTLY, stdin="".join(f"c{row:03}\tx\n" for row in range(300)))
    assert office("/gala/sell?buyer=frank&order=1&seats=5")[0] == 200
    assert office("/gala/B/01/hold?buyer=frank")[0] == 200
    wait_until(are_apart)
    assert [office("/gala/B/01/buy?buyer=frank") for _ in range(2)] == [(200, "sold")] * 2


def test_a_hold_that_runs_out_counts_for_nothing(office, index):
    assert office("/gala/A/01/hold?buyer=dave&seconds=0.2")[0] == 200
    wait_until(lambda: index("count", *PATIENTLY).stdout == "0\n")
    assert office("/gala/A/01/buy?buyer=dave") == (409, "you do not hold that seat")
    assert index("scan", *PATIENTLY).stdout == ""


def test_a_seat_has_one_key(office, index):
    assert office("/gala/A/01/hold?buyer=frank")[0] == 200
    for other in "gala/A/1", "gala/A/001", "gala/a/01", "gala//A/01", "gala/A/01/", "Gala/A/01", "gala/A/11":
        assert office(f"/{other}/hold?buyer=gina")[0] == 400, other
    assert office("/gala/A/sell?buyer=gina&order=1")[0] == 400
    assert office("/bought/gala/frank/hold?buyer=gina")[0] == 400
    assert index("count", *PATIENTLY).stdout == "1\n"
