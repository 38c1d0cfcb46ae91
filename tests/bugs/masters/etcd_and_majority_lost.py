"""docs/promises.md, known limits: etcd "cannot tell if a majority of the workers, and all else that it hears,
have gone back just as far".

etcd, the master and two of three workers lose their disks. The third is paused, and remembers. The new master
takes the empty etcd for a new job, evicts that worker, and releases epoch 1 a second time. Without etcd the
same faults are safe: the master waits.

Cause: a blank ledger vouches for blank workers (node/src/master/election.rs:119), since nothing tells a new
job from a lost one.
"""

import signal

from _rig import CONTROL, Etcd, Job, case, one_history


def main():
    with Job("--evict-after", "3s") as job:
        etcd = None if CONTROL else Etcd(job)
        names = job.start(3, "a", epochs=1)
        first = job.epoch(1, names)

        job.signal(signal.SIGSTOP, "w2")
        job.kill("relay-a", "sender-a")
        job.kill("a", "w0", "w1", wipe=True)
        if etcd:
            job.kill("etcd", wipe=True)
            etcd.start()
        job.master("a", 3)
        job.sender_and_relay("a")
        job.worker("w0", "a")
        job.worker("w1", "a")
        return one_history(1, first, job.ask(1, ["w0", "w1"], 25))


case(main)
