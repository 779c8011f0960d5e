"""What a gateway says of itself and of its cluster: PING, the health checks and the metrics."""

import shutil

from gateway import Error
from harness import BAD_INPUT, assert_one_sentence, free_ports, roamtree, wait_until
from web import get, showing


def test_it_is_healthy_but_not_ready_while_no_server_answers(new_cluster, new_gateway):
    cluster = new_cluster()
    http = f"127.0.0.1:{free_ports(1)}"
    wire = new_gateway(cluster, "--http", http).wire()
    wait_until(lambda: wire("PING") == "PONG")
    assert wire.pipeline(("PING", "a"), ("SET", "k", "v"), ("PING", "b")) == ["a", "OK", "b"]
    assert get(f"http://{http}/readyz") == (200, "Ready.\n")

    # Paused servers keep their connections open.
    cluster.pause(0, 1, 2)
    wait_until(lambda: isinstance(wire("PING"), Error))
    assert wire("PING").startswith("REFUSED No server answered")
    assert get(f"http://{http}/healthz")[0] == 200
    assert get(f"http://{http}/readyz")[0] == 503
    metrics = get(f"http://{http}/metrics")[1].splitlines()
    assert {"roamtree_gateway_ready 0", "roamtree_gateway_connections 1"} <= set(metrics)
    assert 'roamtree_gateway_failed_calls_total{outcome="refused"} 0' not in metrics

    cluster.resume(0)
    wait_until(lambda: wire("PING") == "PONG")
    cluster.resume(1, 2)


def test_it_says_so_when_its_cluster_was_created_afresh(new_cluster, new_gateway):
    cluster = new_cluster()
    gateway = new_gateway(cluster, "--timeout", 1)
    wait_until(lambda: gateway.wire()("SET", "seat", "alice") == "OK")
    cluster.kill(0, 1, 2)
    shutil.rmtree(cluster.directory)
    cluster.up()

    for command in (("SET", "seat", "bob"), ("GET", "seat"), ("PING",)):
        wait_until(lambda: "created afresh" in gateway.wire()(*command))
    refusal = gateway.wire()("PING")
    assert any(f"answers at {address} " in refusal for address in cluster.addresses.split(",")), refusal
    assert cluster("scan").stdout == ""


def test_with_tls_its_metrics_need_a_certificate_and_its_checks_do_not(cluster, new_gateway, tmp_path):
    http = f"0.0.0.0:{free_ports(1)}"
    refusal = cluster("gateway", "--listen", f"127.0.0.1:{free_ports(1)}", "--http", http, expect=BAD_INPUT)
    assert_one_sentence(refusal, http, "--tls")

    roamtree("certs", "--dir", tmp_path)
    new_gateway(cluster, "--http", http, "--tls", tmp_path / "server")
    page = f"https://{http.replace('0.0.0.0', '127.0.0.1')}/"
    wait_until(lambda: get(page + "readyz", showing(None)) == (200, "Yes.\n"))
    assert get(page + "metrics", showing(None))[0] == 403
    assert 'timestamp_seconds{flag="tls"}' in get(page + "metrics", showing(tmp_path / "read-only"))[1]
