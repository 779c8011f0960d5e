#!/bin/bash
# TEMPORARY. Each call runs the next list of cases.
n=$(cat /tmp/sweep-n 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/sweep-n
G=CONVOY=0
case $n in
0|2|4) set -- "780 3 8 $G" "780 3 5" "1000 3 8 $G" "1000 3 5" "1200 3 5" "1200 3 8 $G" "1000 6 8 $G" "1000 6 5" "1200 6 8 $G" "1200 6 5";;
1) set -- "1000 3 5" "1000 3 5 OVERDUE=0" "1000 3 5 OVERDUE=9999" "1000 3 5 AGAIN=40" "1000 3 5 MOST=80" "1000 3 8" "1000 3 3" "1000 3 5" "300 3 5" "300 3 3.5 $G";;
3) set -- "1000 6 5" "1000 6 5 OVERDUE=0" "1000 6 5 OVERDUE=9999" "1000 6 5 AGAIN=40" "1000 6 8" "1000 6 3" "1400 6 5" "1400 6 8 $G" "300 6 5" "300 6 5 $G";;
5) set -- "800 3 8 $G --holds --request-ids" "800 3 5 --holds --request-ids" "1000 3 8 $G --workload browse" "1000 3 5 --workload browse" "300 3 8 $G --workload uniform" "300 3 5 --workload uniform" "780 3 5 $G" "780 3 5";;
esac
SECS=4 timeout 125 ../candidate/sweep.py ../candidate/build/bin "$@" 2>&1 | sed "s/$G/G/"
