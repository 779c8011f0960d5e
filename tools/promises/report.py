"""report.py FOLDER...: sums up the runs in those folders, with a line for each promise that promises.md says the rig checks.

Exits 0 if none is broken, 1 if one is, and 2 if a run did not finish. The waits that I3 makes exceptions for are listed.
"""

import collections, glob, json, os, re, sys

LIST = os.path.join(os.path.dirname(os.path.abspath(__file__)), "promises.md")
MECHANISMS = {
    "clients' mirrors": "clients' mirrored_reads",
    "relays' mirrors": "servers' mirrored_reads",
    "relayed": "servers' relayed",
    "topologies": "changes of topology",
    "witnessed": "servers' witnessed_batches",
    "takeovers": "servers' leader_stalls",
    "watched": "changes watched",
    "instants": "instants",
    "moves": "servers' moves",
    "splits": "splits, at least",
    "demotions": "demotions of a server",
    "expired": "holds that expired, at least",
    "snapshots": "snapshots installed",
}
promises = re.findall(r"^\| ([A-Z]\d+) \|.*\| rig: [^|]*\|$", open(LIST).read(), re.M)
claims, totals, unfinished = collections.defaultdict(list), collections.Counter(), []

print(
    f"{'run':14}{'seed':>7}{'minutes':>8}{'calls':>10}{'faults':>7}",
    *(f"{name:>9}" for name in MECHANISMS),
    " broken",
)
for folder in sys.argv[1:]:
    name, numbers, broken = os.path.basename(os.path.abspath(folder)), collections.Counter(), set()
    for path in (
        glob.glob(folder + "/counters.json")
        + glob.glob(folder + "/counts.json")
        + glob.glob(folder + "/before*/counts.json")
    ):
        numbers.update(json.load(open(path)))
    for path in (
        glob.glob(folder + "/claims.jsonl")
        + glob.glob(folder + "/verdict.jsonl")
        + glob.glob(folder + "/before*/verdict.jsonl")
    ):
        for claim in map(json.loads, open(path)):
            for id in set(claim["Promises"]):
                claims[id].append(claim | {"run": name})
                if not claim["Held"]:
                    broken.add(f"({id})" if claim["Admitted"] else id)
    if (
        not all(os.path.exists(f"{folder}/{file}") for file in ("counters.json", "verdict.jsonl"))
        or "RIG" in broken
        or not os.path.exists(folder + "/books.out")
        or "\nBOOKS " not in open(folder + "/books.out").read()
    ):
        unfinished.append(name)
    text = open(folder + "/nemesis.out").read() if os.path.exists(folder + "/nemesis.out") else ""
    seed, seconds = (
        re.findall(r"seed (\d+)", text) or ["?"],
        re.findall(r"^ *(\d+\.\d) ", text, re.M) or [0],
    )
    ran = {
        label: sum(n for key, n in numbers.items() if key.endswith(ending))
        for label, ending in MECHANISMS.items()
    }
    totals.update(ran)
    print(
        f"{name:14}{seed[0]:>7}{float(seconds[-1]) / 60:8.1f}{sum(n for key, n in numbers.items() if key.startswith('outcome ')):10}{numbers['faults']:7}",
        *(f"{n:{max(9, len(label))}}" for label, n in ran.items()),
        "",
        " ".join(sorted(broken)) or "-",
    )

if totals["clients' mirrors"] and totals["relays' mirrors"]:
    claims["K10"].append({"Held": True})
print()
worst, admitted = [], []
promises += sorted(claims.keys() - {*promises, "RIG"})  # A slip in the list must hide no failure.
for id in promises:
    broken = [c for c in claims[id] if not c["Held"]]
    real = [c for c in broken if not (c["Admitted"] and id == "I3")]
    worst += real
    admitted += [f"{id:4} {c['run']}: {c['What'][:200]}" for c in broken if c not in real]
    if real:
        print(f"{id:4} BROKEN  {real[0]['run']}: {real[0]['What'][:200]}")
    else:
        print(
            f"{id:4}",
            "held, with waits that the promise makes exceptions for"
            if broken
            else "held"
            if claims[id]
            else "not exercised",
        )
if admitted:
    print("\nWaits that the promise makes exceptions for:", *admitted, sep="\n")
if idle := [label for label in MECHANISMS if not totals[label]]:
    print("\nThese never ran, so nothing above speaks of them:", ", ".join(idle))
if unfinished:
    print("\nThese runs did not finish, or could not be judged:", *unfinished)
sys.exit(1 if worst else 2 if unfinished else 0)
