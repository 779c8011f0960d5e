"""What explain and the metrics say of the operations on several keys."""

import pytest
from harness import PATIENTLY, wait_until
from spread import ROWS, SMALL_NODES, apart, fill, group_of, text_of
from test_monitoring import total


def explained(cluster, *command, stdin=""):
    """Each line's keys and group."""
    heading, *lines, _, last = cluster("explain", *command, *PATIENTLY, stdin=stdin).stdout.splitlines()
    assert last.endswith("Nothing was changed.")
    column = heading.index("GROUP")
    return [(line[:column].strip(), line[column:].split()[0]) for line in lines]


@pytest.mark.sanitized
def test_explain_names_the_groups_and_changes_nothing(spread, key, tmp_path):
    steps = tmp_path / "steps"
    before = spread("dump").stdout

    def explained_at_rest():
        """None if keys moved meanwhile, as they may while other tests' data is evened out."""
        a, b, c = apart(spread, key)
        groups = [group_of(spread, prefix) for prefix in (a, b, c)]
        steps.write_text(text_of(("put", b, "x"), ("add", a, 1), ("put", b + "2", "x")))
        spans = text_of((c, "01", "09"), (c + "2/", 1, 2), (a, "01", "09"))
        found = (a, c, explained(spread, "atomic", steps),
                 explained(spread, "claim", "-", 1, "x", "--with", steps, stdin=spans),
                 explained(spread, "add", a, -1), explained(spread, "touch", a, "--permanent"),
                 explained(spread, "add", b, -1))
        is_at_rest = len(set(groups)) == 3 and groups == [group_of(spread, prefix) for prefix in (a, b, c)]
        return found if is_at_rest else None

    a, c, atomic, claim, add_to_a, touch_a, add_to_b = wait_until(explained_at_rest)
    assert [keys for keys, _ in atomic] == ["step 1 and 1 more", "step 2"]
    assert [keys for keys, _ in claim] == [f"from {c}01", f"from {a}01", "step 1 and 1 more", "step 2"]
    assert add_to_a == touch_a
    assert add_to_a != add_to_b
    for command in "take", "count", "delete-range":
        stretches = explained(spread, command, "--from", "00001", "--to", f"{ROWS:05}")
        assert stretches[0][0] == "from 00001" and len({group for _, group in stretches}) >= 3
    assert explained(spread, "count")[0][0] == "from the first"
    assert spread("dump").stdout == before


def test_the_metrics_count_each_kind(new_cluster, key):
    cluster = new_cluster(3, *SMALL_NODES)
    fill(cluster)
    a, b, _ = apart(cluster, key)
    # Keys are still moving, so any two may come to share a group.
    everywhere = text_of(*(("add", f"{row:05}/{key}", 1) for row in range(0, ROWS, 500)))
    pages = [server["page"] for server in cluster.servers]
    for metrics, command, stdin in [
        (["atomics"], ["add", a, 1], ""),
        (["spanning_attempts", "prepares"], ["atomic", "-"], everywhere),
        (["claim_visits"], ["claim", "-", 1, "x"], text_of((a, 1, 2))),
        (["take_visits"], ["take", "--from", a, "--to", b], ""),
        (["counts"], ["count"], ""),
        (["delete_range_visits"], ["delete-range", "--from", a, "--to", b], ""),
    ]:
        assert all(total(pages, f"roamtree_{metric}_total") == 0 for metric in metrics)
        cluster(*command, *PATIENTLY, stdin=stdin)
        assert all(total(pages, f"roamtree_{metric}_total") > 0 for metric in metrics)
    wait_until(lambda: total(pages, ("roamtree_group_pins", "roamtree_group_unresolved_commits")) == 0)


def test_a_lookup_tells_where_it_waited_and_the_servers_count_it(new_cluster, key):
    cluster = new_cluster()
    pages = [server["page"] for server in cluster.servers]
    wait_until(lambda: "client_link" in cluster("explain", "get", key, *PATIENTLY, expect=None).stderr)
    assert total(pages, "roamtree_traces_total") > 0
    assert total(pages, "roamtree_traced_wait_seconds_total") > 0
