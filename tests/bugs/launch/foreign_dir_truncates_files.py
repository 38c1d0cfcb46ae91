"""deploy/train.sbatch keeps samples in /tmp/reshuffle-job-$SLURM_JOB_ID, which any local user can make first,
and `run` accepts a --dir of another owner and follows symbolic links in it. So that user can empty any file
of the job's owner (here a checkpoint, through run-0/launch.lock), append to any (logs/w0.log), or swap the
worker's socket.

Cause: launch/folder.rs:41 checks the owner of the default folder only, and folder.rs:71 `overwrite`s through
links. Needs root, to play the second user.
"""

import os
import subprocess

from _rig import judge


def case(site):
    checkpoint, scratch = site.folder / "model.pt", site.folder / "tmp"
    checkpoint.write_bytes(b"weights" * 1000)
    checkpoint.chmod(0o600)
    scratch.mkdir()
    scratch.chmod(0o1777)
    plant = f"mkdir -p reshuffle-job-41/run-0 && ln -s {checkpoint} reshuffle-job-41/run-0/launch.lock"
    subprocess.run(
        ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "sh", "-c", plant],
        cwd=scratch,
        check=True,
    )

    line = ["reshuffle", "run", "--corpus", "corpus", "--", "true"]
    code = subprocess.run(
        line,
        env=os.environ | {"RESHUFFLE_DIR": str(scratch / "reshuffle-job-41")},
        stdin=subprocess.DEVNULL,
        timeout=60,
    ).returncode
    size = checkpoint.stat().st_size
    return (
        size == 7000,
        f"run exited with {code}; the checkpoint of 7000 bytes, which the other user could not write, "
        f"now has {size}",
    )


judge(case)
