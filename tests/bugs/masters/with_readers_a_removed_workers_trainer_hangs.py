"""In a job with `--readers`, the trainers of a removed or evicted worker never get `Removed`. They wait
for ever.

Promise: a worker that is silent for `--evict-after` "is removed, and the epoch is released without it. Its
trainers get `Removed`" (docs/promises-in-detail.md), as do those of one that an operator removes
(docs/python-api.md).

Seen: no fault at all. `members remove w2` exits with 0, and w0 and w1 train on. The trainer on w2, which
is connected and knows the new members, asks for the next epoch and gets no answer: `Timeout` if it gave
one, and by default it hangs.

Cause: `TrainerSessions::answer` in crates/worker/src/trainers/answers.rs returns early while the request
has a ticket, before it looks at `is_removed`. With readers, a ticket ends only by a record check, which
`record_check_to_send` in trainers/mod.rs sends only for a request that is met, or by this worker's vote in
a release. Neither comes.

Control: the same job without `--readers`.
"""

import time

from _nodes import CONTROL, CORPUS, address, command, main

WORKERS = ["w0", "w1", "w2"]


def case(nodes):
    at = address()
    nodes.master("m0", at, "--corpus", CORPUS, "--workers", 3, *([] if CONTROL else ["--readers", 6]))
    nodes.sender("s0", at)
    for name in WORKERS:
        nodes.worker(name, at)
    nodes.train(WORKERS, 0)
    assert command("members", at, "remove", "w2").returncode == 0
    for epoch in 1, 2:
        assert nodes.train(WORKERS[:2], epoch)["w0"]["members"] == WORKERS[:2]
    began = time.monotonic()
    got = nodes.ask(["w2"], 1, timeout=20)["w2"]
    seen = f"the removed worker's trainer got {got.get('error')} after {time.monotonic() - began:.1f} s: {got.get('text')}"
    return got.get("error") == "Removed", seen


main(case)
