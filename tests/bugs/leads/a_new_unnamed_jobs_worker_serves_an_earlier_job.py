"""The blank workers of a new job with no name join a leftover master, and give their trainers another
corpus.

Promise: no failure "gives your training the wrong samples" (docs/promises.md), and "nodes may start in any
order" (docs/operating.md).

Seen: an earlier job's master and sender still run on the head. A new job on another corpus is started at
the same address, with empty folders. Its trainers get the earlier job's slices, with no error.

Cause: a worker with no --job and an empty folder is told nothing of its job, and so is just like one of
the earlier job's after a wipe.

Control: the earlier job's master and sender are stopped first.
"""

import time

from _nodes import CONTROL, CORPUS, address, command, main

NEW_CORPUS = "synthetic:samples=100,size=3000"
WORKERS = ["w0", "w1"]


def case(nodes):
    at = address()
    nodes.master("m0", at, "--workers", 2, "--corpus", CORPUS)
    nodes.sender("s0", at)
    for name in WORKERS:
        nodes.worker(name, at)
    old = nodes.train(WORKERS, 0)
    nodes.kill(*(list(nodes.running) if CONTROL else WORKERS))  # the head's nodes are left over
    for name in WORKERS:
        nodes.wipe(name)
    time.sleep(11)

    nodes.master("new-m0", at, "--workers", 2, "--corpus", NEW_CORPUS)
    nodes.sender("new-s0", at, corpus=NEW_CORPUS)
    for name in WORKERS:
        nodes.worker(name, at)
    got = nodes.ask(WORKERS, 0, timeout=20)
    print(nodes.log("new-m0")[-400:], command("status", at).stdout)
    counts = [len(it["keys"]) if "keys" in it else it["error"] for it in got.values()]
    assert counts == [50, 50] or not CONTROL, got
    return (
        got != old,
        f"the trainers of a new job of 100 samples got {counts}; those are the earlier job's slices: {got == old}",
    )


main(case)
