import json, os, subprocess, sys, tempfile, time, collections
B=os.path.abspath("../candidate/build/bin"); D="/var/tmp/x"; os.makedirs(D,exist_ok=True)
n=len([f for f in os.listdir(D) if f.startswith("run")]); open(f"{D}/run{n}","w")
P,K=f"{D}/probes",f"{D}/knobs"; os.environ.update(RT_PROBES=P,RT_KNOBS=K)
C="6-30"; keys=("--keys",10_000_000)
def run(p,*w,b=B): return subprocess.run(["taskset","-c",C,f"{b}/{p}",*map(str,w)],capture_output=True,text=True).stdout
def knobs(g=0,p=0,l=0,m=0,c=0): open(K,"w").write(f"{g} {p} {l} {m} {c}\n")
N={"C client: timeout of write":"tw","C client: timeout of read":"tr","C client: a refused call stayed flat":"rf","C client: object overloaded":"oo","C client: object unavailable":"ou","C relay: a call was repeated through the second":"r2","S bound: a home's answers in a turn":"ha","S bound: operations on their way to another server":"ow","C client: a flat call became an object before it left":"ob"}
def go(rate,secs,flags="",old=False,warm="--warmup 2 --ramp",lim=150,**k):
    knobs(**k)
    if os.path.exists(P): os.remove(P)
    s=run("roamtree-bench","run",*keys,"--clients",100,"--cpus",C,"--rate",int(rate*1e3),"--seconds",secs,*warm.split(),"--timeout",3,"--p99-ms",lim,"--json",*flags.split(),b=os.path.abspath("../start/build/bin") if old else B)
    if not s: return print("none")
    r=json.loads(s); c=collections.Counter()
    if os.path.exists(P):
        for l in open(P):
            w,x,v=l.split("\t")
            if w+" "+x in N: c[N[w+" "+x]]+=int(v)
    o=r["per_operation"]; T=r["raw"]["tally"]["ticks"]; L=T[-30:]
    print(f"{'OLD' if old else ''}{rate}{flags[11:15]} {''.join(f'{a}{b}' for a,b in k.items())}: sv={r['served_per_s']/1e3:.0f} p50={max(r['p50_ms'].values()):.0f} p99={max(r['p99_ms'].values()):.0f} e={r['errors']/1e3:.0f}k c={o['clients']['cpu_us']:.1f} s={o.get('servers',{}).get('cpu_us',0):.1f} rt={o['clients']['retries']:.3f}"
      +(f" last3: sv={sum(x['served'] for x in L)/3e3:.0f} ok={sum(x['offered']-x['slow'] for x in L)/3e3:.0f} ref={max(x['max_error_us'] for x in L)/1e3:.0f}" if r['errors'] else ""),*(f"{a}={b/1e3:.0f}" for a,b in c.most_common(4) if b>999),"WRONG"*bool(r["wrong_answers"]),flush=True)
    return r
V=[{},dict(p=1),dict(g=.12),dict(g=.12,c=3),dict(g=.12,c=3,m=12),dict(g=.12,c=3,flags="--policy   route")]
with tempfile.TemporaryDirectory(dir="/var/tmp") as f:
    try:
        knobs()
        up=subprocess.run([f"{B}/roamtree","up","--dir",f,"--servers","6","--cpus","0-5","--rtt-ms","2","--tls","--base-port","18700"],stdout=subprocess.PIPE,text=True,check=True,env={**os.environ,"RT_SERVER":"1"}).stdout
        os.environ.update(w.replace("'","").rstrip(";").split("=",1) for w in up.split() if w.startswith("ROAMTREE_") and "=" in w)
        run("roamtree-bench","load",*keys,"--timeout",60); time.sleep(3)
        go(550,3); rate=700
        if os.path.exists(f"{D}/rate"): rate=int(open(f"{D}/rate").read())
        else:
            while max(go(rate,4)["p50_ms"].values())<50 and rate<1500: rate=int(rate*1.2)
            open(f"{D}/rate","w").write(str(rate))
        if n==0: go(rate,5,old=True); go(int(rate*1.7),8,old=True)
        if n in(1,4):
            for v in V[::1 if n==1 else -1]: go(rate,5,**v)
        if n in(2,5):
            for v in V[::1 if n==2 else -1]: go(int(rate*1.7),8,**v)
        if n==3:
            for old in (True,False):
                go(int(rate*.7),5,warm="--warmup 0",old=old); go(int(rate*.8),9,"--workload drop --opening-seconds 5",old=old)
            go(int(rate*.7),5,warm="--warmup 0",**V[3]); go(int(rate*.8),9,"--workload drop --opening-seconds 5",**V[3])
    finally: run("roamtree","down","--dir",f)
