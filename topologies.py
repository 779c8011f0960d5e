#!/usr/bin/env python3
"""topologies.py BIN CASE...: each call climbs the ladder with the next CASE, "RELAYS GAP_MS [flags of up]" or "auto"."""
import json, os, subprocess, sys, threading, time
B, cases = os.path.abspath(sys.argv[1]), sys.argv[2:]
n = int(open("turn").read()) if os.path.exists("turn") else 0
open("turn", "w").write(str(n + 1))
case = cases[n % len(cases)].split()
E = os.environ
first, last = map(int, E.get("CORES", f"0-{os.cpu_count() - 2}").split("-"))
servers, clients, keys = f"{first}-{first+5}", f"{first+6}-{last}", ("--keys", E.get("KEYS", 100_000_000))
D = E.get("DIR", "/var/tmp/topologies")
def run(p, *w): return subprocess.run(["taskset", "-c", clients, f"{B}/{p}", *map(str, w)], capture_output=True, text=True).stdout
def status(): return json.loads(run("roamtree", "status", "--json") or "{}")
def threads(pid):
    t = {}
    for k in os.listdir(f"/proc/{pid}/task"):
        try: f = open(f"/proc/{pid}/task/{k}/stat").read().rsplit(")", 1)[1].split()
        except OSError: continue
        kind = "loop" if int(k) == pid else "spin" if f[38] == "5" else "other"
        t[kind] = t.get(kind, 0) + (int(f[11]) + int(f[12])) / 100
    return t
def sample():
    cores = [l.split() for l in open("/proc/stat")][1 + first:7 + first]
    return time.time(), [threads(p) for p in pids], [(int(c[6]) + int(c[7])) / 100 for c in cores], status()
def offer(rate, secs):
    S = []
    def watch():
        time.sleep(4.5); S.append(sample()); time.sleep(secs - 1.5); S.append(sample())
    w = threading.Thread(target=watch); w.start()
    said = run("roamtree-bench", "run", *keys, "--clients", 100, "--cpus", clients, "--rate", int(rate), "--seconds", secs, "--warmup", 4, "--ramp", "--timeout", 3, "--p99-ms", 50, "--json", *E.get("FLAGS", "").split())
    w.join(); r = json.loads(said); c = r["per_operation"]
    p50, p99 = max(r["p50_ms"].values()), max(r["p99_ms"].values())
    print(f"{rate/1e3:.0f}k served={r['served_per_s']/1e3:.0f} p50={p50:.0f} p99={p99:.0f} err={r['errors']} wrong={r['wrong_answers']} cl_us={c['clients']['cpu_us']:.1f} retr={c['clients']['retries']:.3f} p99/s={','.join(f'{max(x):.0f}' for x in zip(*r['p99_ms_by_second'].values()))}")
    try:
        (t0, a, i0, sa), (t1, b, i1, sb) = S; T = t1 - t0
        d = lambda x, y, *k: sum(y["counters"][j] - x["counters"][j] for j in k) / T
        z = list(zip(sa["servers"], sb["servers"]))
        print(" " + "|".join(f"{'R' if y['gauges']['is_relay'] else ''}{y['groups_led']}g b{100*d(x,y,'busy_seconds'):.0f} L{100*(q['loop']-p['loop'])/T:.0f} O{100*(q['other']-p['other'])/T:.0f} {d(x,y,'lookups','scans','writes')/1e3:.0f}k p{d(x,y,'packets_sent')/1e3:.0f}" for (x, y), p, q in zip(z, a, b))
              + f" mv={sum(d(x,y,'moves') for x,y in z):.0f} rej={sum(d(x,y,'rejected') for x,y in z):.0f} gap={sb['topology']['gap_ms']}", flush=True)
    except Exception as e: print(" ", repr(e))
    return not r["errors"] and p50 <= 50
is_new = not os.path.exists(D)
try:
    up = subprocess.run([f"{B}/roamtree", "up", "--dir", D, "--servers", "6", "--cpus", servers, "--rtt-ms", "2", "--tls", "--base-port", "18700", *(case[2:] or ["--lend-above", "0.5"])], stdout=subprocess.PIPE, text=True, check=True).stdout
    E.update(w.replace("'", "").rstrip(";").split("=", 1) for w in up.split() if w.startswith("ROAMTREE_") and "=" in w)
    pids = [s["pid"] for s in json.loads(subprocess.run([f"{B}/roamtree", "up", "--dir", D, "--json"], stdout=subprocess.PIPE, text=True).stdout)["servers"]]
    if is_new: run("roamtree-bench", "load", *keys, "--timeout", 60) or sys.exit("load failed"); time.sleep(8)
    print(case, run("roamtree", "topology", *(["--auto"] if case[0] == "auto" else ["--relays", case[0], "--gap-ms", case[1], "--leaders", "spread"]))[:0])
    time.sleep(3)
    rate, borne = float(E.get("FROM", 645000)), 0
    for step in range(int(E.get("STEPS", 4))):
        if offer(rate, 5): borne = rate
        elif step: break
        rate *= 1.2
    print(f"borne={borne:.0f}")
finally:
    run("roamtree", "down", "--dir", D)
