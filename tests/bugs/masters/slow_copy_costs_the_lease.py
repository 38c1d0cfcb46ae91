"""shell/src/ledger/etcd/mod.rs: the master's own copy of the record is optional, "since the job can do
without the copy".

With etcd, a master whose own disk takes 2 s for a sync releases nothing at all: each save outlasts its lease
of 3 s, it steps down, is elected again, and saves again. Without etcd the same disk only costs some seconds
an epoch.

Cause: the copy is written and synced inside `save`, on the loop that renews the lease
(shell/src/ledger/etcd/mod.rs:157).
"""

import time

from _rig import CONTROL, Etcd, Job, SlowSyncs, case


class SlowDisk(SlowSyncs):
    delay_s = 0

    def _answer(self, link):
        time.sleep(self.delay_s)
        super()._answer(link)


def main():
    with Job() as job:
        if not CONTROL:
            Etcd(job)
        names, disk = ["w0", "w1", "w2"], SlowDisk()
        job.master("a", 3, founds=True, environment=disk.environment)
        job.sender_and_relay("a")
        for name in names:
            job.worker(name, "a")
        job.epoch(0, names)
        disk.delay_s = 2
        got = job.ask(1, names, 40) and job.ask(2, names, 40)
        return (
            len(got) == 3,
            f"{len(got)} of 3 trainers went on; the master stepped down "
            f"{job.log('a').count('stepped down')} times",
        )


case(main)
