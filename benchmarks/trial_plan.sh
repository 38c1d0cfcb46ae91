lscpu | grep family | tr -s ' '
export PATH=$PWD/target/release:$PATH PYTHONPATH=python
t="benchmarks/trial.sh worker_between_peers 1MB"
c() { echo "$1 ${@:2}"; env $1 /tmp/v/bin/python benchmarks/cold_epoch.py "${@:2}" 2>&1 | tail -n +3 | tail -3; }
H="X_BATCH=1 X_STAY=3000"; M="X_LIFO=1 X_POOL=1 X_BACK=1"; L="X_LANES=8 X_SERVES=8"
$t 4 X_W=1
for i in 1 2; do $t 4 X_0=1 X_BATCH=1 X_STAY=3000 "X_LIFO=1 X_POOL=2" "X_LIFO=1 X_POOL=1" X_BACK=1 "$L" "$H $M" "$H $M $L"
$t 10 X_0=1 "$H $M" "$H $M $L"; done
$t 4 X_RENO=1
T=6 PERF=5 $t 4 "$H $M $L"
for v in X_NOPAD=1 X_0=1; do c $v --sizes 1000000 110000 --slice-mb 24; done
