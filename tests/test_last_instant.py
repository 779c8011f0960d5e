"""The age of the last instant, by which `status` and an alert show that a follower has died."""

import json
import time

import pytest
from harness import PATIENTLY, TIMEOUT_S, wait_until
from known_issues import known_issue, promise
from last_release import LAST, LAST_LEVEL, needs_last_release
from spread import SMALL_NODES, fill
from test_python import roamtree


def age_ms(cluster):
    return wait_until(lambda: json.loads(cluster("status", "--json", expect=None).stdout or "{}").get("last_instant_age_ms"))


def check_that_it_renews_no_backups_instant(take_instant, cluster, folder):
    cluster("backup", folder / "file", *PATIENTLY)
    wait_until(lambda: age_ms(cluster) > 4000)
    take_instant()
    age = age_ms(cluster)
    promise(age > 3000, age)
    began = time.monotonic()
    cluster("backup", folder / "second", *PATIENTLY)
    wait_until(lambda: age_ms(cluster) < (time.monotonic() - began) * 1000 + 1000)


@needs_last_release
@pytest.mark.parametrize("flags", [
    pytest.param([], id="upgraded"),
    pytest.param(["--feature-level", LAST_LEVEL], id="level-6", marks=known_issue("R46", always=False))])
def test_an_instant_of_the_last_release_hides_no_dead_follower(new_cluster, tmp_path, flags):
    """That release's `dump` asks for its instant just as its library's watch does."""
    cluster = new_cluster(3, *flags)
    check_that_it_renews_no_backups_instant(
        lambda: cluster("dump", "--at-one-instant", *PATIENTLY, program=LAST), cluster, tmp_path)


@pytest.mark.parametrize("flags", [
    pytest.param([], id="upgraded"),
    pytest.param(["--feature-level", LAST_LEVEL], id="level-6")])
def test_a_watch_hides_no_dead_follower(new_cluster, tmp_path, flags):
    cluster = new_cluster(3, *SMALL_NODES, *flags)
    fill(cluster)
    with roamtree.Client(cluster.addresses, timeout=TIMEOUT_S) as index:
        check_that_it_renews_no_backups_instant(lambda: next(index.watch(whole_instants=True)), cluster, tmp_path)
