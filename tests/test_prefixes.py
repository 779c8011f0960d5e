"""Certificates that are limited to prefixes, and what servers log of their holders."""

import re
import shlex
import shutil
import ssl
import subprocess

import pytest
from harness import (BAD_INPUT, NO, PATIENTLY, POLICIES, ROAMTREE, ROOT, assert_one_sentence,
                     request_id, roamtree, wait_until)
from hostile import Locked, tls_context
from spread import text_of
from test_permissions import write

SECRET = "not-for-this-team"
MANUAL = (ROOT / "docs/security.md").read_text()


class Team:
    """It may write `own`, only read `shared`, and not touch `other`. All three share a leaf."""

    def __init__(self, locked, name):
        self.locked, self.name = locked, name
        self.own, self.other, self.shared = (f"{name}/{part}/" for part in "abc")
        locked.issue("read-write", name, "--write", self.own, "--read", self.shared)
        self.unlimited("load", "-", stdin=text_of(
            (self.own + "1", "mine"), (self.other + "1", SECRET), (self.shared + "1", "ours")))

    def __call__(self, *words, **options):
        return self.locked(self.name, *words, *PATIENTLY, **options)

    def unlimited(self, *words, **options):
        return self.locked("read-write", *words, *PATIENTLY, **options)

    def is_refused(self, *words, **options):
        assert_one_sentence(self(*words, expect=BAD_INPUT, **options), "prefixes")

    def rows(self):
        return self.unlimited("scan", *within(self.name + "/")).stdout


def within(prefix):
    return "--from", prefix, "--to", prefix[:-1] + "0"


def logs(locked):
    return "".join(map(locked.cluster.log, range(len(locked.addresses))))


@pytest.fixture
def team(locked):
    return Team(locked, "team-" + request_id())


@pytest.mark.sanitized
def test_every_operation_works_within_the_prefixes(team, tmp_path):
    own, shared = team.own, team.shared
    for policy in POLICIES:
        team("put", own + "2", policy, "--policy", policy)
        assert team("scan", *within(own), "--reverse", "--policy", policy).stdout == text_of(
            (own + "2", policy), (own + "1", "mine"))
    assert team("explain", "get", shared + "1").stdout.endswith("ours\n")
    steps = text_of(("expect", shared + "1", "ours"), ("add", own + "3", 7))
    assert team("atomic", "-", stdin=steps).stdout == text_of((own + "3", 7))
    assert team("claim", "-", 1, "x", stdin=text_of((own, 1, 9))).stdout == own + "4\n"
    assert team("take", *within(own)).stdout == text_of((own + "1", "mine"))
    team("load", "-", stdin=text_of((own + "5", "x")))
    assert team("count", *within(own)).stdout == "4\n"
    team("prepare", *within(own), "--for", 1)
    team("delete-range", *within(own))
    assert team.rows() == text_of((team.other + "1", SECRET), (shared + "1", "ours"))
    for flags in ([], ["--plain-scan"]):
        team("backup", tmp_path / "backup", *within(shared), *flags)
        assert "1 rows" in roamtree("restore", tmp_path / "backup", "--dry-run").stdout


@pytest.mark.sanitized
def test_every_operation_is_refused_beyond_them_and_changes_nothing(team, tmp_path):
    own, other = team.own, team.other
    before = team.rows()
    for prefix in (other, team.shared):
        key = prefix + "1"
        for words in (["put", key, "x"], ["insert", key, "x"], ["delete", key], ["add", key, 1],
                      ["take", *within(prefix)], ["delete-range", *within(prefix)],
                      ["prepare", *within(prefix), "--for", 1]):
            team.is_refused(*words)
        team.is_refused("load", "-", stdin=text_of((own + "2", "x"), (key, "x")))
        team.is_refused("claim", "-", 1, "x", stdin=text_of((own, 1, 9), (prefix, 1, 9)))
        (tmp_path / "steps").write_text(text_of(("put", own + "x", "x"), ("delete", key)))
        team.is_refused("atomic", tmp_path / "steps")
        team.is_refused("claim", "-", 1, "x", "--with", tmp_path / "steps", stdin=text_of((own, 1, 9)))
    team.is_refused("get", other + "1")
    team.is_refused("explain", "get", other + "1")
    for command in (["scan"], ["scan", "--reverse"], ["count"], ["take"], ["delete-range"], ["watch"],
                    ["dump", "--at-one-instant"], ["backup", tmp_path / "backup"],
                    ["backup", tmp_path / "folder", "--follow"]):
        team.is_refused(*command, "--from", own, "--to", other + "2")
    team("backup", tmp_path / "backup", *within(own))
    team.is_refused("restore", tmp_path / "backup", "--replace")
    assert team.rows() == before
    assert f"read-write {team.name}, which may not write '{other}1'." in logs(team.locked)


def test_anothers_request_id_does_not_bring_its_result(team):
    steps = text_of(("put", team.own + "2", "x"), ("get", team.other + "1"))
    again = ("--request-id", request_id())
    assert SECRET in team.unlimited("atomic", "-", *again, stdin=steps).stdout
    team.is_refused("atomic", "-", *again, stdin=steps)


def test_a_watch_shows_only_its_own_range(team):
    command = [ROAMTREE, "watch", *within(team.own), *map(str, PATIENTLY), "--cluster",
               team.locked.cluster.addresses, "--credentials", team.locked.certs / team.name]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as watch:
        try:
            assert watch.stdout.readline().startswith("resume")
            team.unlimited("put", team.other + "2", SECRET)
            team.unlimited("put", team.own + "2", "news")
            first = next(line for line in watch.stdout if not line.startswith("resume"))
            assert first == text_of(("put", team.own + "2", "news"))
        finally:
            watch.kill()


def test_no_message_gets_a_leaf_or_reaches_all_keys(team):
    key = team.own + "1"
    link = team.locked.link(team.name)
    assert SECRET in team.locked.link("read-only").call(f'key: "{team.other}1" fetch {{}}')
    for message in (f'key: "{key}" fetch {{}}', f'key: "{key}" group: 1 fetch {{ top: true }}',
                    f'group: 1 check {{ items {{ key: "{key}" }} }}',
                    write(key, "x").replace("kind:", "leaf { id: 1 } kind:"),
                    write(key, "", kind="BAR_DATES"), f'key: "{team.other}1" relay_to: 1'):
        reply = link.call(message)
        assert "MALFORMED" in reply and SECRET not in reply
    link.send("control { mark_query { standby_change { to { series: 1 } } } }")
    assert "mark_answer" not in link.catch_up()


def test_the_log_names_holders_and_cannot_be_flooded_or_forged(new_cluster):
    locked = Locked(new_cluster(3, "--tls"))
    assert "operator operator: init." in logs(locked)
    link = locked.link(Team(locked, "noisy").name)
    link.send("".join(f'continuations {{ key: "{n}\\nforged {{}}" }}' for n in range(500)))
    link.await_words("MALFORMED")
    assert len(re.findall("noisy, which may not", logs(locked))) <= 20
    assert r"noisy, which may not read '0\x0aforged {}'." in logs(locked)
    locked.link(locked.issue("operator", "olga")).send('control { drain_request { address: "a\\nb" } }')
    wait_until(lambda: r"operator olga: drain a\x0ab." in logs(locked))


def test_the_log_names_the_holder_of_a_links_first_call(team):
    """A command's call often comes with the end of its handshake."""
    before = len(re.findall("which may not", logs(team.locked)))
    for number in range(8):
        holder = Team(team.locked, f"{team.name}-{number}")
        for _ in range(15):
            holder.is_refused("get", holder.other)
    assert len(re.findall("which may not", logs(team.locked))) > before
    assert not re.findall(r"Refused [\d.]+, which", logs(team.locked))


def test_a_gateway_keeps_to_its_prefixes_and_admits_no_client_that_has_some(team, new_gateway):
    certs = team.locked.certs
    wire = new_gateway(team.locked.cluster, "--credentials", certs / team.name, *PATIENTLY).wire()
    assert wire("SET", team.own + "2", "x") == "OK"
    assert wire("SCAN", 0, "MATCH", team.shared + "*")[1] == [team.shared + "1"]
    for words in (["GET", team.other + "1"], ["SET", team.shared + "1", "x"], ["DEL", team.other + "1"]):
        assert wire(*words).code == "NOPERM"
    assert wire("DEL", team.own + "2", team.other + "1").code == "NOPERM"
    assert wire("GET", team.own + "2") == "x"
    gateway = new_gateway(team.locked.cluster, "--credentials", certs / "read-write", "--tls",
                          certs / "server", "--client-certificates", *PATIENTLY)
    assert gateway.wire(tls=tls_context(certs / "read-only"))("GET", team.other + "1") == SECRET
    with pytest.raises((ssl.SSLError, ConnectionError)):
        gateway.wire(tls=tls_context(certs / team.name))("GET", team.other + "1")


def test_certs_never_gives_more_than_was_meant(tmp_path):
    shown = shlex.split(re.search(r"^roamtree certs --dir certs (.*--write.*)", MANUAL, re.M)[1])
    assert "(read:seat/ write:promo/)" in roamtree("certs", "--dir", tmp_path, *shown).stdout
    for flags, word in [("--role read-write --name marketing", "have prefixes"),
                        ("--role read-write --name x --write ''", "1 to"),
                        ("--role read-write --name x --read " + "a" * 1025, "1 to"),
                        ("--role read-write --name x --write my shop/", "'shop/' is not understood"),
                        ("--role read-write --name x --host '[a,b]'", "--host cannot be"),
                        ("--role read-only --name x --write a", "--role read-write"),
                        ("--role operator --name x --read a", "--role read-write"),
                        ("--role read-only --read a", "--name"),
                        ("--role read-only --name x --read a --host h", "--host")]:
        assert_one_sentence(roamtree("certs", "--dir", tmp_path, *shlex.split(flags), expect=BAD_INPUT), word)


@pytest.mark.parametrize("prefix", ["[a]", "[a,b]", "[]", "[[a]]", "a,b", "++", "{}", "%%", '"a"'])
def test_certs_grants_a_prefix_as_it_was_typed(tmp_path, prefix):
    holder = ("certs", "--dir", tmp_path, "--role", "read-write", "--name", "shop")
    assert f"(write:{prefix})" in roamtree(*holder, "--write", prefix).stdout
    assert f"(read:{prefix} read:z/)" in roamtree(*holder, f"--read={prefix}", "--read", "z/").stdout


def test_prefixes_from_an_authority_of_ones_own(team, tmp_path):
    authority = team.locked.certs / "authority"
    shutil.copy(authority / "ca.pem", tmp_path)
    shown = re.search(r"`(2\.25\.\d+=.*?)`", MANUAL)[1].replace("seat/", team.shared)

    def get(key, role, extension, **options):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", "key.pem",
                        "-out", "cert.pem", "-CA", authority / "ca.pem", "-CAkey", authority / "key.pem",
                        "-subj", f"/OU={role}/CN=own", "-addext", extension],
                       cwd=tmp_path, check=True, capture_output=True)
        return team.locked(tmp_path, "get", key, *PATIENTLY, **options)

    get(team.shared + "2", "read-write", shown, expect=NO)
    for role, extension in [("read-write", shown), ("operator", shown),
                            ("read-write", shown.replace("critical,", "")),
                            ("read-write", shown.replace("read:", "raed:"))]:
        assert_one_sentence(get(team.other + "1", role, extension, expect=BAD_INPUT), "prefixes")
