import json, os, subprocess, sys, tempfile, time, collections
B=os.path.abspath("../candidate/build/bin"); D="/var/tmp/x"; os.makedirs(D,exist_ok=True)
n=len([f for f in os.listdir(D) if f.startswith("run")]); open(f"{D}/run{n}","w")
P,K=f"{D}/probes",f"{D}/knobs"; os.environ.update(RT_PROBES=P,RT_KNOBS=K)
C="6-30"; keys=("--keys",10_000_000)
def run(p,*w,b=B): return subprocess.run(["taskset","-c",C,f"{b}/{p}",*map(str,w)],capture_output=True,text=True).stdout
def knobs(g=0,p=0,l=0,m=0,c=0,t=0,w=0): open(K,"w").write(f"{g} {p} {l} {m} {c} {t} {w}\n")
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
V=[{},dict(t=100),dict(t=150,w=.25),dict(l=32)]
if n==0:
    subprocess.run(f"cp -r ../shared/speed/prototype {D}/pr; cd {D}/pr; sh build {B}/../.. 2>&1 | tail -3",shell=True)
    E={**os.environ,"GAP":"5","SECS":"4","KEYS":"5000000"}; knobs(); S=B+"/../../xp/shape"
    o=""
    for w in ([B,"proto","--","--","--holds","--request-ids","--"],["proto",B,"proto","--","--holds","--request-ids","--","--policy","adaptive","--","--workload","browse","--","--workload","browse","--policy","adaptive"]):
        o+=subprocess.run(["python3",S,*w],env=E,capture_output=True,text=True).stdout
    for l in o.splitlines():
        if l.startswith("clients"): print(l[:40])
        if "library" in l: print(l[len(B):].replace("errors=0 wrong=0 ",""))
    sys.exit()
import threading, random, signal
def servers(): return [int(p) for p in os.listdir("/proc") if p.isdigit() and os.path.exists(f"/proc/{p}/cmdline") and f.encode() in open(f"/proc/{p}/cmdline","rb").read() and b"serve" in open(f"/proc/{p}/cmdline","rb").read()]
def starved(rate,mode,**v):
    stop=threading.Event(); ps=sorted(servers()); R=random.Random(5)
    def one(p,off,on):
        while not stop.is_set():
            os.kill(p,signal.SIGSTOP); time.sleep(off*R.uniform(.5,1.5)); os.kill(p,signal.SIGCONT); time.sleep(on*R.uniform(.5,1.5))
    T=[threading.Thread(target=one,args=(p,*mode)) for p in ps]
    [t.start() for t in T]
    try: print("st",int(mode[0]*1e3),end=" "); go(rate,6,**v)
    finally: stop.set(); [t.join() for t in T]
with tempfile.TemporaryDirectory(dir="/var/tmp") as f:
    try:
        knobs()
        up=subprocess.run([f"{B}/roamtree","up","--dir",f,"--servers","6","--cpus","0-5","--rtt-ms","2","--tls","--base-port","18700"],stdout=subprocess.PIPE,text=True,check=True,env={**os.environ,"RT_SERVER":"1"}).stdout
        os.environ.update(w.replace("'","").rstrip(";").split("=",1) for w in up.split() if w.startswith("ROAMTREE_") and "=" in w)
        run("roamtree-bench","load",*keys,"--timeout",60); time.sleep(3)
        go(550,2)
        if n in(1,4):
            for v in V[::1 if n==1 else -1]: starved(550,(.012,.018),**v); starved(650,(.15,1.2),**v)
        if n==2:
            for v in V[:3]: go(1100,5,**v); go(1100,8,"--workload drop --opening-seconds 5 --skip-seconds 2",**v)
            go(1100,8,"--workload drop --opening-seconds 5 --skip-seconds 2 --policy route"); go(800,4,warm="--warmup 0"); go(800,4,warm="--warmup 0",**V[2])
        if n==3:
            for v in V[:3]: go(1700,9,**v)
            go(1700,9,"--policy   route"); go(840,5,"--policy   route"); go(840,5); go(1100,5,"--policy   route")
        if n==5:
            for w,r in (("browse",3000),("hotkey",4000),("uniform",450)):
                for p in ("route","adaptive"): print(p,end=" "); go(r,4,f"--workload {w} --policy {p}")
            for v in V[2::-1]: go(1100,5,**v)
    finally: run("roamtree","down","--dir",f)
