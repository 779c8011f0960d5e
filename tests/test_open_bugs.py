"""Runs the scripts in open_bugs/, each of which shows a bug that the README lists.

A script's folder is its bug's ID, and its head gives the promise, the trigger and the cause. It
exits with 1 if the promise broke, with 0 if it held, and with 2 if the case could not be set up.
Many need luck or a quiet machine, so none of those outcomes fails the run. Each gets namespaces of
its own, which takes root. When a bug is fixed, give it an ordinary test, and delete its folder.
"""

import os
import re
import shutil
import subprocess
import sys

import pytest
from fleet import SHIM
from harness import BUILD, ROOT
from known_issues import known_issue, promise

FOLDER = ROOT / "tests" / "open_bugs"
SCRIPTS = sorted(FOLDER.glob("*/*.py"))
# A job in the background would otherwise hand down an ignored Ctrl-C.
ISOLATED = ["env", "--default-signal", "unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
            "sh", "-c", 'ip link set lo up; "$@"', "-"]
LONGEST_S = 900


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    folder = tmp_path_factory.mktemp("prefix")
    subprocess.run(["cmake", "--install", BUILD, "--prefix", folder], check=True, capture_output=True)
    shutil.copy(SHIM, folder / "shim.so")
    yield folder
    shutil.rmtree(folder)


@pytest.mark.open_bug
@pytest.mark.parametrize("script", [
    pytest.param(script, id=f"{script.parent.name}-{script.stem}",
                 marks=known_issue(script.parent.name, always=False)) for script in SCRIPTS])
def test_the_promise_holds(script, prefix, tmp_path):
    environment = {**os.environ, "PATH": f"{prefix}/bin:{os.environ['PATH']}", "TMPDIR": str(tmp_path),
                   "PYTHONPATH": f"{BUILD}/python:{FOLDER}", "ROAMTREE_PREFIX": str(prefix),
                   "ROAMTREE_SOURCE": str(ROOT), "ROAMTREE_CLUSTER": "", "ROAMTREE_CREDENTIALS": ""}
    ended = subprocess.run([*ISOLATED, "timeout", str(LONGEST_S), sys.executable, "-B", script],
                           env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT, text=True, errors="replace")
    fault = re.search("^FAULT.*", ended.stdout, re.M)
    promise(not fault, fault and fault[0])
    if ended.returncode != 0:
        pytest.skip(f"the case could not be set up: {ended.stdout[-500:]}")


def test_the_readme_lists_each_bug():
    listed = re.findall(r"\b[A-Z]\d+\b", (ROOT / "README.md").read_text().partition("## Known issues")[2])
    assert SCRIPTS and {script.parent.name for script in SCRIPTS} <= set(listed)
