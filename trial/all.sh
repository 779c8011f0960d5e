#!/bin/bash
bash trial/one.sh 0 0-10 & bash trial/one.sh 1 11-21 & bash trial/one.sh 2 22-31 & wait
python3 - <<'P'
import glob,json,collections,statistics as s
r=collections.defaultdict(list)
for f in glob.glob('/var/tmp/res-*.json'):
  try: r[f.split('-')[1]].append(json.load(open(f)))
  except Exception: pass
for c,js in sorted(r.items()):
  T=[j['raw']['tally']['ticks'] for j in js]
  T=[t if isinstance(t,dict) else {k:[x[k] for x in t] for k in t[0]} for t in T]
  m=lambda f:round(s.median(map(f,js)),2)
  cl=lambda k:m(lambda j:j['per_operation']['clients'][k])
  print(c,'max',*sorted(max(t['max_us'])//1000 for t in T),'err',*sorted(int(j['errors']) for j in js if j['errors']),'|wait_ks',round(s.median(sum(t['in_flight'])/1e4 for t in T)),'p50',m(lambda j:j['p50_ms']['lookup']),'p99',m(lambda j:j['p99_ms']['lookup']),m(lambda j:j['p99_ms']['write']),'re',cl('retries'),'us',cl('library_cpu_us'),'mir',cl('mirrored_reads'),m(lambda j:j['per_operation']['servers']['mirrored_reads']),'wrong',sum(j['wrong_answers'] for j in js))
P
