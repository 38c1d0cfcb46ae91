#!/bin/bash
#SBATCH --job-name=reshuffle
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#
# Trains on every machine of the allocation. Submit it from a folder on a shared file system:
#
#   RESHUFFLE_CORPUS=s3://bucket/train sbatch --job-name resnet --nodes 16 deploy/train.sbatch --nproc-per-node 8 train.py
#
# The arguments are torchrun's, and every flag of `reshuffle run` can be set as a RESHUFFLE_ variable. The `srun`
# line is all that a job needs. The rest gives it credentials and a folder that end with it. Its --job is
# Slurm's --job-name, unless RESHUFFLE_JOB or the file in RESHUFFLE_CONFIG gives one.
set -euo pipefail

# Flags and variables would win over a settings file, so the script leaves alone what that gives to `run`.
is_in_the_file() {
    [ -n "${RESHUFFLE_CONFIG:-}" ] && awk -v key="$1" '
        /^[ \t]*\[/ && !/=/ { is_other = $0 !~ /^[ \t]*\[[ \t]*run[ \t]*\]/ }
        !is_other && $0 ~ "^[ \t]*" key "[ \t]*=" && $0 !~ /=[ \t]*false/ { is_found = 1 }
        END { exit !is_found }' "$RESHUFFLE_CONFIG"
}
is_in_the_file job || export RESHUFFLE_JOB=${RESHUFFLE_JOB:-${SLURM_JOB_NAME:-reshuffle}}

insecure=${RESHUFFLE_INSECURE:-false}
if [[ -z ${RESHUFFLE_CREDENTIALS:-} && ${insecure,,} =~ ^(false|no|off|0)$ ]] &&
    ! is_in_the_file credentials && ! is_in_the_file insecure; then
    export RESHUFFLE_CREDENTIALS=$SLURM_SUBMIT_DIR/reshuffle-$SLURM_JOB_ID.credentials
    trap 'rm -rf "$RESHUFFLE_CREDENTIALS"' EXIT
    # A job that was requeued after a crash finds the ones it left.
    [ -d "$RESHUFFLE_CREDENTIALS" ] || reshuffle credentials "$RESHUFFLE_CREDENTIALS" 2>/dev/null
fi

# With RESHUFFLE_DIR set, the samples stay there for the next job. Otherwise each task clears its own disk, since
# Slurm starts no further step in a job that was cancelled.
task=()
if [ -z "${RESHUFFLE_DIR:-}" ] && ! is_in_the_file dir; then
    is_in_the_file staging || [ -n "${RESHUFFLE_STAGING:-}" ] || export STAGES_IN_ITS_FOLDER=1
    export RESHUFFLE_DIR=${LOCAL_DISK:-/tmp}/reshuffle-job-$SLURM_JOB_ID
    # shellcheck disable=SC2016
    task=(bash -c '
        # A job that was requeued finds its samples under this name. If another user has taken it, any other will do.
        mkdir -p -m 700 "$RESHUFFLE_DIR" 2>/dev/null
        [ ! -L "$RESHUFFLE_DIR" ] && [ -O "$RESHUFFLE_DIR" ] || RESHUFFLE_DIR=$(mktemp -d "$RESHUFFLE_DIR.XXXXXX") || exit
        [ -z "${STAGES_IN_ITS_FOLDER:-}" ] || export RESHUFFLE_STAGING=$RESHUFFLE_DIR/.staged
        trap : TERM USR1 USR2; trap "rm -rf \"\$RESHUFFLE_DIR\"" EXIT; "$@"' task)
fi

# Slurm signals this shell too. It must outlast the step, whose nodes need the credentials until the last checkpoint.
trap : TERM USR1 USR2
srun --label --kill-on-bad-exit "${task[@]}" \
    reshuffle run --report "reshuffle-$SLURM_JOB_ID.html" -- \
    "${PYTHON:-python3}" -m torch.distributed.run "$@"
