"""The library never hangs or crashes the program that it runs in: not at a fork, an exit or a limit."""

import os
import subprocess
import sys
import textwrap

import pytest
from harness import BUILD, TIMEOUT_S

WITH_PACKAGE = {**os.environ, "PYTHONPATH": str(BUILD / "python")}

PRELUDE = f'''
import ctypes, os, resource, signal, sys, time, roamtree

def spawn(task):
    """The child dies of an alarm if it hangs."""
    if (pid := os.fork()) == 0:
        signal.alarm({int(TIMEOUT_S) // 2})
        try:
            task()
            sys.stdout.flush()
            os._exit(0)
        except BaseException as error:
            print(repr(error), file=sys.stderr)
            os._exit(1)
    return pid

def join(pid):
    code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    assert code == 0, f"a child ended with {{code}}"
'''


def command_for(program, *arguments):
    return [sys.executable, "-c", PRELUDE + textwrap.dedent(program), *map(str, arguments)]


def run(program, *arguments):
    return subprocess.run(command_for(program, *arguments), env=WITH_PACKAGE, check=True, cwd="/",
                          stdout=subprocess.PIPE, text=True, timeout=2 * TIMEOUT_S).stdout


def by_name(addresses):
    return addresses.replace("127.0.0.1", "localhost")


FORKING_MASTERS = '''
    def master():
        client = roamtree.Client(sys.argv[1], credentials=sys.argv[2], timeout=30)
        for worker in [spawn(lambda: client.get("no such seat")) for _ in range(8)]:
            join(worker)

    for _ in range(int(sys.argv[3])):
        join(spawn(master))
'''


@pytest.mark.parametrize("mode", ["prepare", "parent", "child", "other_thread"])
def test_a_fork_handler_that_is_older_than_the_library_uses_a_client(cluster, mode):
    subprocess.run([BUILD / "tests" / "early_fork_handler", cluster.servers[0]["address"], mode],
                   check=True, timeout=2 * TIMEOUT_S)


def test_workers_are_forked_while_a_tls_client_connects(locked):
    run(FORKING_MASTERS, ",".join(locked.addresses), locked.certs / "read-only", 15)


def test_workers_are_forked_while_a_client_looks_up_names(cluster):
    run(FORKING_MASTERS, by_name(cluster.addresses), "", 60)


@pytest.mark.parametrize("first", ["pass", "import ssl"], ids=["alone", "after the program's own TLS"])
def test_a_program_exits_while_its_tls_client_connects(locked, first):
    run(f'''
        {first}
        def program(delay):
            client = roamtree.Client(sys.argv[1], credentials=sys.argv[2])
            time.sleep(delay)
            ctypes.CDLL(None).exit(0)

        for step in range(100):
            join(spawn(lambda: program(step / 20_000)))
        ''', ",".join(locked.addresses), locked.certs / "read-only")


def test_a_child_knows_the_servers_that_its_parent_knew(new_cluster):
    cluster = new_cluster()
    program = command_for('''
        client = roamtree.Client(sys.argv[1], timeout=20)
        client.put("seat", "alice")
        print("ready", flush=True)
        sys.stdin.readline()
        join(spawn(lambda: print(client.get("seat").decode())))
        ''', cluster.servers[0]["address"])
    with subprocess.Popen(program, env=WITH_PACKAGE, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          text=True) as parent:
        assert parent.stdout.readline() == "ready\n"
        cluster.kill(0)
        assert parent.communicate("\n", timeout=TIMEOUT_S)[0] == "alice\n"


AT_A_LIMIT = '''
    address, limit, when = sys.argv[1:]
    kind = getattr(resource, limit)
    usual = resource.getrlimit(kind)

    def reach_limit():
        # No limit on threads binds root.
        if os.getuid() == 0 and limit == "RLIMIT_NPROC":
            os.setuid(54321)
        resource.setrlimit(kind, (1, usual[1]))

    def call_twice(client):
        try:
            client.get("no such seat", timeout=0.5)
        except roamtree.Refused as refusal:
            print(refusal)
        resource.setrlimit(kind, usual)
        client.get("no such seat", timeout=30)

    if when == "opening":
        reach_limit()
        call_twice(roamtree.Client(address))
    else:
        client = roamtree.Client(address)
        join(spawn(lambda: (reach_limit(), call_twice(client))))
'''


def skip_unless_threads_can_be_limited():
    program = ("import os, resource, threading\n"
               "if os.getuid() == 0: os.setuid(54321)\n"
               "resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))\n"
               "try: threading.Thread().start()\n"
               "except RuntimeError: print('limited')")
    if subprocess.run([sys.executable, "-c", program], capture_output=True).stdout != b"limited\n":
        pytest.skip("This system does not limit threads.")


@pytest.mark.parametrize("when", ["opening", "in a child"])
@pytest.mark.parametrize("limit, remedy", [("RLIMIT_NOFILE", "ulimit -n"),
                                           ("RLIMIT_NPROC", "limit on threads")])
def test_a_call_at_a_limit_is_refused_and_a_later_one_succeeds(cluster, limit, remedy, when):
    if limit == "RLIMIT_NPROC":
        skip_unless_threads_can_be_limited()
    assert remedy in run(AT_A_LIMIT, cluster.addresses, limit, when)


def test_credentials_that_could_not_be_opened_at_a_limit_are_loaded_later(locked):
    assert "ulimit -n" in run('''
        usual = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (1, usual[1]))
        client = roamtree.Client(sys.argv[1], credentials=sys.argv[2], timeout=30)
        try:
            client.get("no such seat")
        except roamtree.Refused as refusal:
            print(refusal)
        resource.setrlimit(resource.RLIMIT_NOFILE, usual)
        client.get("no such seat")
        ''', ",".join(locked.addresses), locked.certs / "read-only")


def test_a_name_that_no_thread_can_look_up_refuses_the_call():
    skip_unless_threads_can_be_limited()
    assert "limit on threads" in run('''
        client = roamtree.Client("localhost:1", timeout=0.5)
        if os.getuid() == 0:
            os.setuid(54321)
        resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))
        # A lookup from before the limit may hold up the next for a while.
        for _ in range(60):
            try:
                client.get("seat")
            except roamtree.Refused as refusal:
                print(refusal)
                if "threads" in str(refusal):
                    break
        ''')
