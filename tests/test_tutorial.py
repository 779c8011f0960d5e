"""Follows docs/tutorial.md as a reader would, but with ports and a folder of its own."""

import contextlib
import os
import re
import signal
import subprocess
import threading

from harness import BUILD, TIMEOUT_S, ROOT, free_ports, roamtree

TUTORIAL = (ROOT / "docs" / "tutorial.md").read_text()
PROMPT = "(the command has returned)"
# What `up` logs now and then on a slow machine. A reader's terminal erases it.
PROGRESS = "Waiting for the servers"


def blocks(language, text=TUTORIAL):
    return re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL)


def steps(replacements, session):
    """Each command, with the lines that it should print. In those, ... stands for anything.

    What is typed into Python is saved as `session`, and becomes one command that checks it.
    """
    session.write_text("\n".join(blocks("pycon")))
    checked = re.sub(r"^```pycon\n", f"```console\n$ python3 -m doctest {session}\n```\n", TUTORIAL,
                     count=1, flags=re.MULTILINE)
    text = re.sub("|".join(map(re.escape, replacements)), lambda old: str(replacements[old[0]]),
                  "".join(blocks("console", checked)))
    return [step.splitlines() for step in re.split(r"^\$ ", text, flags=re.MULTILINE)[1:]]


@contextlib.contextmanager
def new_shell():
    """It ends with all its jobs, which also ends a wait for output that never comes."""
    with subprocess.Popen(["bash"], cwd=ROOT, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True, start_new_session=True) as shell:
        watchdog = threading.Timer(TIMEOUT_S, os.killpg, (shell.pid, signal.SIGKILL))
        watchdog.start()
        try:
            yield shell
        finally:
            watchdog.cancel()
            os.killpg(shell.pid, signal.SIGKILL)


def run(shell, command, lines_expected):
    print(f"{command}\necho '{PROMPT}'", file=shell.stdin, flush=True)
    output = []
    for line in shell.stdout:
        output.append(line.rstrip())
        if PROMPT in output and (not command.endswith("&") or len(output) > lines_expected):
            break
    return [line for line in output if line not in (PROMPT, PROGRESS)]


def test_its_commands_print_what_it_shows(tmp_path):
    port, folder = free_ports(4), tmp_path / "box-office"
    replacements = {"7400": port, "8080": port + 3, "/tmp/box-office": folder, "$PWD/build": BUILD}
    try:
        with new_shell() as shell:
            for command, *expected in steps(replacements, tmp_path / "session.txt"):
                output = "\n".join(run(shell, command, len(expected)))
                pattern = ".*".join(map(re.escape, "\n".join(expected).split("...")))
                assert re.fullmatch(pattern, output), f"$ {command}\n{output}"
        assert not folder.exists()
    finally:
        roamtree("down", "--dir", folder, expect=None)


def test_its_code_is_the_examples():
    example = (ROOT / "examples" / "seat_service.py").read_text()
    assert blocks("python")
    for block in blocks("python"):
        assert block in example


def test_the_guide_to_modelling_prints_what_it_shows(tmp_path):
    guide = "".join(blocks("console", (ROOT / "docs" / "modelling.md").read_text()))
    try:
        with new_shell() as shell:
            run(shell, f"export PATH={BUILD}/bin:$PATH", 0)
            run(shell, f'eval "$(roamtree up --dir {tmp_path} --base-port {free_ports(4)})"', 0)
            for step in re.split(r"^\$ ", guide, flags=re.MULTILINE)[1:]:
                command, *expected = step.splitlines()
                assert run(shell, command + " 2>/dev/null", len(expected)) == expected, command
    finally:
        roamtree("down", "--dir", tmp_path, expect=None)
