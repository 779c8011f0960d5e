#!/bin/bash
# TEMPORARY. Each call runs the next list of cases.
n=$(cat /tmp/sweep-n 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/sweep-n
G=CONVOY=0; C="CLIENTS_BY=2 MOST=95 HOMES_BY=4"
case $n in
0) set -- "600 3 3.5 $G" "600 3 5 $G" "600 3 5 $G HOLD=1" "600 3 5 $G HOLD=1 TURN_US=3300" "600 3 7 $G" "600 3 7 $G HOLD=1" "600 3 7 $G HOLD=1 TURN_US=3500" "600 3 10 $G HOLD=1" "600 3 3.5 $G";;
1) set -- "600 3 5" "600 3 5 $C" "600 3 5 $C LANES=1" "600 3 5 $C SYNC=0" "600 3 5 $C TURN_US=600" "600 3 5 $C STRAGGLERS=1" "600 3 5 $C SPACING=1" "600 3 5 $C LANES=1 SYNC=0 TURN_US=600" "600 3 5 $G";;
2) set -- "780 3 5 $G" "780 3 5 $C" "780 3 5 $G HOLD=1" "780 3 5 $C LANES=1" "780 3 8 $G HOLD=1" "780 3 5" "780 3 8 $G" "780 3 5 $G CLOG=0" "780 3 5 $C LANES=1 CLOG=0";;
3) set -- "780 2 5 $G" "780 2 5 $C" "780 2 5 $G HOLD=1" "780 2 5 $C LANES=1" "780 2 8 $G HOLD=1" "600 2 5 $G" "600 2 5 $C" "600 2 5 $C LANES=1";;
4) set -- "780 6 5 $G" "780 6 5 $C" "780 6 5 $G HOLD=1" "780 6 5 $C LANES=1" "780 6 8 $G" "780 0 10 $G" "780 0 15 $G" "780 0 15 $G TURN_US=4000";;
5) export CLIENTS=100; set -- "900 3 5 $C LANES=1 CLOG=0" "900 3 5 $C CLOG=0" "900 3 8 $G HOLD=1 CLOG=0" "900 3 5 $G CLOG=0" "700 3 5 $G" "700 3 5 $G HOLD=1" "700 3 5 $C" "700 3 5 $C LANES=1";;
esac
SECS=4 timeout 125 ../candidate/sweep.py ../candidate/build/bin "$@" 2>&1 | sed "s/$C/C/; s/$G/G/"
