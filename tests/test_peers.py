"""The benchmark's drivers for etcd and Redis, against the real servers."""

import json
import os
import subprocess
import sys

import pytest

from harness import BENCH, BUILD, TIMEOUT_S, ROOT, free_ports

sys.path.append(str(ROOT / "scripts"))

from systems import SYSTEMS  # noqa: E402

# More than one event, so that scans cross from one to the next.
KEYS = 40_000


def bench(command, name, system, *flags, keys=KEYS, expect=0):
    result = subprocess.run(
        [BENCH, command, "--json", "--system", name, "--cluster", ",".join(system.addresses),
         *map(str, ["--keys", keys, "--timeout", TIMEOUT_S, *flags])],
        capture_output=True, text=True)
    assert result.returncode == expect, result.stderr + result.stdout[:2000]
    return json.loads(result.stdout or "null")


@pytest.mark.parametrize("name", ["etcd", "redis"])
def test_a_peer_gives_right_answers_to_every_kind_of_call(name, tmp_path):
    with SYSTEMS[name](tmp_path, sorted(os.sched_getaffinity(0)), free_ports(6)) as system:
        bench("load", name, system)
        assert bench("count", name, system)["keys"] == KEYS
        # The checks do see what the peer holds.
        bench("count", name, system, keys=KEYS + 1000, expect=1)
        for workload in ("onsale", "hotkey", "append"):
            run = bench("run", name, system, "--workload", workload, "--clients", 2, "--rate", 1000,
                        "--seconds", 2, "--warmup", 0)
            assert (run["errors"], run["wrong_answers"]) == (0, 0), run["examples"]
            assert run["operations"]["write"] + run["opening"]["operations"]["write"] > 0
            assert run["audited_calls"] > 0


def test_the_comparison_measures_all_three(tmp_path):
    results = tmp_path / "results.jsonl"
    flags = ["--keys", KEYS, "--records", "wide", "--clients", 2, "--rate", 500, "--seconds", 2,
             "--warmup", 0, "--base-port", free_ports(12), "--results", results]
    subprocess.run([sys.executable, "-B", ROOT / "scripts" / "compare_peers.py", *map(str, flags)],
                   check=True, env={**os.environ, "PATH": f"{BUILD / 'bin'}:{os.environ['PATH']}"})
    runs = [json.loads(line) for line in results.read_text().splitlines()]
    assert [run["system"] for run in runs] == ["roamtree", "etcd", "redis"]
    assert all(run["per_operation"]["servers"]["cpu_us"] > 0 for run in runs)
