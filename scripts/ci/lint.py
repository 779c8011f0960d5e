"""Makes the jobs that check the C++ sources, from the commands of a unity build."""

import json
import os
import re
import shlex
import subprocess
from collections.abc import Iterator
from pathlib import Path

# Tests are linted from release 0.5.0 on.
RELEASE_0_4 = "63f39dd"
TEST = re.compile(r"^tests/|_(test|bench|fuzz)\.cc$")
HEADERS = r"/(src|tools|bindings|include/roamtree)/.*\.h$"


def git(*arguments: str) -> list[str] | None:
    """The lines that it prints, or None in a clone that lacks the commit."""
    result = subprocess.run(["git", *arguments], capture_output=True, text=True)
    return result.stdout.splitlines() if result.returncode == 0 else None


def units(folder: str) -> Iterator[tuple[str, dict[str, str], list[str]]]:
    """For each run of the compiler: a name, its entry in the database, and our sources in it."""
    for entry in json.loads(Path(folder, "compile_commands.json").read_text()):
        path = Path(entry["file"])
        if path.parent.name == "Unity":
            name = f"{path.parents[1].stem}/{path.stem}"
            sources = re.findall(r'^#include "(.*)"', path.read_text(), re.M)
        else:
            name, sources = os.path.relpath(path), [entry["file"]]
        ours = [source for source in map(os.path.relpath, sources) if not source.startswith("build/")]
        yield name, entry, [source for source in ours if source.endswith(".cc")]


def already_linted(release: str) -> set[str]:
    """The sources that are as they were in that release, and their headers and the checks too."""
    changed = git("diff", "--name-only", release)
    if changed is None or ".clang-tidy" in changed or os.environ.get("ROAMTREE_LINT_ALL"):
        return set()
    return set(git("ls-tree", "-r", "--name-only", release) or []) - {re.sub(r"\.h$", ".cc", path) for path in changed}


def tidy_commands(release: str, folder: str, under: str = "") -> dict[str, str]:
    """For the sources under that path. Most of clang-tidy's time goes to headers, so it reads whole units."""
    skipped, older = already_linted(release), git("ls-tree", "-r", "--name-only", RELEASE_0_4)
    commands = {}
    for name, entry, sources in units(folder):
        linted = [source for source in sources if source.startswith(under)
                  and source not in skipped and not (TEST.search(source) and (older is None or source in older))]
        if linted:
            shown = "|".join([HEADERS, *(f"/{source}$" for source in linted)])
            commands[name] = shlex.join([
                "clang-tidy-16", "-p", folder, "--quiet", "--extra-arg=-Wno-unknown-warning-option",
                "--extra-arg=-Wno-shadow", "--checks=-bugprone-suspicious-include", f"--header-filter={shown}",
                entry["file"]])
    return commands


def include_commands() -> dict[str, str]:
    """Parses each source of the programs alone, since in a unit it can use what its neighbours include."""
    commands = {}
    for name, entry, sources in units("build/plain"):
        if len(sources) > 1 and not TEST.search(sources[0]):
            words = shlex.split(entry["command"])
            compiler = shlex.join(["ccache", *words[:words.index("-o")], "-fsyntax-only", "-c"])
            commands[name] = (f"cd {shlex.quote(entry['directory'])}; "
                              f"printf '%s\\n' {shlex.join(map(os.path.abspath, sources))} | xargs -d '\\n' -n 1 {compiler}")
    return commands
