#!/bin/bash
# torchrun, with a reshuffle job around it. Run it on every machine, where you would have run torchrun:
#
#   export RESHUFFLE_CORPUS=s3://bucket/train RESHUFFLE_CREDENTIALS=$HOME/credentials
#   MASTER_ADDR=gpu0 NNODES=4 NODE_RANK=0 deploy/torchrun.sh --nproc-per-node 8 train.py
#
# Each machine gets a worker. Machine 0 also runs the master, a relay and a sender, unless $RESHUFFLE_MASTER
# names a master that runs elsewhere. Other settings come from RESHUFFLE_* or the file $RESHUFFLE_CONFIG.
set -euo pipefail

: "${MASTER_ADDR:?set it to the name of machine 0}" "${NNODES:?}" "${NODE_RANK:?}"
: "${MASTER_PORT:=29500}"                    # torchrun's
: "${JOB_PORT:=7400}"                        # the master's
: "${LISTEN:=0.0.0.0}"                       # where the master and the relay listen
: "${LOCAL_DIR:=${TMPDIR:-/tmp}/reshuffle-$UID}" # on a local disk; keep it, and a restart finds its samples
: "${REPORT:=reshuffle-report.html}"

# Starts a node again whenever it dies, unless it refused its input.
keep_running() {
    trap 'kill $(jobs -p) 2>/dev/null || true; wait; exit' TERM
    while true; do
        reshuffle "$@" &
        wait $! || [ $? != 2 ] || exit 2
        sleep 1
    done
}

stop() {
    # shellcheck disable=SC2046
    kill $(jobs -p) 2>/dev/null || true
    wait
    if [ -n "$is_head" ] && [ -e "$LOCAL_DIR/master/job.json" ]; then
        reshuffle report "$LOCAL_DIR/master" --output "$REPORT" || true
    fi
}

is_head=
trap stop EXIT
if [ -z "${RESHUFFLE_MASTER:-}" ]; then
    export RESHUFFLE_MASTER=$MASTER_ADDR:$JOB_PORT
    [ "$NODE_RANK" != 0 ] || is_head=1
fi
if [ -n "$is_head" ]; then
    keep_running master --dir "$LOCAL_DIR/master" --listen "$LISTEN:$JOB_PORT" --workers "$NNODES" &
    keep_running relay --listen "$LISTEN:0" --advertise "$MASTER_ADDR" &
    keep_running sender &
fi
# Slices are dealt by name. With names from ranks, the same seed gives the same slices on other machines.
keep_running worker --name "w$NODE_RANK" --dir "$LOCAL_DIR/w$NODE_RANK" &

# Without this, restarted ranks may hang dialling dead ones. It takes effect with --rdzv-backend c10d.
export TORCH_DISABLE_SHARE_RDZV_TCP_STORE=${TORCH_DISABLE_SHARE_RDZV_TCP_STORE:-1}
RESHUFFLE_SOCKET=$LOCAL_DIR/w$NODE_RANK/worker.sock ${PYTHON:-python3} -m torch.distributed.run \
    --nnodes "$NNODES" --node-rank "$NODE_RANK" --master-addr "$MASTER_ADDR" --master-port "$MASTER_PORT" "$@" &

# Until training ends, or a node refuses its input: trainers would wait for that one for ever.
wait -n
