"""docs/run.md offers `--masters N` and `--report`. The page is always made from the FIRST master's folder,
though without etcd another often leads: after any pause of the first, and with no fault in about 3 launches
of 10. It then says "No epoch has been released yet" of a job that has trained to the end.

Cause: launch/session.rs:94 passes the folder and not `master_list()`. `control` has one master.
"""

import signal
import sys
from pathlib import Path

from _rig import judge, send, within


def case(site):
    is_control = "control" in sys.argv
    runs = site.launch("abc", "--masters", 1 if is_control else 2, "--report", "page.html")

    def is_master(pid):
        return b"\0master\0" in Path(f"/proc/{pid}/cmdline").read_bytes()

    assert within(20, lambda: runs[0].said("this machine is"))
    first = [] if is_control else within(10, lambda: list(filter(is_master, site.on("a"))))
    send(first, signal.SIGSTOP)
    site.train(runs, 0)
    send(first, signal.SIGCONT)
    site.train(runs, 1)
    for run in runs:
        run.tell("exit 0")
    assert within(30, lambda: all(run.code == 0 for run in runs))
    is_empty = "No epoch has been released" in Path("page.html").read_text()
    return not is_empty, f"two epochs were trained; the report says that none has been released: {is_empty}"


judge(case)
