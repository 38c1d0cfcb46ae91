"""docs/standby-masters.md: if "etcd comes back empty, or from a snapshot, the record is put back from the
masters' own copies".

A snapshot holds the leader's lease. If etcd is back within 3 s the leader notices nothing, and goes on
writing only the keys that it thinks have changed. etcd then has the new epoch with the snapshot's members,
and the next master hands that out: one epoch, two memberships. No node forgot anything.

Cause: `stored` is assumed, not compared (shell/src/ledger/etcd/mod.rs:147); a release of the same serial is
never compared either (master/restore.rs:70).
"""

import time

from _rig import CONTROL, Etcd, Job, case, one_history, wait_until


def main():
    with Job() as job:
        etcd, snapshot, restored = Etcd(job), job.root / "snapshot", job.root / "restored"
        names = job.start(3)
        job.master("b", 3)
        etcd.ctl("snapshot", "save", snapshot).check_returncode()
        etcd.ctl("snapshot", "restore", snapshot, "--data-dir", restored, *etcd.identity).check_returncode()
        job.worker("w3")
        job.command("members", "a", "add", "w3").check_returncode()
        names.append("w3")
        job.epoch(2, names)

        stopped_at = time.monotonic()
        job.kill("etcd", wipe=True)
        restored.rename(etcd.folder)
        time.sleep(5 * CONTROL)
        etcd.start()
        assert CONTROL or time.monotonic() < stopped_at + 2.2, "set-up: etcd was too slow to start"
        first = job.epoch(3, names)

        leader = "a" if job.status("a").get("leads") else "b"
        job.kill(leader)
        wait_until(lambda: job.status("ab").get("leads"), "the standby leads")
        time.sleep(2)
        return one_history(3, first, job.ask(3, names, 10))


case(main)
