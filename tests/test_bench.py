"""The benchmark's command, on a real cluster. Nothing here judges speed."""

import json
import os
import re
import subprocess
import time
from pathlib import Path

import pytest

from harness import BENCH, NO, ROOT, TIMEOUT_S, free_ports, wait_until


def start(cluster, command, index, *flags):
    words = [*index, "--keys", 20_000, "--timeout", TIMEOUT_S, *flags]
    return subprocess.Popen([BENCH, command, "--json", "--cluster", cluster.addresses,
                             *map(str, words)], stdout=subprocess.PIPE, text=True)


def finish(process):
    output = process.communicate(timeout=2 * TIMEOUT_S)[0]
    assert process.returncode == 0, output[:2000]
    return json.loads(output)


# A queue that runs downwards, and a drain. Both have reverse scans and keys of unusual sizes.
@pytest.mark.parametrize("shape", [8, 4])
def test_a_shape_is_run_in_parts_and_every_answer_is_right(new_cluster, tmp_path, shape):
    cluster = new_cluster()
    index = ["--workload", "random", "--shape", shape]
    finish(start(cluster, "load", index))
    flags = ["--clients", 2, "--rate", 1000, "--seconds", 2, "--warmup", 0,
             "--start-at", time.time() + 3]
    parts = [start(cluster, "run", index, *flags, "--part", f"{part}/2") for part in range(2)]
    paths = [tmp_path / f"{part}.json" for part in range(2)]
    for path, part in zip(paths, parts):
        path.write_text(json.dumps(finish(part)))

    run = json.loads(subprocess.check_output([BENCH, "report", "--json", *paths]))
    assert (run["shape"], run["wrong_answers"], run["errors"]) == (shape, 0, 0), run["examples"]
    assert "downwards" in run["shape_description"]
    assert run["audited_calls"] > 0 and run["rows_per_s"] > 0
    assert len(run["p99_ms_by_second"]["scan"]) == 2
    finish(start(cluster, "count", index))


def test_holds_with_request_ids_are_made_and_checked(new_cluster, tmp_path):
    cluster, index, history = new_cluster(), ["--workload", "onsale"], tmp_path / "history"
    finish(start(cluster, "load", index))
    flags = ["--clients", 2, "--rate", 1000, "--seconds", 2, "--warmup", 0]
    run = finish(start(cluster, "run", index, *flags, "--holds", "--request-ids", "--history", history))
    assert (run["holds"], run["request_ids"], run["errors"]) == (True, True, 0)
    assert '"ttl_ms":600000' in history.read_text()
    assert any(group["next_expiry_ms"] for group in cluster.status()["groups"])
    # Those holds mislead no later run.
    assert finish(start(cluster, "run", index, *flags))["errors"] == 0
    finish(start(cluster, "count", index))


def test_behind_a_relay_a_client_sleeps_about_twice_in_a_gap(new_cluster, tmp_path):
    cluster, index, gap_ms, seconds = new_cluster(), ["--workload", "onsale"], 5, 4
    finish(start(cluster, "load", index))
    cluster("topology", "--relays", "1", "--gap-ms", str(gap_ms))
    run = start(cluster, "run", index, "--clients", 1, "--rate", 5000, "--seconds", TIMEOUT_S,
                "--warmup", 1, "--policy", "route", "--stop-file", tmp_path / "stop")
    time.sleep(2)
    client = wait_until(Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text).strip()

    def sleeps():
        status = Path(f"/proc/{client}/status").read_text()
        return int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", status, re.MULTILINE)[1])

    began, before = time.monotonic(), sleeps()
    time.sleep(seconds)
    slept, gaps = sleeps() - before, (time.monotonic() - began) * 1000 / gap_ms
    (tmp_path / "stop").touch()
    assert finish(run)["errors"] == 0
    assert slept < 3 * gaps


def test_the_script_alternates_between_builds(tmp_path):
    results = tmp_path / "results"
    words = [ROOT / "scripts" / "measure", "--row", "idle", "--rounds", 2, "--results", results,
             "--programs", BENCH.parent, "--programs", BENCH.parent, "--servers", 3,
             "--keys", 20_000, "--seconds", 1, "--warmup", 0, "--base-port", free_ports(3)]
    last = subprocess.check_output([*map(str, words)], text=True).splitlines()[-1]
    assert re.search(r" errors=0 wrong=0 .* ratio=[0-9.]+ figure=[0-9.]+$", last)
    seeds = [json.loads(line)["seed"] for line in results.read_text().splitlines()]
    assert seeds[0] == seeds[1] != seeds[2] == seeds[3]


@pytest.mark.parametrize("workload, flags", [("checkout", []), ("checkout", ["--request-ids"]),
                                             ("payments", []), ("payments", ["--counter"])])
def test_purchases_keep_the_books_balanced(new_cluster, workload, flags):
    cluster, index = new_cluster(), ["--workload", workload]
    finish(start(cluster, "load", index))
    # So that seats and orders lie in different groups.
    wait_until(lambda: sum(group["keys"] > 0 for group in cluster.status()["groups"]) > 1)
    for _ in range(2):
        run = finish(start(cluster, "run", index, *flags, "--clients", 2, "--rate", 500,
                           "--seconds", 2, "--warmup", 0))
        assert (run["errors"], run["wrong_answers"]) == (0, 0), run["examples"]
        assert run["audited_keys"] > 20_000
    assert workload == "payments" or run["claims_won_share"] > 0.25
    finish(start(cluster, "count", index))
    if workload == "payments":
        # The keys of orders begin with this byte.
        cluster("take", "--from", os.fsdecode(b"\x80"), "--to", os.fsdecode(b"\x81"))
        assert start(cluster, "count", index).wait() == NO


@pytest.mark.parametrize("workload, flags", [("checkout", []), ("payments", ["--counter"])])
def test_the_books_balance_though_every_server_is_killed_in_turn(new_cluster, tmp_path, workload, flags):
    cluster, index, stop = new_cluster(4), ["--workload", workload], tmp_path / "stop"
    finish(start(cluster, "load", index))
    run = start(cluster, "run", index, *flags, "--clients", 4, "--rate", 1000, "--seconds", 900,
                "--warmup", 0, "--stop-file", stop)
    try:
        for victim in range(4):
            time.sleep(1)
            cluster.kill(victim)
            time.sleep(1)
            cluster.up()
    finally:
        stop.touch()
    result = finish(run)
    assert result["wrong_answers"] == 0 and result["audited_keys"] > 20_000, result["examples"]


@pytest.mark.parametrize("seats", ["best", "chosen"])
def test_each_purchase_of_a_closed_loop_leaves_four_seats_and_an_order(new_cluster, seats):
    cluster = new_cluster()
    words = [BENCH, "buy", "--json", "--cluster", cluster.addresses, "--seats", seats, "--events", 3,
             "--buyers", 20, "--seconds", 1, "--warmup", 0, "--timeout", TIMEOUT_S]
    sold = json.loads(subprocess.check_output([*map(str, words)]))["sold"]
    counted = subprocess.check_output([BENCH.with_name("roamtree"), "count", "--cluster",
                                       cluster.addresses])
    assert int(counted) == 5 * sold >= 100
