"""In a job of three, a dead worker is never evicted if one other worker restarts before `--evict-after` is
over.

Promise: a worker that stops answering is removed after `--evict-after`, and a worker's restart needs
"Nothing" of you (docs/promises.md). The exceptions that the documents make are a master that "hears no
majority", and a worker that is missing "after most of the others have restarted" (docs/troubleshooting.md).

Seen: the master runs throughout, and so does w0. w2 dies, and w1 restarts once, with its disk. The master
hears two of three, only one has restarted, and no data is lost. Yet w2 is never evicted, and the job waits
for an operator.

Cause: `Count::quorum` in crates/agreement/src/quorum.rs counts the dead worker among those that have not
run throughout, so one process of three is no warm quorum, and a cold one needs every name. In a job of
five, two restarts do the same.

Control: w1 does not restart.
"""

import time

from _nodes import CONTROL, CORPUS, address, command, main, status, until

WORKERS = ["w0", "w1", "w2"]


def case(nodes):
    at = address()
    nodes.master("m0", at, "--job", "a", "--corpus", CORPUS, "--workers", 3, "--evict-after", "5s")
    nodes.sender("s0", at)
    for name in WORKERS:
        nodes.worker(name, at, "--job", "a")
    assert command("init", at).returncode == 0
    nodes.train(WORKERS, 0)

    nodes.kill("w2")
    time.sleep(1)
    if not CONTROL:
        nodes.kill("w1")
        nodes.start("w1")
    if until(lambda: status(at)["evicted"] == ["w2"], 25):
        nodes.train(WORKERS[:2], 1)
        return True, "w2 was evicted, and the others trained on"
    return (
        False,
        f"w2 is still a member after 25 s, with --evict-after 5s; blocked: {status(at)['next']['blocked']}",
    )


main(case)
