"""docs/promises.md: if "the master dies, or loses its record ... the workers restore the record";
docs/monitoring.md: it goes on when its disk "works again".

The master's folder is deleted while it runs, and made again, empty. The master neither recovers nor exits, so
no supervisor restarts it: it fails to save every half second, for ever, and `status` gets no answer. A worker
in the same case starts afresh.

Cause: `lead_alone` retries with the lock on the deleted folder (cli/src/commands/master.rs:129,
shell/src/ledger/file.rs:93).
"""

import shutil

from _rig import CONTROL, Job, case


def main():
    with Job() as job:
        names = job.start(3, "a")
        if CONTROL:
            job.kill("a")
        shutil.rmtree(job.root / "a")
        (job.root / "a").mkdir()
        for _ in range(4):
            if job.nodes["a"].poll() not in (None, 2):  # as a supervisor would
                job.master("a", 3)
            if len(job.ask(2, names, 8)) == 3:
                return True, "the job went on"
        return (
            False,
            "no epoch in 32 s, and the master still runs: "
            f"{job.log('a').splitlines()[-1].replace(str(job.root), '')}",
        )


case(main)
