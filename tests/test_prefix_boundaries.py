"""A holder of prefixes is shown no boundary that is made of another's key."""

import re

from harness import BAD_INPUT, PATIENTLY, wait_until
from hostile import Locked
from spread import SMALL_NODES, group_of, text_of

SECRET = "secret-" * 15
GAPS = "a/", "m/", "z/"


def route_of(link, key):
    """A server says nothing while the key is moving."""
    def ask():
        link.send(f'control {{route_query {{places {{key: "{key}"}}}}}}')
        return "route_answer" in (packets := link.catch_up()) and packets

    return wait_until(ask)


def test_routes_work_and_name_no_other_key(new_cluster, tmp_path):
    cluster = new_cluster(3, "--tls", *SMALL_NODES)
    locked = Locked(cluster)
    locked.issue("read-write", "team", "--write", "b/", "--write", "n/")
    others = [f"{gap}{SECRET}{number:04}" for gap in GAPS for number in range(2000)]
    cluster("load", "-", *PATIENTLY, stdin=text_of(*((key, "v" * 60) for key in others)))
    for gap in GAPS:
        cluster("prepare", "--from", gap, "--to", gap + "~", "--for", 600, *PATIENTLY)
    wait_until(lambda: len({group_of(cluster, key + "x") for key in others[::500]}) >= 3)

    def team(*words, **options):
        return locked("team", *words, *PATIENTLY, **options).stdout

    for own in "b/", "n/":
        team("put", own + "1", "mine")
        assert "secret" not in team("explain", "get", own + "1")
        within = "--from", own, "--to", own[0] + "0"
        assert team("scan", *within, "--reverse") == text_of((own + "1", "mine"))
        for flags in [], ["--plain-scan"]:
            team("backup", tmp_path / "backup", *within, *flags)
    for key in others[::500]:
        team("get", key, expect=BAD_INPUT)

    def answers(holder):
        link, found = locked.link(holder), []
        for key in "b/1", "n/1", *others[::1000]:
            for question in "fetch {top: true}", "fetch {top: true level: 255}", "dates_query {}":
                found.append(link.call(f'key: "{key}" {question}'))
        for own in "bn":
            for question in "", f'scan {{bound: "{own}0"}}', f'count {{bound: "{own}0"}}':
                found.append(link.call(f'key: "{own}/" {question}'))
        return [*found, route_of(link, "b/1"), route_of(link, others[3000])]

    assert any("secret" in answer for answer in answers("read-write"))
    assert [answer for answer in answers("team") if "secret" in answer] == []

    def owners_in_a_gap(holder):
        link, owners = locked.link(holder), set()
        for key in others[2000:4000:250]:
            owners.update(re.findall(r"group: \d+", route_of(link, key)))
        return len(owners)

    wait_until(lambda: owners_in_a_gap("read-write") > 1 and owners_in_a_gap("team") == 1)
