"""Getting the client alone from a git URL, with pip and with CMake's FetchContent."""

import os
import re
import shutil
import sys

import pytest
from harness import BUILD, ROOT
from test_deployment import run

PACKAGES_OF_THE_SERVER = ("CLI11", "tomlplusplus", "nlohmann_json", "httplib", "prometheus", "lmdb",
                          "jemalloc", "lua", "GTest", "benchmark")


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    """A repository of the sources as they are now, whether or not they are committed."""
    folder = tmp_path_factory.mktemp("repository")
    run("git", "init", "--quiet", "--bare", "--initial-branch=main", folder)
    for command in (("add", "."), ("commit", "--message=All")):
        run("git", "-c", "user.name=a", "-c", "user.email=a@a", f"--git-dir={folder}", "--work-tree=.",
            *command, cwd=ROOT)
    yield folder.as_uri()
    shutil.rmtree(folder)


def build(*command, folder):
    """It groups the sources as the build under test does, so that it can reuse that one's objects."""
    grouping = re.findall(r"^(CMAKE_UNITY_BUILD\w*):\w+=(.*)", (BUILD / "CMakeCache.txt").read_text(), re.M)
    toolchain = folder / "toolchain.cmake"
    if not toolchain.exists():
        toolchain.write_text("".join(f"set({name} {value})\n" for name, value in grouping))
    run(*command, cwd=folder, env={**os.environ, "ROAMTREE_BUILD": BUILD.resolve(), "CMAKE_GENERATOR": "Ninja",
                                   "CMAKE_BUILD_PARALLEL_LEVEL": "4", "CMAKE_TOOLCHAIN_FILE": toolchain,
                                   "CMAKE_CXX_COMPILER_LAUNCHER": ROOT / "tests/reuse_objects.sh"})


def test_pip_installs_from_a_git_url(cluster, key, url, tmp_path):
    build(sys.executable, "-m", "pip", "install", "--no-cache-dir", "--no-index", "--find-links",
          "/usr/share/python-wheels", "--target", tmp_path, f"git+{url}", folder=tmp_path)
    program = f"import roamtree; roamtree.Client(timeout=60).put({key!r}, 'alice'); print(roamtree.__file__)"
    used = run(sys.executable, "-c", program, cwd=tmp_path, env={"ROAMTREE_CLUSTER": cluster.addresses})
    assert used == str(tmp_path / "roamtree/__init__.py")
    assert cluster("get", key).stdout == "alice\n"


def test_fetch_content_builds_the_client_alone(cluster, key, url, tmp_path):
    fetching = "\n".join(re.findall(r"^    .*FetchContent.*", (ROOT / "docs/client.md").read_text(), re.M))
    (tmp_path / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.25)
        project(shop LANGUAGES C CXX)
        {fetching.replace("URL", url).replace("COMMIT", "main")}
        add_custom_target(programs)
        add_executable(put put.cc)
        target_link_libraries(put roamtree::client)
        add_executable(from_c {ROOT}/tests/c_client.c)
        target_link_libraries(from_c roamtree::c)""")
    (tmp_path / "put.cc").write_text("""#include <roamtree/client.h>
        int main(int, char** words) {
          return !roamtree::Client({.cluster = {words[1]}, .timeout = std::chrono::minutes(1)}).put(words[2], "alice").ok();
        }""")
    build("cmake", "-B", "out", folder=tmp_path)
    looked_for = re.findall(r"^\w+", (tmp_path / "out/CMakeCache.txt").read_text(), re.M)
    assert "absl_DIR" in looked_for
    assert [name for name in looked_for if name.startswith(PACKAGES_OF_THE_SERVER)] == []

    build("cmake", "--build", "out", folder=tmp_path)
    run(tmp_path / "out/from_c", cluster.addresses, key + "c/", "operations")
    run(tmp_path / "out/put", cluster.servers[0]["address"], key)
    assert cluster("get", key).stdout == "alice\n"
