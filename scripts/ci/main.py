"""The command line of scripts/test, which explains it."""

import argparse
import os
import signal
import sys

import plan
from runner import Runner
from step import Step


def choose(names: list[str], steps: list[Step]) -> list[Step]:
    """The steps that have these names or belong to these stages, and those that they need."""
    wanted = {name.partition("/")[0] for name in names}
    if unknown := wanted - {name for step in steps for name in (step.name, step.stage)}:
        sys.exit(f"There is no stage or step called {min(unknown)}; see scripts/test --list.")
    by_name = {step.name: step for step in steps}
    chosen = [step.name for step in steps if wanted & {step.name, step.stage}]
    for name in chosen:
        chosen += [need for need in by_name[name].needs if need not in chosen]
    return [step for step in steps if step.name in chosen]


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test")
    parser.add_argument("names", nargs="*", metavar="NAME", help="a stage, a step or a job")
    parser.add_argument("--keep-going", action="store_true", help="go on after failures")
    parser.add_argument("--list", action="store_true", help="print the stages and their steps")
    options = parser.parse_intermixed_args()

    steps = plan.steps()
    if options.list:
        for stage in dict.fromkeys(step.stage for step in steps):
            print(f"{stage}:", *(step.name for step in steps if step.stage == stage))
        return 0
    names = options.names or list(plan.USUAL_STAGES)
    if "all" in names:
        names = [name for name in names if name != "all"] + list(plan.ALL_STAGES)
    steps = choose(names, steps)

    os.environ["SECTIONS"] = " ".join(sorted({name for step in steps for name in step.packages}))
    if not options.keep_going:
        os.environ.update(GTEST_FAIL_FAST="1", FAILURES_TO_SHOW="1")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    runner = Runner(steps, [name for name in names if "/" in name], options.keep_going)
    return 0 if runner.run() else 1


if __name__ == "__main__":
    sys.exit(main())
