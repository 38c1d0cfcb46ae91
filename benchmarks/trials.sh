#!/bin/bash
# Each call runs the next set of variants.
echo >> /tmp/trials
v() { echo "# $1"; env $1 benchmarks/variants.sh ${@:2}; }
T=worker,worker_between_peers F=worker_first_epoch D=worker_on_a_disk
case $(wc -l < /tmp/trials) in
1) v X_HUGE=0 job; v "X_HUGE=0 X_WRITERS=4" job; v X_HUGE=1 job; v X_READ=256 job;;
2) v "X_HUGE=0 X_WRITERS=4 X_AIO=0" $T,$F,$D; v X_HUGE=1 $T,$F,$D;;
3) v X_OPEN=1 $T; v X_OPEN=2 $T; v X_OPEN=3 $T,$F;;
4) export X_OPEN=3; v "X_THREADS=8 X_STEP=4" $F; v "X_THREADS=8 X_STEP=64" $F; v "X_WRITE=4 X_READ=256" $T,$F;;
5) export X_OPEN=3; v "X_WRITERS=4 X_BACKLOG=96" worker,$F; v X_AIO=0 $D; v X_AIO=1 $D;;
6) export X_READ=256; v X_WRITE=2 job; v A=1 job --senders 2; v GLIBC_TUNABLES=glibc.malloc.hugetlb=1 job;;
esac
