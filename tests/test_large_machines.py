"""Several servers on each machine, from one set of flags."""

import contextlib
import json
import subprocess

from harness import BAD_INPUT, PATIENTLY, ROAMTREE, assert_one_sentence, free_ports, roamtree, wait_until

MACHINES = 4
INSTANCES = (1, 2)


def test_instances_share_their_flags_and_a_machine_is_drained_whole(tmp_path):
    first_port = free_ports(3 * MACHINES)

    def address(machine: int, instance: int = 0) -> str:
        return f"127.0.0.1:{first_port + 3 * machine + instance}"

    join = ",".join(address(machine, 1) for machine in range(MACHINES))

    def run(*words: object, **options: object) -> subprocess.CompletedProcess:
        return roamtree(*words, *PATIENTLY, cluster=join, **options)

    def servers() -> dict[str, dict]:
        return {server["address"]: server for server in json.loads(run("status", "--json").stdout)["servers"]}

    with contextlib.ExitStack() as stack:
        for machine in range(MACHINES):
            for instance in INSTANCES:
                server = stack.enter_context(subprocess.Popen(
                    [ROAMTREE, "serve", "--dir", f"{tmp_path}/m{machine}/", "--listen", address(machine),
                     "--join", join, "--machine", f"m{machine}", "--instance", str(instance)]))
                stack.callback(server.kill)
        run("init")
        run("put", "seat", "ann")
        wait_until(lambda: len(servers()) == MACHINES * len(INSTANCES))
        assert sorted(path.name for path in (tmp_path / "m0-instances").iterdir()) == ["1", "2"]

        assert_one_sentence(run("drain", "--machine", "m9", expect=BAD_INPUT), "m9")
        assert_one_sentence(run("drain", expect=BAD_INPUT), "--machine")
        assert_one_sentence(run("drain", address(0, 1), "--machine", "m0", expect=BAD_INPUT), "either")
        assert run("drain", "--machine", "m3").stdout == "The machine m3 is drained, and safe to stop.\n"
        # Either of this machine's servers alone could go.
        assert_one_sentence(run("drain", "--machine", "m2", expect=BAD_INPUT), "three machines")
        for name, server in servers().items():
            is_drained = name in (address(3, 1), address(3, 2))
            assert server["draining"] == is_drained and not (is_drained and server["replicas"])
        assert "are drained" in run("drain", f"{address(3, 1)},{address(3, 2)}").stdout
        assert run("get", "seat").stdout == "ann\n"


def test_an_instance_needs_a_port(tmp_path):
    refusal = roamtree("serve", "--dir", tmp_path / "data", "--listen", "127.0.0.1:65535", "--join", "127.0.0.1:65535",
                       "--instance", 1, expect=BAD_INPUT)
    assert_one_sentence(refusal, "65535")
    assert list(tmp_path.iterdir()) == []
