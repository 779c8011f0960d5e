"""The checker, on a part of a simulated run that is hard for its exact search."""

import subprocess

from harness import CHECK, ROOT


def test_a_count_beside_range_deletes_is_decided_in_few_steps():
    history = ROOT / "tests" / "histories" / "count-beside-range-deletes.jsonl"
    subprocess.run([CHECK, history, "--steps", "20000"], check=True)
