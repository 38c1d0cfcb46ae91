"""docs/run.md: `run` "indexes the corpus if need be", which may take hours, and --launch-timeout is for
machines that do not come and "a head that is lost". If the head is silent for 3 to 5 s just once meanwhile,
the other machines go back to waiting "for the head to answer" though it does, give up after --launch-timeout,
and take the launch with them.

Cause: launch/prepare.rs:170 sets `awaited`, and only a new `Prepare` clears it, which is not sent again on a
link that has held. `control` has no pause.
"""

import signal
import subprocess
import sys
import time

from _rig import judge, send, within


def case(site):
    # Indexing takes as long as this case likes: the head waits for another process that is at it, and is
    # stopped.
    huge = site.folder / "corpus/huge"
    with huge.open("wb") as file:
        file.truncate(2 << 30)
    indexer = subprocess.Popen(["reshuffle", "index", "corpus"])
    assert within(10, lambda: any((site.folder / "cache").rglob("*.*"))), "no index was begun"
    indexer.send_signal(signal.SIGSTOP)
    a, b = site.launch("ab", "--launch-timeout", "10s")
    time.sleep(4)
    if "control" not in sys.argv:
        send([a.process.pid], signal.SIGSTOP)
        time.sleep(3.7)
        send([a.process.pid], signal.SIGCONT)
    within(20, lambda: b.code is not None)
    assert not a.said("this machine is"), "indexing did not take long"
    return (
        b.code is None,
        f"20 s after the pause, with the head alive and indexing, b's exit code is {b.code}: "
        f"{b.log.read_text().splitlines()[-1:]}",
    )


judge(case)
