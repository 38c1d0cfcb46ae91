#!/bin/bash
# variants.sh OLD_CHECKOUT a|b: one run of each variant that the environment can choose. Both checkouts must be built.
new=$PWD old=$1
with() { local tree=$new; [ "$1" = old ] && tree=$old; local e=; [[ $1 = *=* ]] && e=$1; shift
    env $e PATH=$tree/target/release:$PATH PYTHONPATH=$tree/python:$new/target/py timeout 60 "$@" 2>>/tmp/variants.err; }
peers() { echo "$2 $1:" $(with "$1" taskset -c 0-19 reshuffle-roofline --rows ${3:-worker_between_peers} --sizes $2 --seconds 1.5 --corpus 1GB --cores 4 |
    tail -1 | awk '{print $3, $(NF-4), $(NF-1)}'); }
coded() { local e=$1; shift; echo "coded $e $1:" $(with "${e/D=1/RESHUFFLE_DIRECT_WRITES_FROM=1}" taskset -c 24-31 reshuffle-roofline full-size --program /tmp/pinned --epochs 2 --json --sample-size "$@" |
    python3 -c "
import json,sys; r=json.loads(sys.stdin.read().splitlines()[-1]); s=r['steady']
print(*[round(e['mb_per_s']) for e in s['epochs']],'b%d c%.2f r%.2f m%d'%(r['bare_loop_mb_per_s'][0],s['cpu_ns_per_byte'],s['disk_reads_per_byte'],s['peak_resident_bytes']/1e6))"); }
printf '#!/bin/bash\n[ $1 = worker ] && exec taskset -c 20-23 reshuffle "$@"\nexec reshuffle "$@"\n' > /tmp/pinned; chmod +x /tmp/pinned
if [ $2 = a ]; then
    for v in old new X_DEFER=1; do
        echo "restart $v:" $(with $v python3 benchmarks/replaced_machine.py --transport peers --slice-samples 500000 --keep-folder | tail -3 | cut -d'|' -f3)
    done
    for v in old X_FOLLOW=1 new; do
        echo "cold $v:" $(with $v python3 benchmarks/cold_epoch.py --sizes 1000000 --workers 8 --slice-mb 200 --epochs 4 | tail -1)
    done
    for v in old new X_PIN=1 "X_PIN=1 MALLOC_ARENA_MAX=4"; do
        echo "16 $v:" $(with "$v" reshuffle bench --transport peers --workers 16 --samples 4000000 --sample-size 500 --epochs 4 --dir /dev/shm/run --json | python3 benchmarks/variants.py)
        rm -rf /dev/shm/run
    done
else
    { for v in new X_HINT=1 D=1 "D=1 X_HINT=1" "D=1 X_HINT=1 X_LAND=1"; do coded "$v" 1000000 --slice-samples 1000; done
      for v in new X_HINT=1; do coded "$v" 4000 --slice-samples 30000; done; } > /tmp/coded &
    for v in old new X_PIN=1 "X_PIN=1 MALLOC_ARENA_MAX=4" X_BACKLOG=12000000 X_LANDED=1 X_HUGE=1; do peers "$v" 4KB; done
    for v in new X_LAND=1; do peers $v 1MB worker; done
    wait; cat /tmp/coded
fi
echo $SECONDS s; grep -i -m2 error /tmp/variants.err | cut -c1-150; true
