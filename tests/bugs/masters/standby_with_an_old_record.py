"""docs/standby-masters.md: when the leader dies, "a standby resumes the same epoch", from the record that
etcd keeps.

The standby's --dir is left from an earlier, longer run, under another --etcd-job. It stands by with no
complaint. When it is elected it overwrites the live job's record in etcd with the old run's, and turns all
workers away for good. Even the first master cannot mend that.

Cause: `newest` takes the higher serial and never compares run ids (shell/src/ledger/etcd/election.rs:161).
"""

import time

from _rig import CONTROL, Etcd, Job, case, wait_until


def main():
    with Job() as job:
        Etcd(job)
        flags, job.flags = job.flags, (*job.flags, "--etcd-job", "monday")
        names = job.start(3, epochs=6)
        job.kill("a", "relay-a", "sender-a")
        job.kill(*names, wipe=True)
        (job.root / "a").rename(job.root / ("elsewhere" if CONTROL else "b"))

        job.flags = (*flags, "--etcd-job", "tuesday")
        job.start(3)
        job.sender_and_relay("b")
        job.master("b", 3)
        time.sleep(3)
        if job.nodes["b"].poll() is not None:
            return True, f"the standby refused its folder: {job.log('b').splitlines()[-1]}"
        job.kill("a")
        wait_until(lambda: job.status("b") or job.nodes["b"].poll(), "the standby is elected, or refuses")
        job.master("a", 3)
        if len(job.ask(2, names, 20)) == 3:
            return True, "the standby resumed the job"
        job.kill("b")
        is_mended = len(job.ask(2, names, 20)) == 3
        epoch = job.status("a").get("epoch")
        return (
            False,
            "the job hung under the standby; back under the first master it "
            f"{'went on' if is_mended else 'still hangs'}, at epoch {epoch} (it was at 1)",
        )


case(main)
