#!/bin/bash
bin=$PWD/build/plain/bin k=$1 cpus=$2; d=/var/tmp/o$k.$$
eval "$(RT_SLOW_NS=25000 $bin/roamtree up --dir $d --servers 24 --cpus $cpus --rtt-ms 2 --base-port $((19300+100*k)) 2>/dev/null | grep ROAMTREE_)"; export ROAMTREE_CLUSTER
$bin/roamtree-bench load --keys 4000000 &>/dev/null; $bin/roamtree topology --relays 6 --gap-ms 8 >/dev/null; sleep 5
n=0; for c in $(shuf -e 0:route 0:adaptive 3:route 3:adaptive 7:adaptive 11:adaptive 27:adaptive 19:adaptive); do n=$((n+1))
RT_X=${c%:*} taskset -c $cpus $bin/roamtree-bench run --keys 4000000 --clients 24 --timeout 4 --p99-ms 50 --json --workload drop --rate 220000 --seconds 7 --opening-seconds 15 --skip-seconds $((14+60*n)) --warmup 2 --seed $RANDOM --policy ${c#*:} > /var/tmp/res-$c-$k.$$.json 2>/dev/null
done; $bin/roamtree down --dir $d &>/dev/null; rm -rf $d
