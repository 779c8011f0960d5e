"""The age of the last instant, by which `status` and an alert show that a follower has died."""

import json
import time

import pytest
from harness import PATIENTLY, TIMEOUT_S, wait_until
from last_release import LAST_LEVEL
from spread import SMALL_NODES, fill
from test_python import roamtree


def age_ms(cluster):
    return wait_until(lambda: json.loads(cluster("status", "--json", expect=None).stdout or "{}").get("last_instant_age_ms"))


def check_that_it_renews_no_backups_instant(take_instant, cluster, folder):
    cluster("backup", folder / "file", *PATIENTLY)
    wait_until(lambda: age_ms(cluster) > 4000)
    take_instant()
    age = age_ms(cluster)
    assert age > 3000
    began = time.monotonic()
    cluster("backup", folder / "second", *PATIENTLY)
    wait_until(lambda: age_ms(cluster) < (time.monotonic() - began) * 1000 + 1000)


@pytest.mark.parametrize("flags", [
    pytest.param([], id="upgraded"),
    pytest.param(["--feature-level", LAST_LEVEL], id="held-back")])
def test_a_watch_hides_no_dead_follower(new_cluster, tmp_path, flags):
    cluster = new_cluster(3, *SMALL_NODES, *flags)
    fill(cluster)
    with roamtree.Client(cluster.addresses, timeout=TIMEOUT_S) as index:
        check_that_it_renews_no_backups_instant(lambda: next(index.watch(whole_instants=True)), cluster, tmp_path)
