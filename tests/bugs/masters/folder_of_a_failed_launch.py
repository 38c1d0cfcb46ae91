"""journal/two-masters.md: "a folder of another run is refused", so that it cannot replace "a healthy leader's
membership, with etcd too".

A worker of a running job is started on the folder of a `reshuffle run` whose command failed before its first
epoch. The leader takes that record for a later one: it loses its release, its figures and its members, every
trainer's slice expires, and the job's other workers are dropped.

Cause: a folder with no release passes the check of runs (node/src/master/restore.rs:31), and any launch id
outranks none (restore.rs:69).
"""

import os
import subprocess
import time

import reshuffle

from _rig import CONTROL, Job, case, free_port


def main():
    with Job() as job:
        argv = [
            "reshuffle",
            "run",
            "--corpus",
            job.root / "corpus",
            "--dir",
            job.root / "trial",
            "--transport",
            "relay",
        ]
        argv += ["--port", str(free_port()), "--", "sh", "-c", "sleep 3; exit 7"]
        environment = os.environ | {"XDG_CACHE_HOME": str(job.root / "cache")}
        trial = subprocess.run(argv, env=environment, timeout=60, capture_output=True, text=True)
        assert trial.returncode == 7, trial.stderr

        names = job.start(3, "a")
        parts = job.epoch(2, names)
        job.kill("w2", wipe=True)
        if not CONTROL:
            (job.root / "trial/run-0/worker").rename(job.root / "w2")
        job.worker("w2", "a")
        time.sleep(8)
        status = job.status("a")
        seen = f"the job was at epoch 2 with {names}; now it is at {status['epoch']} with {status['members']}"
        try:
            list(parts["w0"])
        except reshuffle.SliceExpired:
            return False, seen + ", and the slice on w0 has expired"
        return (status["epoch"], status["members"]) == (2, names), seen


case(main)
