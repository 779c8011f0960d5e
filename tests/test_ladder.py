"""The search of `scripts/measure --row main-job`, on clusters whose limits are known."""

import runpy

import pytest
from harness import ROOT

highest_borne = runpy.run_path(ROOT / "scripts" / "ladder.py")["highest_borne"]


def cluster(briefly, for_long, beyond):
    def offer(rate, seconds):
        result = {"served_per_s": rate, "p50_ms": {"write": 9}, "p99_ms": {"write": 900}, "errors": 0,
                  "wrong_answers": 0}
        return result | beyond if rate > (for_long if seconds == 65 else briefly) else result

    return offer


@pytest.mark.parametrize("beyond", [{"errors": 1}, {"wrong_answers": 1}, {"p50_ms": {"lookup": 9, "write": 51}}])
def test_only_a_rate_that_holds_for_long_is_borne(beyond):
    assert 380 < highest_borne(cluster(500, 400, beyond), 100, 65, 50) <= 400


@pytest.mark.parametrize("first_rate", [501, 900, 4000])
def test_a_search_that_begins_too_high_descends(first_rate):
    assert 380 < highest_borne(cluster(500, 400, {"errors": 1}), first_rate, 65, 50) <= 400


def test_a_cluster_that_misses_its_first_steps_while_it_warms_up_is_not_underrated():
    offers = iter([cluster(0, 0, {"errors": 1})] * 2)
    warm = cluster(500, 400, {"errors": 1})
    assert 380 < highest_borne(lambda rate, seconds: next(offers, warm)(rate, seconds), 100, 65, 50) <= 400


@pytest.mark.parametrize("briefly, for_long", [(5, 5), (500, 50)])
def test_none_is_borne_far_below_the_steps(briefly, for_long):
    assert highest_borne(cluster(briefly, for_long, {"errors": 1}), 100, 65, 50) == 0
