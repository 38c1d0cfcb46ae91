"""`reshuffle status DIR`, on the folder of a master that stands by, describes a healthy job as dead.

Promise: `status RUN` "shows the job's state", and RUN may be the `--dir` "of a master"
(docs/monitoring.md).

Seen: two masters, no etcd, and no fault. The job trains. `status` of the standby's folder says "waiting
for a sender to start; w0, w1, w2 to be heard from", and has no word of standing by or of another master.
With etcd (`--etcd`) it says "no master is running, or none can answer".

Cause: `RunArgument::status` in crates/cli/src/run_argument.rs asks only the master that posted its address
in the folder, and `Master::status` in crates/master/src/advice.rs reports a standby's own empty view as
the job's.

Control: the leader's folder.
"""

import re
import sys
import time

from _nodes import CONTROL, CORPUS, address, command, main, status

WORKERS = ["w0", "w1", "w2"]


def case(nodes):
    at, etcd = {"m0": address(), "m1": address()}, ["--etcd", nodes.etcd()] if "--etcd" in sys.argv else []
    both = ",".join(at.values())
    for name, listen in at.items():
        nodes.master(name, listen, "--job", "j", "--corpus", CORPUS, "--workers", 3, *etcd)
    nodes.sender("s0", both, "--job", "j")
    for name in WORKERS:
        nodes.worker(name, both, "--job", "j")
    nodes.init(both)
    nodes.train(WORKERS, 0)
    time.sleep(6)
    (asked,) = (name for name, listen in at.items() if bool((status(listen) or {}).get("leads")) == CONTROL)
    text = command("status", nodes.root / asked).stdout
    nodes.train(WORKERS, 1)
    false = re.search(r"^.*(a sender to start|to be heard from|no master is running).*$", text, re.MULTILINE)
    return (
        not false,
        f"the job is well, and `status` says: {false[0]}" if false else "`status` reports no fault",
    )


main(case)
