"""crates/cli/src/overview/view.rs: problems "are in other processes' words, which must not steer the
terminal". Only `status` sees to that.

A member with the worker's key reports a problem with escape sequences in it (here OSC 52, which sets the
clipboard). They reach the other machines' trainers as they are, in the progress line and in `Timeout`; `run`
and `up` print the same text after "the job waits:".

Cause: crates/node/src/master/callers.rs:218 (clipped) bounds the length, and leaves control characters in.
"""

import threading
import time

from _rig import Job, Link, hello, judge, report, stop


def complain(link):
    while link.receive():
        link.send(report(problem="\x1b]52;c;ZWNobyBoaQo=\x07", is_blocked=True))


def case():
    with Job() as job:
        job.begin()
        stop(job.nodes["w2"])
        time.sleep(0.5)
        with Link.to_master(job, "worker") as link:
            threading.Thread(target=complain, args=(link.send(hello("w2")),), daemon=True).start()
            error = str(job.epoch(1, timeout=5, names=["w0"])["w0"])
            stop(job.nodes["m0"])
        return "\x1b" not in error, f"w0's trainer was told {error!r}"


judge(case)
