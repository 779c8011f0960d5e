"""Three rows: a call's cost beside the prototype, an idle client, and a crowd that arrives."""
import contextlib, json, os, re, resource, subprocess as sp, sys, tempfile, time
B = os.environ.get("B", "build/bin"); O = int(os.environ.get("O", 0)); SMALL = "O" in os.environ
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
def cpus(a, b): return f"{O + a}-{O + min(b, 9) if SMALL else O + b}"
def run(*w, **k): return sp.run([str(x) for x in w], capture_output=True, text=True, **k).stdout
@contextlib.contextmanager
def cluster(n, on, keys, *flags, env={}):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as d:
        try:
            up = run(f"{B}/roamtree", "up", "--dir", d, "--servers", n, "--cpus", on, "--base-port", 28400, "--json", *flags, env=os.environ | env)
            os.environ["ROAMTREE_CLUSTER"] = "127.0.0.1:28400"
            if "--tls" in flags: os.environ["ROAMTREE_CREDENTIALS"] = d + "/certs/operator"
            run(f"{B}/roamtree-bench", "load", "--keys", keys, "--timeout", 60); time.sleep(3)
            yield
        finally:
            run(f"{B}/roamtree", "down", "--dir", d); os.environ.pop("ROAMTREE_CREDENTIALS", 0)
def bench(keys, *w): return json.loads(run(f"{B}/roamtree-bench", "run", "--keys", keys, "--json", "--timeout", 4, "--p99-ms", 50, *w))
def cost():
    keys = 1000000 if SMALL else 20000000
    with cluster(3, cpus(1, 3), keys, "--tls"):
        run(f"{B}/roamtree", "topology", "--relays", 1, "--gap-ms", 6.7, "--leaders", "gathered"); time.sleep(4)
        r = bench(keys, "--clients", 20, "--cpus", cpus(4, 8), "--rate", 300000, "--policy", "route", "--seconds", 6, "--warmup", 3)
        s = json.loads(run(f"{B}/roamtree", "status", "--json")); c, v = r["per_operation"]["clients"], r["per_operation"]["servers"]
        print(f"cost srv {v['cpu_us']:.2f} cl {c['cpu_us']:.2f} lib {c.get('library_cpu_us', 0):.2f} /pk {1 / c['packets_sent']:.0f} served {r['served_per_s']:.0f} p50 {r['p50_ms']['lookup']:.0f} e {r['errors']} w {r['wrong_answers']} leaders {len({g['leader'] for g in s['groups'][1:]})}")
    with tempfile.TemporaryDirectory(dir="/var/tmp") as d:
        if not SMALL:
            p = run("taskset", "-c", cpus(1, 8), "../start/prototype/proto", *"clients=20 relays=1 homes=1 per_packet=100 gap_us=6700".split(), env=os.environ | {"LOG_FOLDER": d})
            print("proto", re.findall(r"(?:calls/s|us/call|wrong) ([\d.]+)", p))
def idle():
    with cluster(12 if not SMALL else 3, cpus(1, 12), 1000000):
        r = bench(1000000, "--clients", 1, "--cpus", cpus(9, 9) if SMALL else "14", "--rate", 500, "--batch-ms", 0, "--seconds", 6, "--warmup", 2)
        print("idle", list(r["p50_ms"]), *r["p50_ms"].values(), "p99", *r["p99_ms"].values(), f"cl {r['per_operation']['clients']['cpu_us']:.0f} e {r['errors']} w {r['wrong_answers']}")
def crowd(name, *flags, env={}):
    with cluster(4, cpus(1, 4), 4000000, *flags, env=env):
        gens = [sp.Popen(f"sleep 6; taskset -c {cpus(7, 9) if SMALL else '16-30'} ./loadgen 127.0.0.1:28400 idle 5000 7 500", shell=True, stdout=sp.PIPE, text=True) for _ in range(4)]
        r = bench(4000000, "--clients", 4, "--cpus", cpus(5, 6) if SMALL else "6-12", "--rate", 400000, "--seconds", 10, "--warmup", 4)
        out = "".join(g.communicate()[0] for g in gens); k = r["raw"]["tally"]["ticks"]
        slow = r.get("waits", {}).get("slow", {}).get("mean_ms", {})
        print(name, f"p99 {max(r['p99_ms'].values()):.0f} e {r['errors']} w {r['wrong_answers']}", *(max(x["max_us"] for x in k[i:i + 10]) // 1000 for i in range(0, 100, 10)),
              "| crowd", max(map(int, re.findall(r"max (\d+)", out)), default=-1), sum(map(int, re.findall(r"errors (\d+)", out))), {a: round(b) for a, b in slow.items() if b > 8})
cost(); idle(); crowd("clear"); crowd("tls", "--tls")
if os.path.isdir("trial") and not SMALL:
    crowd("tls nice", "--tls", env={"HN": "8"}); crowd("tls LT40", "--tls", env={"LT": "40"})
