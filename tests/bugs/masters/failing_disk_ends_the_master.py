"""docs/monitoring.md: "Once a job is under way no node exits" if "the master cannot save its record"; it goes
on when the disk "works again".

For 3 s every open and write of the master's record fails with EIO, as on a disk that resets. The save fails,
then so does the read after it, and the master exits with code 2. That means bad input, so the systemd unit
does not start it again, and the job hangs. Needs strace.

Cause: `ledger.load()...?` inside the retry loop (cli/src/commands/master.rs:130).
"""

from _rig import CONTROL, Job, case, wait_until


def main():
    with Job() as job:
        names = job.start(3, "a")
        paths = [f"--trace-path={job.root}/a/{name}" for name in ("job.json.next", "job.json")[: 2 - CONTROL]]
        inject = ["-e", "trace=openat,write,pwrite64", "-e", "inject=openat,write,pwrite64:error=EIO"]
        job.spawn("strace", ["strace", "-f", "-p", job.nodes["a"].pid, *inject, *paths])
        wait_until(lambda: "attached" in job.log("strace"), "strace has attached")
        assert not job.ask(2, names, 3), "set-up: the save did not fail"
        job.kill("strace")

        if (code := job.nodes["a"].poll()) == 2:
            return (
                False,
                f"the master exited with code 2: {job.log('a').splitlines()[-1].replace(str(job.root), '')}",
            )
        if code is not None:  # as a supervisor would
            job.master("a", 3)
        got = job.ask(2, names, 30)
        return len(got) == 3, f"{len(got)} of 3 trainers got the next epoch once the disk worked again"


case(main)
