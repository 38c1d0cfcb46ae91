"""docs/monitoring.md, "When the job waits for you": "The cause and the remedy are in `status` ... and in what
waiting trainers are told."

A trainer waits for a released slice that does not fit its worker's --disk, and is told that it waits for
other workers to ask for the next epoch.

Cause: node/src/worker/event_loop/report.rs:99-107 leave the worker's own shortfall to the master's line,
which names only the first problem among the members (node/src/master/status.rs:144): not a removed worker's,
nor a second one's.
"""

import shutil

import reshuffle

from _rig import run


def told(job, name):
    job.kill(name)
    shutil.rmtree(job.folder(name))
    job.worker(name, "--disk", 1500000)
    try:
        job.connect(name).epoch(0, 6, progress=False)
    except reshuffle.Error as error:
        return str(error)
    raise AssertionError("a slice of 2 MB cannot have fitted")


def case(job):
    job.write_corpus([10_000] * 600)
    job.begin(3)
    job.epoch(0)
    job.command("members", "remove", "w2")  # its slice stays valid until the others move on
    line = told(job, "w2")
    return "--disk" in line, f"the trainer of w2 is told: {line}"


run(case)
