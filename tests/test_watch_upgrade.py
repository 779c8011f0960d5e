"""Tokens and followers of release 0.8.0 go on through an upgrade, with either release's command."""

import subprocess

from harness import PATIENTLY, ROAMTREE
from instants import following
from last_release import LAST, LAST_LEVEL, needs_last_release

pytestmark = needs_last_release


def upgrade(server):
    server.stop()
    server.program = ROAMTREE
    server.start()
    server.fleet.await_health()


def test_a_token_outlasts_every_step_of_an_upgrade(new_fleet):
    fleet = new_fleet(program=LAST)

    def watch(program, count, *flags):
        """The first token after so many changes, and those."""
        changes = []
        command = map(str, [program, "watch", "--cluster", fleet.addresses, *PATIENTLY, *flags])
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            for kind, *words in map(str.split, process.stdout):
                if kind != "resume":
                    changes.append(words)
                elif len(changes) >= count:
                    process.kill()
                    return words[0], changes
        raise AssertionError(f"The watch exited with {process.returncode}")

    def hand_over(token):
        for value, program in ("new", ROAMTREE), ("old", LAST):
            fleet("put", "seat", value, *PATIENTLY)
            token, changes = watch(program, 1, "--resume", token)
            assert changes == [["seat", value]]
        return token

    token = hand_over(watch(LAST, 0)[0])
    for server in fleet.servers:
        token = hand_over(token)
        upgrade(server)
    fleet.await_status(lambda status: status["feature_level"] > LAST_LEVEL)
    hand_over(hand_over(token))


def test_a_folder_of_the_last_release_goes_on_with_no_rollback(new_fleet, tmp_path):
    fleet, folder = new_fleet(program=LAST), tmp_path / "instants"
    fleet("put", "old", "sold", *PATIENTLY)
    command = map(str, [LAST, "backup", folder, "--follow", "--cluster", fleet.addresses, *PATIENTLY])
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        line = process.stdout.readline()
        process.kill()
    assert line.startswith("Stored")
    with following("backup", folder, fleet) as follower:
        for server in fleet.servers:
            follower.catch_up()
            upgrade(server)
        fleet.await_status(lambda status: status["feature_level"] > LAST_LEVEL)
        for key in "new", "newer":
            fleet("put", key, "sold", *PATIENTLY)
            follower.catch_up()
        assert "went back" not in follower.output.read_text()
    fleet("restore", folder, "--replace", *PATIENTLY, program=ROAMTREE)
    assert fleet("dump", *PATIENTLY).stdout == "new\tsold\nnewer\tsold\nold\tsold\n"
