"""The steps of scripts/test. The commands that they call are in commands.sh."""

import json
import re
import shlex
import subprocess
from collections.abc import Callable

import lint
from step import Step

USUAL_STAGES = ("format", "unit", "simulator", "processes")
ALL_STAGES = (*USUAL_STAGES, "planted", "address", "thread", "fuzz", "lint")

# tests/last_release.py upgrades from it, and its sources have all passed clang-tidy.
LAST_RELEASE = "9b24df91"

SEEDS = 4096
# The build with the address sanitizer runs others than the plain one.
SANITIZED_SEEDS = range(1_000_001, 1_000_065)
SEEDS_OF_EACH_OTHER_KIND = 16
# See docs/simulation.md.
OTHER_KINDS_OF_RUN = """
    shared-machines two-bad-disks after-a-rescue lost-servers-return staggered-restore brief-jumps
    followed-jumps slow-clock wrong-clocks changing-replicas five-replicas five-pairs
    five-lasting-pair five-zone-and-one five-wrong-clocks five-after-a-rescue grow-and-shrink
    lasting-death lasting-hung-disk lasting-full-disk lasting-cut-link lasting-one-way-cut
    lasting-deafness lasting-muteness lasting-loss-of-large-packets""".split()

# With the address sanitizer these take many minutes, so they start before the other stories.
LONG_STORIES = ("HoldsOnFullDisks.KnownIssueCanEachBeReadAsItEnds",
                "Background.FourTimesTheServersHaveNoMoreBackgroundWorkEach")

# The layers whose unit tests use real sockets and clocks.
TIMED_LAYERS = "(net|client|monitor)$"
PYTEST_PACKAGES = ("peers", "package", "processes")


def ctest(folder: str, only: str = "", without: str = "$^", prefix: str = "") -> Callable[[], dict[str, str]]:
    """A job for each of ctest's tests whose name begins with `only`, and not with `without`."""
    def commands() -> dict[str, str]:
        listing = subprocess.check_output(["ctest", "--test-dir", folder, "--show-only=json-v1"], text=True)
        jobs = {}
        tests = json.loads(listing[listing.index("{"):])["tests"]
        # The stories are in so many parts that each is short.
        for test in sorted(tests, key=lambda test: str(test["name"]).startswith("sim_")):
            if re.match(only, test["name"]) and not re.match(without, test["name"]):
                properties = {entry["name"]: entry["value"] for entry in test["properties"]}
                command = ["env", "-C", properties["WORKING_DIRECTORY"], *properties.get("ENVIRONMENT", []),
                           *test["command"]]
                jobs[test["name"]] = f"{prefix} {shlex.join(command)}"
        assert jobs, f"{folder} has no test that matches {only}"
        return jobs

    return commands


def other_seeds() -> dict[str, str]:
    return {kind: f"simulate plain --seed 1 --runs {SEEDS_OF_EACH_OTHER_KIND} --kind {kind}"
            for kind in OTHER_KINDS_OF_RUN}


def sanitized_seeds() -> dict[str, str]:
    return {str(first): f"with_short_stacks build/address/bin/roamtree-sim --jobs 1 --seed {first} --runs 4"
            for first in SANITIZED_SEEDS[::4]}


def long_stories() -> dict[str, str]:
    return {story: f"with_short_stacks env -C build/address/tools/sim ./sim_test --gtest_filter={story}"
            for story in LONG_STORIES}


def planted_units() -> dict[str, str]:
    return {"raft": "passes_alone build/planted/src/raft/raft_test Chaos.CatchesPlantedBugs",
            "store": "passes_alone build/planted/src/store/store_test Log.ASkippedSyncIsCaught"}


def build(name: str, command: str, cores: int, disk_gb: float, after: str = "install",
          packages: tuple[str, ...] = ()) -> Step:
    return Step(f"build_{name}", "builds", command, (after,), cores, 40, disk_gb=disk_gb, packages=packages)


def steps() -> list[Step]:
    """In the order in which they start: first what others wait for, then the longest."""
    plain, address, thread = ("build_plain",), ("build_address",), ("build_thread",)
    for_pytest = (*plain, "build_last", "install_node_clients")
    return [
        Step("install", "installs", "install_packages $SECTIONS"),
        Step("install_node_clients", "installs", "install_node_clients", ("install",), limit_minutes=15),
        Step("install_ruff", "installs", "install_ruff", ("install",), limit_minutes=15),
        Step("format", "format", "check_format", ("install",), limit_minutes=10, packages=("format",)),
        Step("python_lint", "lint", "lint_python", ("install_ruff",), limit_minutes=10, packages=("lint",)),

        build("address_raft", "build_address raft_test", 6, 0),
        build("last", f"build_release {LAST_RELEASE} build/last", 10, 1),
        build("plain", "build_plain all wheel", 24, 2),
        Step("address_raft", "address", ctest("build/address/src/raft", prefix="with_short_stacks"),
             ("build_address_raft",), limit_minutes=50),
        build("address", "build_address", 20, 7, after="build_address_raft"),
        build("thread", "build_thread", 12, 2),
        build("planted", "build_planted roamtree-sim raft_test store_test", 8, 0.5),
        build("fuzz", "build_fuzz fuzzers", 8, 2, packages=("clang",)),

        Step("address_long_stories", "address", long_stories, address, limit_minutes=40),
        # The layers that are left out start no thread.
        Step("thread_units", "thread", ctest("build/thread", without=f"balance|group|raft|{TIMED_LAYERS}"), thread,
             limit_minutes=40),
        Step("seeds", "simulator", f"simulate plain --seed 1 --runs {SEEDS} --require-probes", plain, 12),
        Step("planted_bugs", "planted", "check_planted_bugs", ("build_planted",), 6),
        Step("address_units", "address", ctest("build/address", without=f"raft|{TIMED_LAYERS}",
             prefix=f"GTEST_FILTER=-{':'.join(LONG_STORIES)} with_short_stacks"), address),
        Step("planted_units", "planted", planted_units, ("build_planted",)),
        Step("plain_units", "unit", ctest("build/plain", without=TIMED_LAYERS), plain),
        Step("address_seeds", "address", sanitized_seeds, address),
        Step("tidy", "lint", lambda: lint.tidy_commands(LAST_RELEASE, "build/plain"), plain,
             packages=("peers", "clang")),
        Step("other_seeds", "simulator", other_seeds, plain),
        Step("fuzzers", "fuzz", ctest("build/fuzz", r"\w+_fuzz"), ("build_fuzz",)),
        Step("tidy_fuzzers", "fuzz", lambda: lint.tidy_commands(LAST_RELEASE, "build/fuzz", "tools/fuzz/"),
             ("build_fuzz",)),
        Step("includes", "lint", lint.include_commands, plain, packages=("peers",)),

        Step("processes", "processes", "run_pytest plain -m 'not open_bug'", for_pytest, 8, 45,
             is_timed=True, packages=(*PYTEST_PACKAGES, "bindings"), disk_gb=9),
        Step("address_processes", "address", "sanitized_pytest address", (*address, "install_node_clients"), 8,
             is_timed=True, packages=PYTEST_PACKAGES),
        Step("thread_processes", "thread", "sanitized_pytest thread", (*thread, "install_node_clients"), 8,
             is_timed=True, packages=PYTEST_PACKAGES),
        Step("address_timed", "address", ctest("build/address", TIMED_LAYERS), address, is_timed=True),
        Step("thread_timed", "thread", ctest("build/thread", TIMED_LAYERS), thread, is_timed=True),
        Step("plain_timed", "unit", ctest("build/plain", TIMED_LAYERS), plain, is_timed=True),

        Step("crowded", "crowded", "crowd_the_cores; run_pytest plain -m 'not open_bug'", for_pytest, 8, 120,
             is_timed=True, packages=PYTEST_PACKAGES, disk_gb=9),
        Step("open_bugs", "open_bugs", "run_pytest plain -m open_bug -rsX", for_pytest, 8, 240,
             is_timed=True, packages=("processes", "open_bugs"), disk_gb=5),
    ]
