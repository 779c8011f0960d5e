#!/usr/bin/env python3
"""sweep.py BIN CASE...: TEMPORARY. The ladder's cluster. A CASE is "RATE_K RELAYS GAP_MS [KNOB=VALUE...]"."""
import json, os, subprocess, sys, tempfile, threading, time
E = os.environ
programs = os.path.abspath(sys.argv[1])
servers, clients, count = E.get("SERVER_CPUS", "0-5"), E.get("CLIENT_CPUS", "6-30"), E.get("SERVERS", "6")
keys, seconds = ("--keys", E.get("KEYS", 10_000_000)), int(E.get("SECS", 5))
def run(program, *words):
    return subprocess.run(["taskset", "-c", clients, f"{programs}/{program}", *map(str, words)], capture_output=True, text=True).stdout
def status():
    return time.time(), json.loads(run("roamtree", "status", "--json") or "{}").get("servers", [])
with tempfile.TemporaryDirectory(dir=E.get("TMPDIR", "/var/tmp")) as folder:
    E["RT_KNOBS"] = folder + "/knobs"
    try:
        up = subprocess.run([f"{programs}/roamtree", "up", "--dir", folder + "/c", "--servers", count, "--cpus", servers, "--rtt-ms", E.get("RTT", "2"), "--tls", "--base-port", "18700"], stdout=subprocess.PIPE, text=True, check=True).stdout
        E.update(w.replace("'", "").rstrip(";").split("=", 1) for w in up.split() if w.startswith("ROAMTREE_") and "=" in w)
        run("roamtree-bench", "load", *keys, "--timeout", 60) or sys.exit("load")
        last = None
        for case in sys.argv[2:]:
            rate, relays, gap, *knobs = case.split()
            flags = [k for k in knobs if "=" not in k]
            open(E["RT_KNOBS"], "w").write("".join(k.replace("=", " ") + "\n" for k in knobs if "=" in k))
            run("roamtree", "topology", "--relays", relays, "--gap-ms", gap, "--leaders", "spread")
            common = (*keys, "--clients", E.get("CLIENTS", 100), "--cpus", clients, "--ramp", "--timeout", 3, "--p99-ms", 50, "--json", *flags)
            if last != relays: run("roamtree-bench", "run", *common, "--rate", int(rate) * 800, "--seconds", 3, "--warmup", 3)
            last, seen = relays, []
            watch = threading.Thread(target=lambda: [(time.sleep(t), seen.append(status())) for t in (4, seconds - 1.5)])
            watch.start()
            said = run("roamtree-bench", "run", *common, "--rate", int(rate) * 1000, "--seconds", seconds, "--warmup", 3)
            watch.join()
            try:
                s = json.loads(said); c = s["per_operation"]; v = c.get("servers", {})
                (t0, a), (t1, b) = seen
                d = lambda k: [(y["counters"].get(k, 0) - x["counters"].get(k, 0)) / (t1 - t0) for x, y in zip(a, b)]
                n = sum(d("convoys"))
                text = f"{case}: {s['served_per_s']/1e3:.0f}k {max(s['p50_ms'].values()):.0f}/{max(s['p99_ms'].values()):.0f} e{s['errors']} c{c['clients']['cpu_us']:.1f} s{v.get('cpu_us', 0):.1f} p{v.get('packets_sent', 0):.3f} b" + ",".join(f"{x*100:.0f}" for x in d("busy_seconds"))
                if s["wrong_answers"]: text += " WRONG"
                if n > 1: text += f" cy{1e3*int(relays)/n:.0f}/{sum(d('convoys_away_us'))/n/1e3:.0f} l{sum(d('convoys_late_clients'))/n:.1f}/{sum(d('convoys_late_homes'))/n:.1f}"
                clog = [sum(y["counters"].get(k, 0) for y in b) for k in ("clog_unread", "clog_owed", "clog_trip")]
                if clog != E.get("CLOG_SEEN", [0, 0, 0]) and str(clog) != E.get("CLOG_SEEN"): text += " clog" + "/".join(f"{x:.0f}" for x in clog); E["CLOG_SEEN"] = str(clog)
                print(text, flush=True)
            except Exception as error:
                print(case, "failed", repr(error)[:60], flush=True)
    finally:
        run("roamtree", "down", "--dir", folder + "/c")
