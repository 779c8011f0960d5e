"""The key figures of the runs of scripts/measure, and how they are printed."""

from collections.abc import Callable
from statistics import median

Figures = dict[str, float]

KINDS = ("lookup", "scan", "write")
# One bad run must not vanish among good ones.
NOT_BY_MEDIAN: dict[str, Callable[[list[float]], float]] = {
    "errors": max, "wrong": max, "failed": max, "passed": sum}


def figures_of(result: dict) -> Figures:
    """`result` is what `roamtree-bench run --json` printed. Costs are for each operation."""
    figures = {"capacity": result["capacity_per_s"]} if "capacity_per_s" in result else {}
    figures |= {"served": result["served_per_s"], "within_limit": int(result["within_limit"])}
    for quantile in "p50", "p99":
        figures |= {f"{kind}_{quantile}_ms": result[f"{quantile}_ms"][kind] for kind in KINDS}
    if "claims_won_share" in result:
        figures["claims_won_share"] = result["claims_won_share"]
    figures["max_ms"] = max(result["max_ms"].values())
    figures["opening_max_ms"] = max(result["opening"]["max_ms"].values())
    for side in "server", "client":
        if costs := result["per_operation"].get(f"{side}s"):
            figures[f"{side}_cpu_us"] = costs["cpu_us"]
            figures[f"{side}_packets"] = costs.get("packets_sent", 0)
    return figures | {"errors": result["errors"], "wrong": result["wrong_answers"]}


def in_digits(number: float) -> str:
    """Three or more, and never with an exponent."""
    return f"{number:.0f}" if abs(number) >= 100 else f"{round(number, 3):g}"


def medians(runs: list[Figures]) -> Figures:
    names = dict.fromkeys(name for run in runs for name in run)
    found = {name: [run[name] for run in runs if name in run] for name in names}
    return {name: NOT_BY_MEDIAN.get(name, median)(values) for name, values in found.items()}


def table(builds: list[str], runs: list[list[Figures]]) -> str:
    """A column for each build, whose cells list all its runs in order."""
    def cell(name: str, own_runs: list[Figures]) -> str:
        return " ".join(in_digits(run[name]) if name in run else "-" for run in own_runs)

    names = dict.fromkeys(name for own_runs in runs for run in own_runs for name in run)
    lines = [["", *builds], *([name, *(cell(name, each) for each in runs)] for name in names)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    return "\n".join("   ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def last_line(headline: str, runs: list[list[Figures]]) -> str:
    """The last build's medians. It ends with its headline, and that over the first build's."""
    first, last = medians(runs[0]), medians(runs[-1])
    if headline in last:
        if len(runs) > 1 and first.get(headline):
            last["ratio"] = last[headline] / first[headline]
        last["figure"] = last[headline]
    return " ".join(f"{name}={in_digits(value)}" for name, value in last.items())
