"""docs/promises.md, "damage or deletion under a running worker": "A read waits for the repair."

If the program's file was replaced since the worker began (`pip install` or `cargo build` again, even of the
same version), a worker whose folder is emptied neither starts afresh nor exits. It tells the master that all
is well, while no trainer can reach it, so nothing restarts or evicts it and the job waits for ever.

Cause: cli/src/commands/worker_folder.rs:80 runs `current_exe()`, which now ends in " (deleted)", and line 67
only logs that. `--control` leaves the program alone.
"""

import os
import shutil
import sys
import time

import reshuffle

from _rig import run


def case(job):
    job.write_corpus([1000] * 40)
    job.begin(2, start_workers=False)
    job.worker("w1")
    job.connect("w1")
    original, program = os.readlink(f"/proc/{job.nodes['w1'].pid}/exe"), job.root / "bin" / "reshuffle"
    program.parent.mkdir()
    shutil.copy(original, program)
    job.worker("w0", environment={"PATH": str(program.parent)})
    job.epoch(0)
    assert os.readlink(f"/proc/{job.nodes['w0'].pid}/exe") == str(program.resolve())
    if "--control" not in sys.argv:
        program.unlink()
        shutil.copy(original, program)
    shutil.rmtree(job.folder("w0"))
    time.sleep(4)
    if job.nodes["w0"].poll() is not None:  # as a supervisor would
        job.worker("w0")
    try:
        return all(map(job.is_right, job.epoch(1, 15).values())), "the worker started afresh"
    except reshuffle.Error as error:
        return (
            False,
            f"w0 runs on, `status` has problem={job.worker_status('w0').get('problem')}, and: {error}",
        )


run(case)
