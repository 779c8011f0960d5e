"""Starts a cluster and its clients, makes the faults, and reads everything at the end. The current folder gets the record."""

import collections, contextlib, glob, traceback
from pathlib import Path
import clocks, conversions, faults, restores, sizes, stalls, standby
from cluster import *

counters, watching = collections.Counter(), True
COUNTED = "relayed mirrored_reads mirrored_changes checks moves stale_routes shipped_on replicas_set_aside".split()
COUNTED += ["witnessed_batches", "leader_stalls"]
FAULTS = vars(faults) | vars(sizes) | vars(stalls) | vars(standby) | vars(clocks) | vars(restores)
FAULTS |= vars(conversions)


def give_up(*_):
    traceback.print_exc()
    os._exit(2)


def watch_processes():
    while watching:
        for s in list(everyone):
            process = s.process
            if process and process.poll() is not None and s.expected and process is s.process:
                expect(
                    "I1",
                    False,
                    f"{s} ended with {process.returncode}: "
                    + " ".join(open(s.name + ".out").readlines()[-2:]).strip(),
                )
                start(s)
                sleep(2)
        sleep(0.2)


def watch_status():
    """Records what it says, for the checker, and sums the servers' counters over their restarts."""
    last, demoted, topology, members, members_at = {}, set(), None, None, None
    while watching:
        began, report = now(), status()
        note(
            "@status",
            "healthy" if report.get("healthy") else "serving" if report.get("serving") else "not",
            began,
            runnable=Path("/proc/loadavg").read_text().split()[3],  # Shows starved cores.
        )
        for server in report.get("servers", []):
            values = server.get("counters") or {}
            before = last.get(server["address"], {})
            if values.get("cpu_seconds", 0) < before.get("cpu_seconds", 0):
                before = {}
            for name in COUNTED:
                counters["servers' " + name] += max(
                    0, int(values.get(name, 0) - before.get(name, 0))
                )
            if values:
                last[server["address"]] = values
        silent = {text.split()[0] for text in report.get("notes", []) if "has no vote" in text}
        counters["demotions of a server"] += len(silent - demoted)
        demoted = silent
        if listed := {
            g["id"]: sorted(g["members"] + g["leaving"]) for g in report.get("groups", [])
        }:
            if members != listed:
                note("@members", start=members_at, members=listed)
            members, members_at = listed, began
        if "topology" in report:
            counters["changes of topology"] += topology not in (None, report["topology"])
            topology = report["topology"]
        for outage in report.get("outages", []):
            counters["outages reported: " + outage["cause"]] += 1
        sleep(0.4)


def watch_snapshots() -> None:
    """Dates them by looking, since a server's log goes by its own wall clock."""
    logs, looked_at = {}, now()
    while True:
        began = now()
        for s in list(everyone):
            if s.process and s not in logs:
                logs[s] = open(s.name + ".out", errors="replace")
        for s, log in logs.items():
            for group in re.findall(r"Group (\d+) installed a snapshot", log.read()):
                note("@snapshot", f"{s.address} {group}", looked_at)
        looked_at = began
        sleep(0.2)


def watch_tree():
    leaves = None
    while watching:
        result = rt(
            "verify", timeout=2
        )  # The servers count neither splits nor merges; the number of leaves bounds both.
        counters[f"verify exit {result.returncode}"] += 1
        if result.returncode not in (0, 3):
            expect(
                "G52",
                False,
                f"verify exited {result.returncode}: {result.stdout[:400]} {result.stderr[:400]}",
            )
        if found := re.search(r"in ([\d,]+) leaves", result.stdout):
            n = int(found[1].replace(",", ""))
            if leaves:
                counters["splits, at least" if n > leaves else "merges, at least"] += abs(
                    n - leaves
                )
            leaves = n
        sleep(1.5)


def evict_stores() -> None:
    """So a leaf that a server's own cache lacks is sometimes in the kernel's, and sometimes not."""
    while watching and A.cold:
        for path in glob.glob("disks/s*/data/nodes/*.lmdb"):
            # Its disk may be losing its power.
            with contextlib.suppress(OSError), open(path) as store:
                os.posix_fadvise(store.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                counters["stores evicted"] += 1
        sleep(3)


def reshape() -> None:
    dice = random.Random(A.seed)
    while watching and A.reshape:
        relays, gap = dice.choice([0, 0, 1, 2, 3, A.servers]), dice.choice([0, 0, 1, 5, 20])
        leaders = dice.choice(["gathered", "spread"])
        fixed = f"--relays {relays} --gap-ms {gap} --leaders {leaders}"
        flags, began = fixed if dice.random() < 0.9 else "--auto", now()
        note("@topology", flags, began, accepted=set_topology(flags))
        sleep(dice.uniform(0.2, 3))


def set_up():
    say("seed", A.seed, sys.argv[2:])
    note(
        "@run",
        "skew" if A.skew else "no time daemon" if A.no_time_daemon else "",
        promises=["G28"] * A.skew + ["S1"] * A.tls + ["C1"] * A.large,
    )
    if A.tls:
        sh(f"{NEW} certs --dir certs", stdout=sp.DEVNULL)
    start(*servers)
    names = [key_at(i) for i in range(0, KEYS, 4)]
    open("rows.tsv", "w").writelines(f"{key_of(name)}\t{value_of('p')}\n" for name in names)
    open("c0.preload.log", "w").writelines(f"put p {name} - 0 - 1 2 9 0 -\n" for name in names)
    for command in ["init"] + ["--replicas", "5"] * (A.replicas == 5), ["load", "rows.tsv"]:
        result = rt(*command, timeout=30)
        assert result.returncode == 0, result
    wait(is_healthy, 30)
    assert not A.topology or set_topology(A.topology)
    sleep(3)
    for s in servers:
        s.save_running()
    assert wait(is_healthy, 60)
    for site in sites:
        start_gateway(site)
    sleep(1)
    start_clients()


def make(kind):
    """Returns whether the run can go on."""
    trio, fault = aim(), FAULTS[kind]
    say(kind, trio)
    began = now()
    fault(*trio)
    heal()
    ended = now()
    well = wait(lambda: is_healthy() and not unserved(), 120)
    note(
        kind,
        str(trio),
        began,
        end=ended,
        healthy=now() if well else 0,
        promises=getattr(fault, "promises", []),
    )
    if Run.rebooted_at and Run.reboots > 1 and (A.no_time_daemon or Run.had_a_wrong_clock):
        # A group also loses the second since it last logged its time.
        note("@unmeasured", kind, Run.rebooted_at, late=(now() - Run.rebooted_at) // 1000 + 1000)
    Run.rebooted_at, Run.reboots, Run.had_a_wrong_clock = None, 0, False
    if not well:
        expect(
            "I2",
            False,
            f"not healthy 120 s after {kind} {trio}: {status().get('notes', [])[:2]} {unserved()[:1]}",
        )
        sh(
            f"for s in {' '.join(map(str, servers))}; do cp -a --sparse=always disks/$s/data disks/$s.stuck || true; done"
        )
        faults.kill_all(*trio)
        say("   after a restart of all, healthy:", well := wait(is_healthy, 60))
    for site in sites:
        if site.gateway.poll() is not None:
            expect("I1", False, f"a gateway ended with {site.gateway.returncode}")
            start_gateway(site)
    hold(0.5, 2)
    return well


def restore_elsewhere():
    """Holds may end between the two dumps, so only the other keys are compared."""
    lasting = lambda result: [
        row
        for row in result.stdout.splitlines()
        if not re.fullmatch(r"k\d{6}", name := name_in(row.split("\t")[0]))
        or int(name[1:]) % 4 != 3
    ]
    plain = lambda *words: sp.run([NEW, *words], capture_output=True, text=True)
    before, backup = rt("dump", timeout=30), rt("backup", "last.backup", timeout=30)
    plain("up", "--dir", "disks/restored")
    restore, again, after = (
        plain("--cluster", "127.0.0.1:7400", "--timeout", "30", *words)
        for words in (["restore", "last.backup"], ["restore", "last.backup"], ["dump"])
    )
    plain("down", "--dir", "disks/restored")
    codes = [result.returncode for result in (before, backup, restore, after)]
    expect(
        "K3",
        not any(codes) and lasting(before) == lasting(after),
        f"a restored backup has {len(lasting(after))} of {len(lasting(before))} rows; exit codes {codes}",
    )
    expect(
        "K3",
        again.returncode == 2 or not lasting(after),
        f"a restore to a range that holds keys exited with {again.returncode}",
    )


def finish():
    global watching
    began = now()
    sleep(6)
    note("@quiet", start=began + 2_000_000)
    for c in running(but(watchers, among=others)):
        c.kill()
    for c in running(recorders + [probe]):
        c.process.terminate()
    for c in running(recorders + [probe]):
        if c.process.wait():
            expect("I1", False, f"{c.name} ended with {c.process.returncode}")
    watching = False
    sent, dump = now(), rt("dump", timeout=30)
    if dump.returncode == 0:
        append("c0.last.log", instant(dump.stdout, sent, now()))
    sleep(3)  # "A token follows any change within a second", and an instant takes another.
    for c in running([watchers]):
        c.kill()
    for turn in 1, 2:
        sites[0].spawn(
            "clients.out", "./recorder", f"c0.final{turn}", CLUSTER, "adaptive", "final"
        ).wait()
        result = rt("verify", timeout=30)
        expect(
            "G52",
            result.returncode == 0,
            f"verify exited {result.returncode}: {result.stdout.strip()[:400] or result.stderr[-400:]}",
        )
        if turn == 1:
            faults.power_all(*servers[:3])
            expect("O5", wait(is_healthy, 120), "healthy after the last power cut")
    if A.topology and not A.reshape:
        fixed = status()["topology"]["fixed"]
        expect("O13", len(fixed) == A.topology.count("--"), f"still fixed at the end: {fixed}")
    sites[0].spawn("clients.out", sys.executable, HERE + "/shop.py", "final", 0).wait()
    restore_elsewhere()
    for s in servers:
        s.kill()
    expect(
        "K6",
        not (found := sp.getoutput("find disks/s*/data -type f -perm /077")),
        f"files that others may read: {found.split()[:3]}",
    )


def sum_up():
    text = open("clients.out").read()
    for row in text.splitlines():
        if row.startswith("{"):
            counters.update(json.loads(row))
    expect(
        "C2 G5",
        "UNANSWERED" not in text,
        f"calls that never ended: {re.findall('UNANSWERED.*', text)}",
    )
    logs = "".join(
        open(path, errors="replace").read() for path in glob.glob("s[0-9]*.out") + ["gateways.out"]
    )
    expect(
        "I1",
        not (
            deaths := re.findall(
                ".*(?:DIED|an invariant does not hold|terminate called|Sanitizer|runtime error).*",
                text + logs,
            )
        ),
        f"deaths in the logs: {deaths[:3]}",
    )
    counters["snapshots installed"] = logs.count("installed a snapshot")
    warnings = collections.Counter(
        re.sub(r"\d+", "N", row) for row in re.findall(r"\[(?:warning|error|critical)\] (.*)", logs)
    )
    for row, count in warnings.most_common():
        say(f"logged {count} times:", row[:220])
    say(
        "packets dropped:",
        re.findall(r"packets (\d+)", sp.getoutput("nft list chain bridge net pass")),
    )
    say(json.dumps(dict(sorted((+counters).items()))))
    json.dump(counters, open("counters.json", "w"))
    if counters["adaptive clients' ships"] and counters["adaptive clients' mirrored_reads"]:
        claim("B9", True, "adaptive clients shipped, and read mirrors")
    if counters["servers' witnessed_batches"]:
        claim("G64", True, "the servers counted witnessed_batches")


threading.excepthook = give_up
try:
    set_up()
    for job in watch_processes, watch_status, watch_snapshots, watch_tree, evict_stores, reshape:
        threading.Thread(target=job, daemon=True).start()
    kinds = [kind for word in A.faults.split(",") for kind in faults.SETS.get(word, word).split()]
    shuffles = any(word in faults.SETS and word != "upgrade" for word in A.faults.split(","))
    all(
        map(
            make,
            ["none"]
            + [
                kind
                for _ in range(A.rounds)
                for kind in (rng.sample(kinds, len(kinds)) if shuffles else kinds)
            ],
        )
    )
    finish()
    sum_up()
except Exception:
    give_up()
