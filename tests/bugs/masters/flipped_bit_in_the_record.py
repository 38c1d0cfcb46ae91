"""Promise 1, and shell/src/ledger/file.rs: "A damaged one is set aside and counts as lost, since the workers
can restore it."

One bit of the master's job.json flips, in a name of the released members. The restarted master believes it,
and all workers believe the master, though each knows better. The same epoch now has other slices, and a third
of it belongs to nobody.

Cause: the record has no checksum (shell/src/ledger/format.rs:23), and releases of one serial are never
compared (node/src/master/restore.rs:70).
"""

import time

from _rig import CONTROL, Job, case, one_history, wait_until


def main():
    with Job() as job:
        names = job.start(3, "a", epochs=1)
        first = job.epoch(1, names)
        time.sleep(1)
        job.kill("a")
        record = bytearray((job.root / "a/job.json").read_bytes())
        if not CONTROL:
            record[record.index(b'"w0"', record.index(b'"release"')) + 2] ^= 4
        (job.root / "a/job.json").write_bytes(record)
        job.master("a", 3)
        wait_until(
            lambda: job.status("a").get("leads") or job.nodes["a"].poll(), "the master leads or refuses"
        )
        time.sleep(2)
        return one_history(1, first, job.ask(1, names, 5))


case(main)
