"""Servers that are named by DNS. Each test has namespaces of its own, so these need root."""

import os
import shutil
import subprocess
import sys

import pytest
from harness import BUILD, ROAMTREE, ROOT, TIMEOUT_S

# Every process in them ends with the first.
IN_NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
CLUSTER = """
    for n in 1 2 3; do
      "$roamtree" serve --dir s$n --listen 127.0.1.$n:7400 --memory-mib 256 \\
        --join 127.0.1.1:7400,127.0.1.2:7400,127.0.1.3:7400 2>s$n.log &
      pid[n]=$!
    done
    "$roamtree" init --cluster 127.0.1.1:7400,127.0.1.2:7400,127.0.1.3:7400 --timeout 30 >&2
    "$roamtree" put seat ann --cluster all.test:7400 --timeout 30
"""


@pytest.fixture
def run_with_dns(tmp_path):
    if not shutil.which("ip") or subprocess.run([*IN_NAMESPACES, "true"], capture_output=True).returncode:
        pytest.skip("namespaces cannot be made here")

    def run(*command):
        result = subprocess.run(
            [*IN_NAMESPACES, sys.executable, ROOT / "tests" / "name_servers.py", tmp_path, *command],
            env={**os.environ, "roamtree": str(ROAMTREE), "PYTHONPATH": str(BUILD / "python")},
            cwd=tmp_path, capture_output=True, text=True, timeout=2 * TIMEOUT_S)
        assert result.returncode == 0, result.stderr
        return result.stdout

    return run


def test_a_lookup_leaves_the_next_thread_able_to_look_up(run_with_dns):
    assert run_with_dns(sys.executable, "-c", """if True:
        import contextlib, roamtree, socket, threading, time
        with roamtree.Client("server.test:7400") as client, contextlib.suppress(roamtree.Refused):
            client.get("seat", timeout=1)
        time.sleep(0.5)
        # All at once, so that every stack that the library has left is used again.
        together, found = threading.Barrier(8), []
        def look_up():
            together.wait()
            found.append(socket.gethostbyname("payments.test"))
        threads = [threading.Thread(target=look_up) for _ in range(8)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        print(*found)""").split() == ["127.0.0.1"] * 8


def test_a_lookup_that_takes_as_long_as_a_dial_may_is_not_wasted(run_with_dns):
    assert run_with_dns("bash", "-ec", CLUSTER + """
        touch silent
        "$roamtree" get seat --cluster all.test:7400 --timeout 20""") == "ann\n"


def test_a_cluster_is_founded_through_one_name_for_all_its_servers(run_with_dns):
    by_name = CLUSTER.replace("127.0.1.1:7400,127.0.1.2:7400,127.0.1.3:7400", "all.test:7400")
    assert run_with_dns("bash", "-ec", by_name + """
        "$roamtree" get seat --cluster all.test:7400 --timeout 20""") == "ann\n"


# The name `many` stands for the hosts in $hosts. `serve N LISTEN FLAG...` starts a server that joins it.
ONE_NAME = """
    printf '%s many\\n' $hosts >>hosts
    echo 'hosts: files' >nsswitch.conf
    for file in hosts nsswitch.conf; do mount --bind $file /etc/$file; done
    export RESOLV_MULTI=on
    serve() {
      "$roamtree" serve --dir s$1 --machine m$1 --memory-mib 256 --join many:7400 --insecure \\
        --listen "${@:2}" 2>s$1.log &
    }
"""


def test_init_waits_for_every_host_of_a_name(run_with_dns):
    """A silent one may hold a cluster, of which another has lost its disk."""
    said = run_with_dns("bash", "-ec", "hosts=$(echo 127.0.1.{1..4})" + ONE_NAME + """
        for n in 1 2 4; do serve $n 127.0.1.$n:7400; done
        until grep -s '127.0.1.3:7400, a host of many:7400, does not answer' refusal; do
          if "$roamtree" init --cluster many:7400 --timeout 3 >refusal 2>&1; then
            cat refusal >&2
            exit 1
          fi
        done
        serve 3 127.0.1.3:7400
        "$roamtree" init --cluster many:7400 --timeout 60 2>&1""")
    assert "Created a cluster of 4 servers" in said


@pytest.mark.parametrize("host", ["127.0.1.$n", "[fd00::$n]"], ids=["ipv4", "ipv6"])
def test_init_waits_for_both_families_of_a_name_of_several_servers(run_with_dns, host):
    """Nothing shows that the silent hosts are of the same machines."""
    said = run_with_dns("bash", "-ec", "hosts=$(echo 127.0.1.{1..3} fd00::{1..3})" + ONE_NAME + f"""
        for n in 1 2 3; do
          ip address add fd00::$n dev lo nodad
          echo "{host.strip("[]")} own$n" >>hosts
        done
        for n in 1 2 3; do serve $n "{host}:7400" --advertise own$n:7400; done
        until grep -s ', a host of many:7400, does not answer' refusal; do
          if "$roamtree" init --cluster many:7400 --timeout 3 >refusal 2>&1; then exit 1; fi
        done
        for n in 1 2 3; do until "$roamtree" status --cluster own$n:7400 2>&1 | grep -q 'no cluster'; do :; done; done
        ! "$roamtree" init --cluster many:7400 --timeout 5 2>&1""")
    assert "Created" not in said


def test_init_needs_only_one_family_of_a_name_of_one_machine(run_with_dns):
    said = run_with_dns("bash", "-ec", "hosts='127.0.0.1 ::1'" + ONE_NAME + """
        for n in 0 1 2; do serve $n 127.0.0.1:740$n; done
        "$roamtree" init --cluster many:7400,many:7401,many:7402 --timeout 60 2>&1""")
    assert "Created a cluster of 3 servers" in said


@pytest.mark.parametrize("signal", ["KILL", "STOP"])
def test_a_name_of_several_servers_serves_with_any_of_them_down(run_with_dns, signal):
    assert run_with_dns("bash", "-ec", CLUSTER + f"""
        kill -{signal} ${{pid[1]}}
        "$roamtree" get seat --cluster all.test:7400 --timeout 20""") == "ann\n"


def test_a_name_with_both_families_is_dialled_by_ipv6_if_ipv4_fails(run_with_dns):
    assert run_with_dns("bash", "-ec", """
        printf '127.0.0.1 both\\n::1 both\\n' >hosts
        mount --bind hosts /etc/hosts
        echo 'hosts: files' >nsswitch
        mount --bind nsswitch /etc/nsswitch.conf
        all=[::1]:7400,[::1]:7401,[::1]:7402
        for n in 0 1 2; do
          "$roamtree" serve --dir s$n --listen [::1]:740$n --machine m$n --memory-mib 256 --join $all 2>s$n.log &
        done
        "$roamtree" init --cluster $all --timeout 30 >&2
        "$roamtree" put seat ann --cluster $all --timeout 30
        "$roamtree" get seat --cluster both:7400 --timeout 20""") == "ann\n"


@pytest.mark.parametrize(
    "command", ["serve --dir data --join 127.0.0.1:1", "gateway --cluster 127.0.0.1:1"])
def test_an_address_that_may_yet_come_is_not_bad_input(run_with_dns, command):
    """The units start a program again after any exit code but 2."""
    assert run_with_dns("bash", "-c", f"""
        "$roamtree" {command} --listen 192.0.2.1:7400 --insecure; echo $?
        echo nameserver 127.0.0.9 >resolv.conf
        "$roamtree" {command} --listen late.test:7400 --insecure; echo $?
    """).split() == ["3", "3"]
