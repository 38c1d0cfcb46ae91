job() { env TMPDIR=/dev/shm $1 python3 benchmarks/thread_time.py 2.5 target/release/reshuffle bench --workers 16 --samples 8000 --sample-size 1MB --epochs 5 --json $2 2>/dev/null | tail -2 | python3 -c "import json;print('$1 $2',[round(e['period_s'],2) for e in json.loads(input())['epochs']],input())"; }
roof() { echo $1; for r in worker worker_between_peers; do env $1 python3 benchmarks/thread_time.py 2 target/release/reshuffle-roofline --seconds 2.5 --corpus 2GB --sizes 1MB --rows $r | tail -2 | tr -s ' '; done; }
n=$(($(cat /tmp/turn 2>/dev/null)+1)); echo $n > /tmp/turn
first() { env $1 strace -f --seccomp-bpf -T -e trace=fallocate -e signal=none -o /tmp/trace target/release/reshuffle-roofline --seconds 1 --corpus 2GB --sizes 1MB --rows worker_first_epoch | tail -1 | tr -s ' '; grep fallocate /tmp/trace | grep -v '<0.00' | head -3; }
rows() { target/release/reshuffle-roofline --seconds 1.5 --corpus 2GB --sizes 1MB --rows worker,worker_between_peers,worker_first_epoch,worker_on_a_disk | tail -4 | tr -s ' '; }
case $n in
1) job "K_RECHECK=0 K_LOAN=2"; roof "K_RECHECK=0 K_LOAN=2 K_READS=1"; roof A=1; first A=1;;
2) rows; job A=1; job K_LINKS=2;;
3) job "K_LINGER=2 K_AHEAD=16 K_WINDOW=48 K_LONG=24"; roof "K_LINGER=2 K_AHEAD=16 K_LONG=24 K_DEPTH=8";;
4) rows; job "K_LINKS=4 K_BACK=256";;
5) job K_NOTSENT=256; roof "K_AHEAD=16 K_LONG=24 K_DEPTH=8 K_BACKLOG=96";;
6) rows;;
esac
