"""The command that reruns the comparison of the policies, on a cluster far too small to quote."""

import csv
import subprocess
import sys
from xml.etree import ElementTree

from harness import BENCH, BUILD, ROOT, free_ports

POLICIES = ["fetch", "route", "adaptive", "adaptive+no-cuts"]


def words_in(plot):
    return set(ElementTree.parse(plot).getroot().itertext())


def test_the_comparison_tables_and_draws_every_policy_that_it_ran(tmp_path):
    flags = ["--programs", BUILD / "bin", "--out", tmp_path, "--base-port", free_ports(3),
             "--servers", 3, "--clients", 2, "--keys", 40_000, "--workloads", "browse",
             "--rate", 1000, "--seconds", 1, "--policies", *POLICIES]
    subprocess.run([sys.executable, "-B", ROOT / "scripts" / "compare-policies", *map(str, flags)],
                   check=True)

    with open(tmp_path / "runs.csv") as table:
        rows = {row["policy"]: row for row in csv.DictReader(table)}
    assert list(rows) == POLICIES
    assert float(rows["route"]["mirrored_reads"]) == 0 < float(rows["fetch"]["mirrored_reads"])
    assert float(rows["fetch"]["ships"]) < float(rows["route"]["ships"])
    assert set(POLICIES) <= words_in(tmp_path / "server_us.svg")


def test_a_report_draws_its_run(new_cluster, tmp_path):
    flags = ["--cluster", new_cluster(3).addresses, "--keys", "40000"]
    subprocess.run([BENCH, "load", *flags], check=True)
    with open(tmp_path / "it's.json", "w") as out:
        subprocess.run([BENCH, "run", *flags, "--rate", "1000", "--seconds", "2", "--json"], stdout=out)
    subprocess.run([BENCH, "report", tmp_path / "it's.json"], check=True)
    assert {"offered", "served", "lookup", "in flight"} <= words_in(tmp_path / "it's-timeline.svg")
    assert "write" in words_in(tmp_path / "it's-latency.svg")
