"""books.py CHECKER [FALSEHOOD]: judges what shop.py recorded in the current folder, and exits 1 if a promise is broken.

CHECKER is the installed roamtree-check, which searches for one order of all calls. The books must also
balance, which needs no trust in that program. With a FALSEHOOD, one answer is changed first, and
nothing is added to the run's claims.
"""

import collections
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from record import claim

Line = dict[str, Any]
Finding = tuple[str, str]  # The promises that are broken, and the evidence.
ANSWERED = ("done", "no")
PROMISES = {
    "atomic": "G54",
    "add": "G54",
    "touch": "G54",
    "claim": "G56",
    "take": "G57",
    "count": "G58",
    "delete-range": "G59",
}


def lines_of(path: Path) -> list[Line]:
    """A killed client's last line may be torn."""
    return [json.loads(text) for text in path.read_text().split("\n")[:-1]]


def sale_of(key: str) -> str:
    return key[key.index("~") : key.index("/")]


def calls_in(folder: Path) -> list[Line]:
    """A write's answer replaces the line from before it was sent. Sales from before a rescue are another record."""
    paths = list(folder.glob("*.history"))
    calls = list({line["note"]: line for path in paths for line in lines_of(path)}.values())
    sellers = tuple(f"~shop.{path.stem}." for path in paths)
    for call in calls:
        if call.get("final") and "rows" in call:
            call["rows"] = [row for row in call["rows"] if sale_of(row[0]).startswith(sellers)]
    return sorted(calls, key=lambda call: call["start"])


def is_audit(call: Line) -> bool:
    return call["op"] == "atomic" and call["outcome"] == "done" and call["steps"][0]["op"] == "get"


def last_rows(calls: list[Line]) -> list[list[str]] | None:
    return next((c["rows"] for c in calls if c.get("final") and c["outcome"] == "done"), None)


def settling_reads(calls: list[Line]) -> list[Line]:
    return [
        c for c in calls if c["op"] == "get" and "/once" in c["key"] and c["outcome"] in ANSWERED
    ]


def unbalanced(calls: list[Line]) -> Iterator[Finding]:
    for audit in filter(is_audit, calls):
        if sum(int(step.get("found", 0)) for step in audit["steps"]):
            yield "G1 G54", f"an audit saw half a transfer: {audit}"
    if (rows := last_rows(calls)) is None:
        return
    sums: collections.Counter[str] = collections.Counter()
    for key, value in rows:
        if key.endswith("/account"):
            sums[sale_of(key)] += int(value)
    for sale, total in sums.items():
        if total:
            yield "G1 G54", f"at the end, the accounts of {sale} add up to {total}"
    left = dict(rows)
    for read in settling_reads(calls):
        if read.get("found") != left.get(read["key"]):
            yield "G1 G60", f"an unknown write took effect after its client's read: {read}"


def misadmitted(folder: Path) -> Iterator[Finding]:
    """Each claim apart has as many seats as slots: those that it was told of, or none."""
    lines = [line for path in folder.glob("*.admissions") for line in lines_of(path)]
    if (rows := next((line["rows"] for line in lines if "rows" in line), None)) is None:
        return
    keys_of, tries_of = collections.defaultdict(list), collections.defaultdict(list)
    for key, value in rows:
        keys_of[value].append(key)
    for line in lines:
        if "value" in line:
            tries_of[line["value"]].append(line)
    for value, tries in tries_of.items():
        keys, outcomes = keys_of[value], collections.Counter(one["outcome"] for one in tries)
        seats = sum("floor/" in key for key in keys)
        may_have_run = outcomes["sent"] > outcomes["refused"] and not outcomes["no"]
        is_whole = not keys or (may_have_run and len(keys) == 2 * seats == 2 * tries[0]["count"])
        is_as_told = all(sorted(one["keys"]) == keys for one in tries if one["outcome"] == "done")
        if not is_whole or not is_as_told or outcomes["bad_input"]:
            yield "G1 G54 G56", f"a claim apart left {keys}, after {tries}"


def unavailable(calls: list[Line], faults: list[Line]) -> Iterator[Finding]:
    """After the last fault no key may stay pinned, so every call with time enough succeeds."""
    for call in calls:
        if call["outcome"] == "bad_input":
            yield "G4", f"an outcome that cannot be: {call}"
    quiet = next((fault for fault in faults if fault["kind"] == "@quiet"), None)
    if quiet is None:
        return
    if last_rows(calls) is None:
        yield "G55 I2", "the last scan of the sales failed"
    late = [c for c in calls if quiet["start"] < c.get("end", 0) // 1000 < quiet["end"]]
    if not any(call["outcome"] in ANSWERED for call in late):
        yield "G55 I2", "nothing was sold after the last fault"
    may_be_barred = any(fault["kind"] == "two_wrong_at_boot" for fault in faults)  # G31
    for call in late:
        has_time = call["start"] > quiet["start"] * 1000 and float(call["note"].split()[-1]) >= 1
        is_barred = may_be_barred and "request_id" in call and call["outcome"] == "unknown"
        if has_time and call["outcome"] not in ANSWERED and not is_barred:
            yield "G55 I2", f"a call failed after the last fault: {call}"


def out_of_order(calls: list[Line], checker: str) -> Iterator[Finding]:
    with tempfile.NamedTemporaryFile("w", dir=".", suffix=".jsonl") as file:
        for line in [{"op": "header", "version": 2}, *calls]:
            print(json.dumps(line), file=file)
        file.flush()
        result = subprocess.run([checker, file.name], capture_output=True, text=True, check=False)
    text = result.stdout + result.stderr
    if result.returncode == 1 and "undecided" not in text:
        yield "G1 G54 G56 G57 G58 G59", text
    elif result.returncode != 0:
        yield "RIG", text


def falsify(calls: list[Line], falsehood: str) -> None:
    done = [call for call in calls if call["outcome"] == "done" and "request_id" not in call]
    rows = last_rows(calls) or []
    match falsehood:
        case "torn":
            next(filter(is_audit, done))["steps"][0]["found"] = "100000"
        case "sold-twice" | "taken-twice":
            op = "claim" if falsehood == "sold-twice" else "take"
            call = next(call for call in done if call["op"] == op)
            calls.append(call | {"note": "again 3"})
        case "miscounted":
            next(call for call in done if call["op"] == "count")["count"] += 11
        case "unsold":
            sold = next(call for call in done if call["op"] == "claim")["steps"][1]["key"]
            rows.remove(next(row for row in rows if row[0] == sold))
        case "overtaken":  # Legal for any other client, so only the books can tell.
            read = next(iter(settling_reads(calls)))
            read["outcome"] = "no"
            read.pop("found", None)
            next(c for c in calls if c.get("key") == read["key"])["outcome"] = "unknown"
            if all(key != read["key"] for key, _ in rows):
                rows.append([read["key"], "late"])
                rows.sort()


def judge(folder: Path, checker: str, falsehood: str | None) -> bool:
    if not (calls := calls_in(folder)):
        return True
    if falsehood:
        falsify(calls, falsehood)
    faults = lines_of(folder / "faults.jsonl")
    findings = [*unbalanced(calls), *unavailable(calls, faults), *out_of_order(calls, checker)]
    findings += misadmitted(folder)
    counts = collections.Counter(f"{call['op']} {call['outcome']}" for call in calls)
    print("sales:", json.dumps(dict(sorted(counts.items()))))
    for promises, evidence in findings[:20]:
        print("VIOLATION", promises, evidence)
    if falsehood:
        return not findings
    for promises, evidence in findings[:100]:
        claim(promises, False, " ".join(evidence.split()))
    for op, promise in PROMISES.items():
        if counts[f"{op} done"]:
            claim(promise, True, f"{counts[f'{op} done']} calls of {op}")
    if last_rows(calls) is not None:
        claim("G55", True, "every key of the sales was read at the end")
        if reads := settling_reads(calls):
            claim("G60", True, f"{len(reads)} reads after a write that was given up")
    return not findings


def main() -> None:
    checker, falsehood = sys.argv[1], next(iter(sys.argv[2:]), None)
    folders = [*Path().glob("before*"), Path()]
    passes = [judge(folder, checker, falsehood) for folder in folders]
    print("BOOKS PASSED" if all(passes) else "BOOKS FAILED")
    sys.exit(not all(passes))


main()
