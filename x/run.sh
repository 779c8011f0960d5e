# run.sh TAG SERVERS CLIENT
T=$1; B=$2; C=$3; D=/var/tmp/d.$$; K=2000000
export ROAMTREE_CLUSTER=127.0.0.1:27400
up() { $B/roamtree up --dir $D --servers 12 --base-port 27400 --cpus 2-17 >/dev/null 2>&1; }
down() { $B/roamtree down --dir $D >/dev/null 2>&1; rm -rf $D; }
show() { python3 -c "
import json,sys
try: d=json.load(sys.stdin)
except Exception: print('$T $1 failed'); sys.exit()
if 'per_s' in d: print('$T $1', int(d['per_s']))
else:
  s=d['per_operation']['servers']
  print('$T $1 %d e%d w%d p50 %.0f cpu %.0f mv %d'%(d['served_per_s'],d['errors'],d['wrong_answers'],d['p50_ms']['write'],s['cpu_us'],s['moves']*d['served_per_s']*d['seconds']))"; }
run() { n=$1; shift; timeout 60 taskset -c 18-31 $C/roamtree-bench run --keys $K --clients 14 --cpus 18-31 --seconds 5 --warmup 2 --timeout 1 --json --workload "$@" 2>/dev/null | show $n; }
up; taskset -c 18-31 $C/roamtree-bench load --workload payments --keys $K >/dev/null 2>&1; sleep 3
run co900 checkout --rate 900000
run cf50 payments --counter --rate 50000
[ $T = O ] || run cl30 payments --counter --counter-last --rate 30000
run p200 payments --rate 200000
down
