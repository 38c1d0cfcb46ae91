#!/bin/bash
# Runs deploy/train.sbatch on a real Slurm of three machines, and has systemd check the unit. Each machine
# is a set of namespaces with its own name, address and disk, and all end with this script.
set -euo pipefail
cd "$(dirname "$0")/.."

if [ $$ != 1 ]; then
    if ! type munged slurmctld slurmd sbatch ip systemd-analyze >/dev/null 2>&1; then
        apt-get update -qq
        apt-get install -qq --no-install-recommends munge slurmctld slurmd slurm-client iproute2 systemd
    fi
    scratch=$(mktemp -d)
    trap 'rm -rf "$scratch"' EXIT
    unshare --pid --fork --kill-child --mount-proc --net --uts tests/schedulers.sh "$scratch"
    exit
fi

repository=$PWD scratch=$1
cd "$scratch"
fail() { tail -n 30 ./*.log ./*.out >&2; echo "FAILED: $1" >&2; exit 1; }
await() {
    for _ in $(seq 600); do if eval "$1" >/dev/null 2>&1; then return; fi; sleep 0.2; done
    fail "gave up waiting for: $1"
}

check_unit() {
    mkdir bin && ln -s "$(command -v reshuffle)" bin/reshuffle
    sed "s|/usr/local/bin|$scratch/bin|" "$repository/deploy/systemd/reshuffle@.service" >reshuffle@.service
    # It exits with 0 on mistakes that systemd would go on from, so any output counts.
    complaints=$(systemd-analyze verify ./reshuffle@{master,sender,relay,worker}.service 2>&1) || fail "$complaints"
    [ -z "$complaints" ] || fail "$complaints"
    mkdir -p root/etc
    systemd-sysusers --root "$scratch/root" - <"$repository/deploy/systemd/reshuffle.sysusers" 2>/dev/null
    grep -q ^reshuffle: root/etc/passwd || fail "no user was made"
    echo "ok: systemd accepts the unit"
}

start_slurm() {
    mount -t tmpfs run /run
    printf '%s\n' "127.0.0.1 localhost" "192.0.2.9 control" "192.0.2."{"1 n1","2 n2","3 n3"} >hosts
    mount --bind hosts /etc/hosts
    hostname control
    ip link set lo up
    ip link add switch up type bridge
    ip address add 192.0.2.9/24 dev switch

    mkdir /run/munge state
    (umask 077 && head -c 128 /dev/urandom >munge.key)
    munged --force --key-file "$scratch/munge.key" --log-file "$scratch/munged.log" --seed-file /run/munge/seed
    export SLURM_CONF=$scratch/slurm.conf
    cat >"$SLURM_CONF" <<END
ClusterName=test
SlurmctldHost=control
ProctrackType=proctrack/linuxproc
MailProg=/bin/true
StateSaveLocation=$scratch/state
SlurmdSpoolDir=$scratch/state/%n
SlurmdPidFile=/run/%n.pid
SlurmdParameters=config_overrides
NodeName=n[1-3] CPUs=2
PartitionName=all Nodes=ALL Default=YES
END
    slurmctld -D >slurmctld.log 2>&1 &
    for n in 1 2 3; do
        ip netns add "n$n"
        ip link add "to-n$n" up master switch type veth peer name eth0 netns "n$n"
        ip -n "n$n" address add "192.0.2.$n/24" dev eth0
        ip -n "n$n" link set eth0 up
        ip -n "n$n" link set lo up
        mkdir -p "disks/n$n" local
        nsenter "--net=/run/netns/n$n" unshare --uts --mount \
            sh -c "hostname n$n && mount --bind disks/n$n local && exec slurmd -D" >"n$n.log" 2>&1 &
    done
    await '[ "$(sinfo -h -t idle -o %D)" = 3 ]'
}

submit() {
    sbatch --parsable --nodes 3 "$repository/deploy/train.sbatch" --nproc-per-node 2 \
        "$repository/examples/train.py" digits "$@"
}

check_ending() {
    await "scontrol show job $1 | grep JobState=$2"
    await "! grep -qx reshuffle /proc/[0-9]*/comm"
    [ -z "$(find disks -mindepth 2)" ] || fail "job $1 left files on a machine's disk"
    [ ! -e "reshuffle-$1.credentials" ] || fail "job $1 left its credentials"
}

check_unit
start_slurm
python "$repository/examples/digits.py" digits >/dev/null
export LOCAL_DISK=$scratch/local XDG_CACHE_HOME=$scratch/cache
export RESHUFFLE_CORPUS=digits/train OMP_NUM_THREADS=1

job=$(submit --checkpoint whole.pt --step-s 0.05)
await "grep 'epoch 1: saved' slurm-$job.out"
kill -KILL "$(pgrep -f '^[^ ]*/reshuffle worker --name w1 ')"
check_ending "$job" COMPLETED
grep -q 'accuracy 0\.9' "slurm-$job.out" || fail "the model did not learn"
grep -q 'worker w1 restarted' "reshuffle-$job.html" || fail "the report lacks the fault"
echo "ok: three machines trained to $(grep -o 'accuracy.*' "slurm-$job.out"), through a killed worker"

job=$(submit --checkpoint cancelled.pt --step-s 1)
await "grep 'epoch 0: saved' slurm-$job.out"
reshuffle status n1:7400 --credentials "reshuffle-$job.credentials" >status.log || fail "status was refused"
! reshuffle status n1:7400 --insecure 2>/dev/null || fail "a stranger got in"
scancel "$job"
check_ending "$job" CANCELLED
echo "ok: a cancelled job leaves nothing behind"

job=$(RESHUFFLE_CORPUS=nowhere submit --checkpoint never.pt)
check_ending "$job" FAILED
grep -q 'error: .*nowhere' "slurm-$job.out" || fail "the job did not say what was wrong"
echo "ok: a missing corpus fails the job instead of holding the machines"

# No recipe: the one line under srun. The master's machine is then lost, and the two that are left go on.
reshuffle credentials credentials 2>/dev/null
launch() {
    srun --label --nodelist "$1" --ntasks-per-node 1 reshuffle run --job lost --credentials credentials --dir local -- \
        python -m torch.distributed.run "$repository/examples/train.py" digits --checkpoint lost.pt --epochs "$2" \
        >"$1.out" 2>&1 || fail "the launch on $1 failed"
}
launch n1,n2,n3 2
launch n2,n3 4
grep -q 'epoch 3: .* on w1 w2$' n2,n3.out || fail "the survivors did not keep their names"
await "! grep -qx reshuffle /proc/[0-9]*/comm"
echo "ok: without the master's machine, the other two went on under their names"
