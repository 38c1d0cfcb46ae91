"""After one leftover folder has been seen and emptied, `init` reports an epoch that no disk has, and
founds nothing.

Promise: a named job begins when you found it with `reshuffle init` and all its workers have arrived
(docs/operating.md). Once masters and workers "are all back empty", it waits for `init` (docs/promises.md).

Seen: a job is started afresh under its old name, but the folder of w2 was not emptied. The operator sees
that, and empties it. No folder has a record now, nor has the master's ever had one. Still `init` exits
with 0 and says "the job j is in epoch 1", however often it is run, and no trainer gets an epoch. `status`
advises only `keep --force`, which would revive the old job. Only a restart of the master helps, and
nothing says so.

Cause: `take_request` in crates/master/src/requests.rs ignores `Init` while `has_named_record`, which also
holds for a record that only a worker has shown. `forget_unheld_record`, called in lib.rs, would drop that,
but only after an `init`.

Control: all the folders are emptied at once.
"""

import time

from _nodes import CONTROL, CORPUS, address, main, status

WORKERS = ["w0", "w1", "w2"]


def case(nodes):
    at = address()
    nodes.master("m0", at, "--job", "j", "--corpus", CORPUS, "--workers", 3)
    nodes.sender("s0", at, "--job", "j")
    for name in WORKERS:
        nodes.worker(name, at, "--job", "j")
    nodes.init(at)
    nodes.train(WORKERS, 0)
    nodes.train(WORKERS, 1)

    nodes.kill(*list(nodes.running))
    for name in ["m0", "w0", "w1"] + (["w2"] if CONTROL else []):
        nodes.wipe(name)
    for name in ["m0", "s0", *WORKERS]:
        nodes.start(name)
    time.sleep(2)
    nodes.kill("w2")
    nodes.wipe("w2")
    nodes.start("w2")
    time.sleep(12)
    said, got = nodes.init(at), nodes.ask(WORKERS, 0, timeout=15)["w0"]
    if "keys" in got:
        return True, f"`init` said {said!r}, and trainers got epoch 0"
    return (
        False,
        f"every folder is empty, `init` said {said!r}, and trainers got {got['error']}; {status(at)['next']['blocked']}",
    )


main(case)
