"""docs/promises.md: "a bad flag, folder, name or port: one line with the cause and the remedy". With one
--dir for all machines on a file system whose locks hold only on each machine (NFS `nolock`, Lustre
`localflock`; here `flock` is preloaded away), all take run-0. Their workers replace each other's socket and
restart without end, and `run` says nothing while trainers wait for ever.

Cause: launch/folder.rs:73 trusts the lock, and nobody compares the folders at the head. Needs `cc`. `control`
has locks.
"""

import sys

from _rig import judge, kill, sh


def case(site):
    sh("echo 'int flock(int file, int how) { return 0; }' | cc -shared -fPIC -x c - -o no_locks.so")
    preload = {} if "control" in sys.argv else {"LD_PRELOAD": site.folder / "no_locks.so"}
    for attempt in range(1, 4):  # A launch may also end at once, if two machines clear the folder together.
        runs = site.launch("abc", "--dir", "shared", **preload)
        for run in runs:
            run.tell("epoch 0")
        answers = [run.answer(seconds) for run, seconds in zip(runs, (30, 3, 3), strict=False)]
        if not all(answers) and all(run.code is None for run in runs):
            restarts = sum(
                log.read_text().count("starting afresh") for log in site.folder.glob("shared/*/logs/w*.log")
            )
            return (
                False,
                f"launch {attempt}: after 30 s no run has ended and trainers still wait; "
                f"the workers have started afresh {restarts} times",
            )
        for host in "abc":
            kill(lambda host=host: site.on(host))
    return True, "three launches each trained or ended"


judge(case)
