#!/bin/bash
# Installs the units as docs/operating.md says, under a real systemd that is the init of new namespaces.
# It sees no other unit, cannot write to this machine's files or settings, and ends with this script.
set -euo pipefail
cd "$(dirname "$0")/.."
repository=$PWD

if [ $$ = 1 ]; then
    scratch=$1 program=$(command -v reshuffle)
    ip link set lo up
    # With only this hierarchy in sight, systemd leaves the machine's limits alone.
    mount -t cgroup2 cgroup /sys/fs/cgroup
    mount --bind /dev/null /dev/console
    mount --bind -o ro /proc/sys /proc/sys
    mount -o remount,bind,ro /sys
    for folder in /run /var/lib /var/cache /var/log /usr/local/bin; do mount -t tmpfs -o mode=755 empty $folder; done
    mount -t tmpfs layers "$scratch/layers"
    mkdir "$scratch"/layers/{etc,work} /run/units
    mount -t overlay -o "lowerdir=/etc,upperdir=$scratch/layers/etc,workdir=$scratch/layers/work" etc /etc
    mount -t tmpfs -o mode=755 empty /etc/systemd/system
    mount -o remount,bind,ro /
    echo gpu0 >/etc/hostname
    printf '[Journal]\nReadKMsg=no\nAudit=\n' >/etc/systemd/journald.conf
    install "$program" /usr/local/bin/
    cp /lib/systemd/system/systemd-journald.{service,socket} /run/units
    printf '[Unit]\nWants=systemd-journald.service\n' >/run/units/sysinit.target
    for target in basic multi-user; do printf '[Unit]\nWants=sysinit.target\n' >/run/units/$target.target; done
    exec env -i container=test SYSTEMD_UNIT_PATH=/etc/systemd/system:/run/units SYSTEMD_GENERATOR_PATH=/run/none \
        /lib/systemd/systemd --unit multi-user.target
fi

scratch=$(mktemp -d)
mkdir "$scratch/layers"
cgroup=$(findmnt -nft cgroup2 -o TARGET)$(sed -n 's/^0:://p' /proc/self/cgroup)/reshuffle-test-$$
mkdir "$cgroup"
(
    echo $BASHPID >"$cgroup/cgroup.procs"
    exec unshare --pid --fork --kill-child --mount-proc --net --uts --ipc --cgroup tests/systemd.sh "$scratch"
) &
machine=$!
clean_up() {
    kill -KILL $machine
    wait $machine 2>/dev/null || true
    while grep -q 'populated 1' "$cgroup/cgroup.events"; do sleep 0.1; done
    find "$cgroup" -type d -delete
    rm -r "$scratch"
}
trap clean_up EXIT

inside() { nsenter --target "$(pgrep -P $machine)" --all "--wd=$repository" "$@"; }
fail() { inside journalctl --no-pager -n 40 >&2 || true; echo "FAILED: $1" >&2; exit 1; }
await() {
    for _ in $(seq 300); do if eval "$1" >/dev/null 2>&1; then return; fi; sleep 0.2; done
    fail "gave up waiting for: $1"
}
property() { inside systemctl show --value -p "$2" "reshuffle@$1"; }
await '[ "$(inside cat /proc/1/comm)" = systemd ] && inside systemctl is-active systemd-journald'

inside bash -e <<'END'
install -m 644 deploy/systemd/reshuffle@.service /etc/systemd/system/
install -D -m 644 -t /etc/systemd/system/reshuffle@worker.service.d deploy/systemd/worker.conf
install -D -m 644 deploy/systemd/reshuffle.sysusers /etc/sysusers.d/reshuffle.conf && systemd-sysusers 2>/dev/null
install -D -m 644 deploy/systemd/job.toml /etc/reshuffle/job.toml
reshuffle credentials /run/credentials-of-job 2>/dev/null
cp -a /run/credentials-of-job /etc/reshuffle/credentials && chown -R reshuffle: /etc/reshuffle/credentials

echo "127.0.0.1 head" >>/etc/hosts
mkdir /run/corpus && for n in $(seq 50); do echo "sample $n" >/run/corpus/$n; done
sed -i 's|s3://bucket/train|/run/corpus|; s|^members.*|members = ["gpu0"]|' /etc/reshuffle/job.toml
systemctl enable --quiet --now reshuffle@{master,relay,sender,worker}
reshuffle init head:7400 --credentials /run/credentials-of-job
END

# Python and the package may lie in root's home, so the trainer changes user only once it has loaded them.
train() {
    inside python - "$@" <<'END'
import grp, os, sys
import reshuffle

epoch, *groups = sys.argv[1:]
os.setgroups([grp.getgrnam(name).gr_gid for name in groups])
os.setgid(65534)
os.setuid(65534)
part = reshuffle.connect("/var/lib/reshuffle/worker/worker.sock", timeout=60).epoch(int(epoch), 60, progress=False)
assert sorted(part) == sorted(b"sample %d\n" % n for n in range(1, 51))
END
}

train 0 reshuffle || fail "a trainer in the group could not read its slice"
echo "ok: systemd runs all four roles over mutual TLS, and a trainer in the group reads its slice"

for role in master relay sender worker; do
    inside systemctl kill --signal KILL reshuffle@$role
    await "[ \$(property $role NRestarts) = 1 ]"
done
train 1 reshuffle || fail "the job did not go on"
echo "ok: killed nodes are restarted, and the job goes on"

inside systemctl stop reshuffle@{master,relay,sender,worker}
for role in master relay sender worker; do
    [ "$(property $role Result)" = success ] || fail "the $role did not stop cleanly"
done
inside sh -c 'echo RESHUFFLE_JOB=another >/etc/reshuffle/master.env; systemctl start reshuffle@master'
await '[ "$(property master ActiveState)" = failed ] && inside journalctl -u reshuffle@master | grep "another job"'
echo "ok: nodes stop cleanly, and bad input fails the unit instead of restarting it for ever"
