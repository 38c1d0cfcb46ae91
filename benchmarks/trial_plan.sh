export PATH=$PWD/target/release:$PATH PYTHONPATH=$PWD/python; P=/tmp/v/bin/python; C=$(realpath ../candidate)
echo >> /tmp/runs; n=$(wc -l < /tmp/runs)
r() { timeout 60 reshuffle-roofline --rows $1 --sizes $2 --seconds 2 --corpus 1GB --cores $3 2>&1 | tail -n +2 | tail -2 | tr -s ' ' | sed "s/^/$3 /;s/worker_between_//;s| CPU s/GB||g" | cut -c1-100; }
c() { timeout 60 $P $C/benchmarks/cold_epoch.py "$@" 2>&1 | tail -n +3 | tail -2 | cut -c1-100; }
[ $n = 1 ] && { lscpu | grep family | tr -s ' '; r worker 1MB 16 >/dev/null; r worker_between_peers 1MB 4 >/dev/null; }
r worker_between_peers 1MB,110KB 4
r worker_between_peers 1MB 14
r worker 1MB 16
echo cold 64; c --sizes 1000000 110000 --slice-mb 24
echo cold 8; c --sizes 1000000 110000 --slice-mb 200 --workers 8
for s in 1MB:3000 110KB:27000; do TMPDIR=/dev/shm timeout 40 reshuffle bench --transport peers --workers 8 --samples ${s#*:} --sample-size ${s%:*} --epochs 7 --credentials $([ -e /tmp/k$n ] || reshuffle credentials /tmp/k$n >/dev/null 2>&1; echo /tmp/k$n) 2>&1 | grep -E '^workers|^after|rror' | cut -c1-100; done
[ $n = 6 ] || exit 0
for s in 1000000 110000; do timeout 40 $P benchmarks/trial_threads.py $s 2>&1 | tail -2 | cut -c1-100; done
# Processes hold all but 3.5 GB of the memory, so that the page cache is really smaller than the slices.
each=$(( ($(awk '/MemAvailable/{print $2}' /proc/meminfo) * 1024 - 3500000000) / 24 )); pids=
for i in $(seq 24); do $P -c "import numpy,time; a=numpy.ones($each,'u1'); open('/tmp/held$i','w'); time.sleep(150)" 2>/dev/null & pids="$pids $!"; done
for i in $(seq 40); do [ $(ls /tmp/held* 2>/dev/null | wc -l) = 24 ] && break; sleep 1; done; echo "held after $i s" $(grep MemAv /proc/meminfo)
for i in 1 2; do for f in 1000GB 1; do echo -n "$f: "; c --sizes 1000000 --workers 8 --slice-mb 600 --cache 0 --untimed-epochs 2 --lone-trainers 1 -- --direct-writes-from $f; done; done
kill $pids
