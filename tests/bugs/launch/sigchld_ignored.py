"""docs/run.md: the command's "exit code is that of `run`". If `run` is started by a parent that ignores
SIGCHLD (which exec keeps; a common idiom in daemons and job servers), it never notices that the command has
ended, and stays for ever with its nodes.

Cause: nothing resets SIGCHLD, and launch/keeper.rs:142 takes ECHILD from `wait` for "nothing yet". `control`
leaves SIGCHLD alone.
"""

import signal
import subprocess
import sys

from _rig import judge, within


def case(site):
    handler = signal.SIG_DFL if "control" in sys.argv else signal.SIG_IGN
    line = ["reshuffle", "run", "--corpus", "corpus", "--dir", "disk", "--", "sh", "-c", "touch ran; exit 7"]
    run = subprocess.Popen(
        line, stdin=subprocess.DEVNULL, preexec_fn=lambda: signal.signal(signal.SIGCHLD, handler)
    )
    assert within(30, (site.folder / "ran").exists), "the command never ran"
    within(20, lambda: run.poll() is not None)
    return run.poll() == 7, f"20 s after the command exited with 7, the exit code of run is {run.poll()}"


judge(case)
