#!/bin/bash
#SBATCH --job-name=reshuffle
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#
# Trains on every machine of the allocation. Submit it from this repository's root, on a shared file system:
#
#   RESHUFFLE_CORPUS=s3://bucket/train sbatch --nodes 16 deploy/train.sbatch --nproc-per-node 8 train.py
#
# The arguments are torchrun's. deploy/torchrun.sh lists the other variables that can be set.
set -euo pipefail

: "${RECIPE:=$SLURM_SUBMIT_DIR/deploy/torchrun.sh}"
: "${LOCAL_DISK:=/tmp}" # a folder that each machine has on a disk of its own

MASTER_ADDR=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed -n 1p)
export MASTER_ADDR NNODES=$SLURM_JOB_NUM_NODES REPORT=reshuffle-$SLURM_JOB_ID.html
export LOCAL_DIR=$LOCAL_DISK/reshuffle-$SLURM_JOB_ID

# Unless it is given some, the job has credentials of its own, which end with it.
if [ -z "${RESHUFFLE_CREDENTIALS:-}${RESHUFFLE_INSECURE:-}${RESHUFFLE_MASTER:-}" ]; then
    export RESHUFFLE_CREDENTIALS=$SLURM_SUBMIT_DIR/reshuffle-$SLURM_JOB_ID.credentials
    trap 'rm -rf "$RESHUFFLE_CREDENTIALS"' EXIT
    # A job that was requeued after a crash finds the ones it left.
    [ -d "$RESHUFFLE_CREDENTIALS" ] || reshuffle credentials "$RESHUFFLE_CREDENTIALS" 2>/dev/null
fi

# Each task clears its own disk, since Slurm starts no further step in a job that was cancelled. When
# Slurm signals, the task waits for the recipe, which got the signal too.
# shellcheck disable=SC2016
srun --label --kill-on-bad-exit bash -c '
    trap : TERM
    trap "rm -rf \"\$LOCAL_DIR\"" EXIT
    NODE_RANK=$SLURM_NODEID "$@"' task "$RECIPE" "$@"
