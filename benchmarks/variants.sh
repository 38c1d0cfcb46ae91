#!/bin/bash
# Times variants of the worker's pipeline. $1 is the folder of the programs, and $2 the group of variants.
B=$1
row() { r=$1; shift; echo "$r $* $A: $(env "$@" timeout 40 $B/reshuffle-roofline --rows $r --sizes 1MB --seconds 1.5 --corpus 2GB $A 2>&1 | tail -1 | tr -s ' ' | cut -d' ' -f3- | cut -c1-90)"; }
job() { a=$1; shift; echo "$a $*: $(env TMPDIR=/dev/shm "$@" timeout 60 $B/reshuffle bench $a 2>&1 | grep -oE '^workers: .*|period [0-9.]+ s \(worst [0-9.]+\)|epoch 0: .*' | tr '\n' ' ')"; }
WRITERS="K_BAT=1000000 K_THR=6"; DEEP="K_BACKLOG=96000000 K_Q=32000000"; MANY="K_RELAYS=4 K_SENDERS=4"
case $2 in
0) for v in K_ALL=1 X=1 K_THR=1 "$WRITERS" K_RB=262144; do row worker $v; done;;
1) for v in "$DEEP" "$MANY" "$DEEP $MANY" "$DEEP $MANY $WRITERS"; do row worker $v; done; A="--cores 8" row worker X=1;;
2) for v in X=1 K_THR=1 "$WRITERS" "K_DEPTH=8 K_USUAL=8" "K_DEPTH=8 K_USUAL=8 $WRITERS $DEEP"; do row worker_between_peers $v; done;;
3) for v in X=1 K_THR=1 "$DEEP $MANY $WRITERS"; do row worker_first_epoch $v; done; for v in X=1 "K_DEPTH=8 K_USUAL=8 $DEEP"; do row worker_on_a_disk $v; done;;
4) for v in X=1 K_THR=1 K_RB=262144; do job "--workers 16 --samples 8000 --sample-size 1MB" $v; done;;
5) job "--transport peers --workers 16 --samples 4000000 --sample-size 500" X=1; job "--workers 16 --samples 8000 --sample-size 1MB" $DEEP;;
esac
