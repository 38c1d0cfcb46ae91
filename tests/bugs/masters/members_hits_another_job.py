"""`reshuffle members --help`: RUN is "the job's folder". `status` knows that "the port of a job that has
stopped may since have gone to another".

One job has stopped, and another, with another seed, listens on the same port, as with the default 7400.
`members FOLDER_OF_THE_FIRST remove w2` exits 0, and removes w2 from the second job, whose trainer there gets
`Removed`.

Cause: only `status` compares the answering job with the folder's record (cli/src/run_argument.rs:61); `ask`
does not (:40).
"""

import subprocess

from _rig import CONTROL, Job, case, free_port


def main():
    with Job() as job:
        names = job.start(3, "a", epochs=1)
        job.kill("a", "relay-a", "sender-a")
        job.kill(*names, wipe=True)
        stopped = (job.root / "a").rename(job.root / "stopped")

        job.flags = ("--seed", 7)
        if CONTROL:
            job.ports["a"], job.wires = free_port(), {}
        job.start(3, "a", epochs=1)
        done = subprocess.run(
            ["reshuffle", "members", stopped, "remove", "w2"], capture_output=True, timeout=60
        )
        members = job.status("a")["members"]
        return (
            members == names,
            f"the command for the stopped job exited {done.returncode}; "
            f"the running job's members are {members}",
        )


case(main)
