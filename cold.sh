#!/bin/bash
# Run in a checkout. Steps: load, then on each call the next of: cold data, scattered puts, kill and verify.
W=$(basename $PWD); R=$PWD/build/plain/bin/roamtree; G=$PWD/../candidate/build/plain/bin/loadgen
N=${N:-30000000}; D=${T:-/var/tmp}/cold-$W; P=7400; [ $W = start ] && P=7500
export ROAMTREE_CLUSTER=127.0.0.1:$P; A=$ROAMTREE_CLUSTER
up() { $R up --dir $D --base-port $P --cpus 0-5 --timeout 200 --json "$@" >$D.json; for i in $(seq 150); do $R status 2>&1 | grep -q "is healthy" && break; sleep 1; done; }
pids() { python3 -c "import json;print(*[s['pid'] for s in json.load(open('$D.json'))['servers']])"; }
gen() { taskset -c 8-31 $G $A "$@" 115 $N | cut -c1-150 | sed 's/ empty.*retries [0-9]*//'; }
if [ "$1" = load ]; then
  $R up --dir $D --base-port $P >/dev/null
  awk -v n=$N 'BEGIN{for(i=0;i<26;i++){s="";for(j=0;j<115;j++)s=s sprintf("%c",97+i);v[i]=s} for(k=0;k<n;k++)printf "~big/%08d\t%s\n",k,v[k%26]}' | $R load - --timeout 120
  sleep 31; $R down --dir $D; exit
fi
echo >>$D.step
case $(wc -l <$D.step) in
1) t=$SECONDS; up --memory-mib 192; echo "healthy after $((SECONDS-t)) s"
   # This stands in for a small page cache.
   sync; evict() { for f in $(find $D -name '*.lmdb'); do dd if=$f iflag=nocache count=0 status=none; done; }
   evict; (while :; do evict; sleep 0.5; done) & E=$!
   gen get 20000 10
   (for i in 1 2 3; do gen get 100000 10 & done; wait)
   gen put 5000 10; gen put 40000 15; grep -h RssAnon $(printf '/proc/%s/status ' $(pids)) | xargs
   echo cached $(find $D -name '*.lmdb' | xargs fincore -nb -o RES | awk '{s+=$1}END{print s/1e6}') MB; du -sm $D; kill $E
   $R down --dir $D;;
2) up --memory-mib 1024
   if [ $W = start ]; then gen put 18000 20; else for i in $(seq 10); do gen put 18000 ${M:-60}; done; gen put 54000 30; du -sm $D; fi
   kill -9 $(pids);;
3) [ $W = start ] && exit
   t=$SECONDS; up --memory-mib 1024; echo "healthy after $((SECONDS-t)) s"; $R verify --timeout 100; gen get 50000 3; cat $D/*.log $D/*/*.log 2>/dev/null | grep -v info | tail -5 | cut -c1-200
   $R down --dir $D
   fio --name=r --filename=$D.fio --size=2G --direct=1 --rw=randread --bs=4k --ioengine=libaio --iodepth=64 --numjobs=4 --group_reporting --runtime=4 --time_based 2>&1 | grep IOPS=;;
esac
exit 0
