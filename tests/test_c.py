"""The C interface: from C, as an installed package, and from Go."""

import os
import re
import shutil
import subprocess

import pytest
from harness import BUILD, ROOT, TIMEOUT_S, roamtree
from spread import apart


def run(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT_S,
                          **options).stdout


# ThreadSanitizer does not let a child of a process with threads start one.
@pytest.mark.parametrize("scenario", ["forks"] + [
    pytest.param(name, marks=pytest.mark.sanitized) for name in ("operations", "versions", "queues")])
def test_from_c(new_cluster, key, scenario):
    # Other tests' rows could make a hold move, and that may change its expiry time.
    run(BUILD / "tests/c_client", new_cluster().addresses, key, scenario)


@pytest.mark.sanitized
@pytest.mark.parametrize("scenario", ["steps", "claims", "ranges", "watches"])
def test_several_keys_from_c(spread, key, scenario):
    roamtree(scenario, *apart(spread, key), program=BUILD / "tests/c_several_keys",
             cluster=spread.addresses, credentials=spread.credentials)


def test_the_library_exports_what_the_header_declares_and_no_more():
    header = (ROOT / "include/roamtree/c.h").read_text()
    declared = re.findall(r"^(?!static)\w[\w *]+ (roamtree_\w+)\(", header, re.MULTILINE)
    symbols = run("nm", "--dynamic", "--defined-only", "--just-symbols", BUILD / "libroamtree_c.so")
    exported = [symbol.partition("@")[0] for symbol in symbols.split()]
    assert declared
    assert sorted(name for name in exported if not name.startswith("ROAMTREE_")) == sorted(declared)


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    folder = tmp_path_factory.mktemp("prefix")
    run("cmake", "--install", BUILD, "--prefix", folder)
    yield folder
    shutil.rmtree(folder)


def test_the_program_in_the_reference(cluster, prefix, tmp_path):
    blocks = dict(re.findall(r"^```(\w+)\n(.*?)^```", (ROOT / "docs/c.md").read_text(), re.M | re.S))
    (tmp_path / "CMakeLists.txt").write_text(blocks["cmake"])
    (tmp_path / "seats.c").write_text(blocks["c"])
    run("cmake", "-G", "Ninja", "-S", tmp_path, "-B", tmp_path / "out", f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", tmp_path / "out")
    assert run(tmp_path / "out/seats", cluster.addresses) == blocks["console"].partition("\n")[2]


@pytest.mark.skipif(not shutil.which("go"), reason="Go is installed only by `scripts/test all`")
def test_the_go_example(cluster, prefix, tmp_path):
    description = next(prefix.glob("**/roamtree.pc"))
    environment = {**os.environ, "PKG_CONFIG_PATH": description.parent, "GOCACHE": tmp_path,
                   "LD_LIBRARY_PATH": description.parent.parent}
    output = run("go", "run", ROOT / "examples/hold_seat.go", cluster.addresses, env=environment)
    assert output == "Of 50 buyers, 1 won and 49 were told who did.\n"
