lscpu | grep family | tr -s ' '
export PATH=$PWD/target/release:$PATH PYTHONPATH=python
t="benchmarks/trial.sh worker_between_peers"; P=/tmp/v/bin/python
c() { echo -n "$1 ${@:2}: "; env $1 timeout 60 $P benchmarks/cold_epoch.py --sizes 1000000 --workers 4 --slice-mb 1000 --cache 0 --untimed-epochs 2 --lone-trainers 2 -- "${@:2}" 2>&1 | tail -1; }
$t 1MB 4 X_W=1
for i in 1 2 3; do $t 1MB 4 X_NORING=1 X_0=1; done
$t 110KB 4 X_NORING=1 X_0=1
T=6 PERF=5 $t 1MB 4 X_0=1
for s in 1000000 110000; do timeout 60 $P benchmarks/trial_threads.py $s 2>&1 | tail -3; done
# Processes hold all but 3 GB of the memory, so that the page cache is really smaller than the slices.
each=$(awk '/MemAvailable/{print int(($2*1024-3.5e9)/24)}' /proc/meminfo); pids=
for i in $(seq 24); do $P -c "import numpy,time; a=numpy.ones($each,'u1'); open('/tmp/held$i','w'); time.sleep(170)" & pids="$pids $!"; done
for i in $(seq 50); do [ $(ls /tmp/held* 2>/dev/null | wc -l) = 24 ] && break; sleep 1; done; echo "held after $i s"; grep MemAv /proc/meminfo
for i in 1 2; do c X_0=1; c X_0=1 --direct-writes-from 1; c X_NOLANES=1 --direct-writes-from 1; done
kill $pids
