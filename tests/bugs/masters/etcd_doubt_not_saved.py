"""docs/promises.md: after a wipe of etcd "a master falls back on the workers' votes as soon as its own copy
of the record ... shows it that".

It does, but it also writes its stale copy into etcd. The next master to be elected, here the same one
restarted, finds nothing amiss: it counts two empty workers, evicts the one that knows better, and releases
epoch 1 a second time.

Cause: `record_was_behind` is in memory only (node/src/master/election.rs:35), while `take_over` saves the
stale record (master/mod.rs:155).
"""

import shutil
import signal

from _rig import CONTROL, Etcd, Job, case, one_history, wait_until


def main():
    with Job("--evict-after", "3s") as job:
        etcd = Etcd(job)
        names = job.start(3, "a", epochs=1)
        shutil.copytree(job.root / "a", job.root / "stale")  # a standby's copy lags like this
        first = job.epoch(1, names)

        job.signal(signal.SIGSTOP, "w2")
        job.kill("a", "w0", "w1", "etcd", wipe=True)
        etcd.start()
        shutil.copytree(job.root / "stale", job.root / "a")
        job.master("a", 3)
        wait_until(lambda: job.status("a"), "the master is elected")
        if not CONTROL:
            job.kill("a")
            job.master("a", 3)
        job.worker("w0", "a")
        job.worker("w1", "a")
        return one_history(1, first, job.ask(1, ["w0", "w1"], 25))


case(main)
