"""The metrics, the example alerts, health and readiness, and what HTTP refuses."""

import contextlib
import json
import os
import re
import resource
import socket
import subprocess
import time
import urllib.parse
from pathlib import Path

import pytest

from harness import (BAD_INPUT, TIMEOUT_S, ROAMTREE, ROOT, assert_one_sentence, free_ports,
                     roamtree, wait_until)
from load import bench
from web import get, showing

EXAMPLES = ROOT / "examples" / "prometheus"


def page_of(server):
    """Of one of a fleet's."""
    wait_until(lambda: "status page" in server.log())
    return re.search(r"status page is at (\S+)", server.log())[1]


def total(pages, series):
    """The sum of the series that begin so, over those servers."""
    return sum(float(line.split()[-1]) for page in pages
               for line in get(page + "metrics")[1].splitlines() if line.startswith(series))


def connect(page):
    address = urllib.parse.urlsplit(page)
    return socket.create_connection((address.hostname, address.port), timeout=TIMEOUT_S)


def promtool(*arguments, stdin=None):
    result = subprocess.run(["promtool", *arguments], input=stdin, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_the_alerts_fire_when_they_should():
    promtool("check", "config", EXAMPLES / "prometheus.yml")
    promtool("test", "rules", EXAMPLES / "alerts_test.yml")


def test_the_metrics_pass_promtool_and_are_those_that_are_written_of(locked, new_gateway):
    http = f"127.0.0.1:{free_ports(1)}"
    new_gateway(locked.cluster, "--credentials", locked.certs / "read-write", "--http", http)
    text = ""
    for page in (locked.cluster.servers[0]["page"], f"http://{http}/"):
        status, metrics = get(page + "metrics", showing(locked.certs / "read-only"))
        assert status == 200
        promtool("check", "metrics", stdin=metrics)
        text += metrics

    served = set(re.findall(r"^\w+", text, re.MULTILINE))
    assert set(re.findall(r"roamtree_\w+", (EXAMPLES / "alerts.yml").read_text())) <= served
    documented = re.findall(r"`((?:roamtree|process)_\w+)", (ROOT / "docs/monitoring.md").read_text())
    assert set(documented) == set(re.findall(r"^# TYPE (\w+)", text, re.MULTILINE))


@pytest.mark.sanitized
def test_the_metrics_count_what_clients_did(new_fleet):
    fleet = new_fleet()
    pages = [page_of(server) for server in fleet.servers]
    subprocess.run(bench(fleet, "load"), check=True, capture_output=True)
    run = subprocess.run(bench(fleet, "run", "--clients", 2, "--seconds", 3, "--warmup", 0,
                               "--rate", 500, "--policy", "ship", "--json"), capture_output=True)
    served = json.loads(run.stdout)["served_per_s"] * 3

    # A client's last report is never sent.
    wait_until(lambda: total(pages, "roamtree_call_duration_seconds_count") > served / 2)
    # What is shipped to a busy home may go through a relay.
    ways = ('roamtree_operations_total{way="shipped', 'roamtree_operations_total{way="relayed')
    wait_until(lambda: total(pages, ways) >= served)
    assert total(pages, ways[0]) > 0
    assert total(pages, "roamtree_call_duration_seconds_count") < 2 * served
    assert total(pages, 'roamtree_operations_total{way="fetched"}') == 0
    assert total(pages, "roamtree_commit_duration_seconds_count") > 0
    assert total(pages, 'roamtree_moves_total{reason="balance"}') > 0
    wait_until(lambda: total(pages, "roamtree_group_serving") == len(fleet.await_health()["groups"]))
    assert len(json.loads(get(pages[0] + "cluster.json?seconds=180")[1])["seconds"]) >= 3


def test_a_server_is_healthy_but_not_ready_until_it_has_a_cluster_a_majority_and_its_data(new_fleet):
    def await_unready(server, words):
        wait_until(lambda: words in get(page_of(server) + "readyz")[1])
        assert get(page_of(server) + "readyz")[0] == 503
        assert get(page_of(server) + "healthz")[0] == 200

    def before_founding(fleet):
        fleet.servers[0].start()
        await_unready(fleet.servers[0], "no cluster")
        wait_until(lambda: get(page_of(fleet.servers[0]) + "cluster.json")[0] == 200)
        fleet.servers[0].kill()

    fleet = new_fleet(flags={"--stop-wait": 60}, prepare=before_founding)
    first, second, third = fleet.servers
    wait_until(lambda: get(page_of(first) + "readyz") == (200, "Ready.\n"))

    second.pause()
    third.kill()
    wait_until(lambda: total([page_of(first)], "roamtree_group_serving") == 0)
    await_unready(first, "no leader")

    third.start()
    await_unready(third, "catching up")
    second.resume()
    for server in fleet.servers:
        wait_until(lambda: get(page_of(server) + "readyz")[0] == 200)

    # It cannot be spared, so it lingers.
    third.kill()
    first.process.terminate()
    await_unready(first, "stopping")
    third.start()
    assert first.await_exit() == 0


def test_up_prints_the_page_and_can_fix_its_port(new_cluster):
    port = free_ports(3)
    cluster = new_cluster(3, "--http-port", port)
    pages = [f"http://127.0.0.1:{port + i}/" for i in range(3)]
    cluster.kill(1)
    assert pages[0] in roamtree("up", "--dir", cluster.directory).stdout
    cluster.up()
    assert [server["page"] for server in cluster.servers] == pages
    assert pages[0] in cluster("status").stdout


def test_nothing_is_served_beyond_loopback_unasked(tmp_path):
    address = f"127.0.0.1:{free_ports(1)}"
    result = roamtree("serve", "--dir", tmp_path / "data", "--listen", address, "--join", address,
                      "--http", f"0.0.0.0:{free_ports(1)}", expect=BAD_INPUT)
    assert_one_sentence(result, "0.0.0.0", "--insecure")
    assert not (tmp_path / "data").exists()


def test_it_can_be_opened_to_the_network_or_turned_off(new_fleet):
    port = free_ports(1)
    fleet = new_fleet([{}, {"--http": "off"}, {}])
    fleet.servers[0].kill()
    fleet.servers[0].start("--http", f"0.0.0.0:{port}", "--insecure")
    fleet.await_health()
    assert get(f"http://127.0.0.9:{port}/cluster.json", headers={"Host": "db.example"})[0] == 200
    pages = {server["address"]: server["page"] for server in fleet.await_health()["servers"]}
    assert pages[fleet.servers[1].address] == ""


def test_with_tls_it_wants_a_certificate_and_an_operators_for_keys(locked, tmp_path):
    page = locked.cluster.servers[0]["page"]
    roamtree("certs", "--dir", tmp_path)

    with pytest.raises(OSError):
        get(page + "healthz", showing(tmp_path / "operator"))
    for path in ("", "metrics", "cluster.json", "main.js", "nothing", "healthz/../metrics"):
        assert get(page + path, showing(None)) == (403, "This needs a certificate.\n")
    with pytest.raises(OSError):
        get(page.replace("https:", "http:") + "healthz")
    for role in ("read-only", "read-write"):
        assert get(page + "metrics", showing(locked.certs / role))[0] == 200
        assert get(page + "cluster.json", showing(locked.certs / role))[0] == 403
    survey = json.loads(get(page + "cluster.json", showing(locked.certs / "operator"))[1])
    assert [server["up"] for server in survey["status"]["servers"]] == [True] * 3


@pytest.fixture
def lone_server(tmp_path):
    """The host and port of a server that has TLS and no cluster. Its certificate lasts ten days, and
    names another host."""
    roamtree("certs", "--dir", tmp_path)
    roamtree("certs", "--dir", tmp_path, "--role", "server", "--days", 10, "--host", "db.example")
    port = free_ports(2)
    address, http = f"127.0.0.1:{port}", f"127.0.0.9:{port + 1}"
    with subprocess.Popen([ROAMTREE, "serve", "--dir", tmp_path / "data", "--listen", address, "--join", address,
                           "--http", http, "--credentials", tmp_path / "server"],
                          stderr=subprocess.PIPE, text=True) as server:
        try:
            assert any("status page" in line for line in server.stderr)
            yield http
        finally:
            server.kill()


def test_a_probe_needs_no_certificate_and_learns_only_yes_or_no(locked, lone_server, tmp_path):
    wait_until(lambda: get(locked.cluster.servers[0]["page"] + "readyz", showing(None)) == (200, "Yes.\n"))
    assert get(f"https://{lone_server}/healthz", showing(None)) == (200, "Yes.\n")
    assert get(f"https://{lone_server}/readyz", showing(None)) == (503, "No.\n")
    wait_until(lambda: "no cluster" in get(f"https://{lone_server}/readyz", showing(tmp_path / "read-only"))[1])


def test_the_documented_curl_line_works_at_any_address(lone_server, tmp_path):
    line = re.search("^curl .*", (ROOT / "docs/monitoring.md").read_text(), re.MULTILINE)[0]
    curl = subprocess.run(line.replace("HOST:PORT", lone_server), shell=True, cwd=tmp_path / "read-only",
                          env={**os.environ, "no_proxy": "*"}, capture_output=True, text=True)
    assert curl.returncode == 0, curl.stderr
    assert re.match("Not ready|Starting", curl.stdout)


def test_the_end_of_the_certificate_is_that_of_the_one_in_use(lone_server, tmp_path):
    roamtree("certs", "--dir", tmp_path, "--role", "server", "--days", 300)
    url, context = f"https://{lone_server}/metrics", showing(tmp_path / "read-only")
    wait_until(lambda: get(url, context)[0] == 200)
    end = re.search(r"^roamtree_certificate_expiry_timestamp_seconds\S* (\S+)", get(url, context)[1], re.MULTILINE)
    assert (float(end[1]) - time.time()) / 86400 == pytest.approx(10, abs=0.1)


def test_the_command_the_status_and_the_metrics_give_one_version(cluster):
    version, release, commit = re.fullmatch(r"roamtree ((\d+\.\d+\.\d+)\+(\S+))\n", roamtree("--version").stdout).groups()
    assert [server["version"] for server in cluster.status()["servers"]] == [version] * 3
    assert cluster("status").stdout.count(version) == 3
    assert f'{{version="{release}",commit="{commit}"}} 1' in get(cluster.servers[0]["page"] + "metrics")[1]
    assert f"## {release}" in (ROOT / "CHANGELOG.md").read_text()


def test_the_counters_hold_no_figure_that_may_fall(cluster):
    """The benchmark reports their growth as costs, and takes one that fell for a restart."""
    server = cluster.status()["servers"][0]
    assert not [name for name in server["counters"] if re.search("^mirror_|^price_", name)]
    assert "mirror_bytes" in server["gauges"]


def test_it_is_read_only_and_keeps_keys_from_other_sites(cluster):
    page = cluster.servers[0]["page"]
    for method in ("POST", "PUT", "DELETE"):
        assert get(page + "metrics", method=method)[0] == 405
    for path in ("nothing", "../../etc/passwd", "%00", "."):
        assert get(page + path)[0] == 404
    assert get(page + "cluster.json?seconds=-1")[0] == 400
    assert get(page + "cluster.json", headers={"Host": "rebound.example:80"})[0] == 403
    assert get(page + "cluster.json?seconds=0", headers={"Host": "localhost"})[0] == 200
    assert get(page, headers={"Range": "bytes=" + ",".join(["0-"] * 500)}) == get(page)


def test_no_long_header_or_path_overflows_a_small_stack(new_fleet):
    usual = resource.getrlimit(resource.RLIMIT_STACK)
    resource.setrlimit(resource.RLIMIT_STACK, (1 << 20, usual[1]))
    try:
        fleet = new_fleet()
    finally:
        resource.setrlimit(resource.RLIMIT_STACK, usual)
    page = page_of(fleet.servers[0])
    assert get(page + "healthz", headers={"Range": "bytes=" + ",".join("-" * 4080)})[0] == 200
    for name in ("Host", "Accept-Encoding", "Content-Type", "Connection", "Expect", "Cookie"):
        for part in ("a", "%41", "a=b;", "[:", ", "):
            assert get(page + "healthz", headers={name: "x" + part * (8000 // len(part))})[0] == 200
    for part in ("a", "/..", "%2e", "%u0041", "?", "?a=b&", "#"):
        assert get(page + "x" + part * (8000 // len(part)))[0] in (400, 404)
    fleet.assert_none_has_ended(fleet.servers)


@pytest.mark.sanitized
def test_rude_peers_cost_a_bounded_amount_and_keep_nobody_out(new_fleet):
    fleet = new_fleet()
    page, pid = page_of(fleet.servers[0]), fleet.servers[0].process.pid
    threads = len(list(Path(f"/proc/{pid}/task").iterdir()))
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))

    with contextlib.ExitStack() as held:
        for _ in range(200):
            held.enter_context(connect(page)).sendall(b"GET /metrics HT")
        assert get(page + "healthz")[0] == 200
        assert len(list(Path(f"/proc/{pid}/task").iterdir())) < threads + 50
        fleet("put", "k", "v")

    with connect(page) as endless, pytest.raises(ConnectionError):
        endless.sendall(b"GET / HTTP/1.1\r\nCookie: ")
        for _ in range(1000):
            endless.sendall(bytes(100_000))
            get(page + "healthz")

    with contextlib.ExitStack() as held:
        for _ in range(1100):
            held.enter_context(connect(f"//{fleet.servers[0].address}"))
        wait_until(lambda: get(page + "healthz")[0] == 200)


def test_the_first_look_at_an_old_server_shows_its_past(new_cluster):
    cluster = new_cluster()
    # Longer than an operator's command would wait, which a survey once took for its own deadline.
    time.sleep(31)
    survey = json.loads(get(cluster.servers[0]["page"] + "cluster.json?seconds=180")[1])
    assert len(survey["seconds"]) > 20


def test_its_threads_sleep_while_nobody_looks(new_fleet):
    server = new_fleet().servers[0]

    def sockets():
        files = subprocess.run(["ls", "-l", f"/proc/{server.process.pid}/fd"], capture_output=True)
        return files.stdout.count(b"socket:")

    assert get(page_of(server) + "cluster.json")[0] == 200
    while_looking = sockets()

    def wake_ups():
        threads = Path(f"/proc/{server.process.pid}/task").iterdir()
        with contextlib.suppress(OSError):
            return {thread.name: re.findall(r"ctxt_switches:\s*(\d+)", (thread / "status").read_text())
                    for thread in threads if (thread / "comm").read_text() in ("http\n", "watcher\n")}

    def sleeps_for_a_while():
        before = wake_ups()
        time.sleep(2)
        return before and len(before) == 2 and wake_ups() == before

    wait_until(sleeps_for_a_while)
    wait_until(lambda: sockets() < while_looking)
    survey = json.loads(get(page_of(server) + "cluster.json")[1])
    assert survey["status"]["serving"]
