"""With readers, the master evicts a worker although the others' disks cannot take its share, and the job
is stuck.

Promise: of slices that outgrow `--disk`, "No eviction is made that would cause this"
(docs/promises-in-detail.md). The job then carries on when the lost worker returns (docs/monitoring.md).

Seen: 4 workers with `--readers 4`, and a `--disk` of 1.6 slices. w3 is down for longer than
`--evict-after`, and is evicted. One of the others now has two readers, which do not fit, so no epoch is
released. When w3 is back, the job stays blocked.

Cause: `lack_of_disk` in crates/master/src/director/eviction.rs asks `SizeProfile::ample_disk`, which is
the corpus divided evenly by the workers. But a worker gets whole readers.

Control: the same job with no readers and a `--disk` of 1.2 slices, which is as much too small for three
workers.
"""

import time

from _nodes import CONTROL, address, main, status

WORKERS, CORPUS = ["w0", "w1", "w2", "w3"], "synthetic:samples=400,size=10000"


def case(nodes):
    at = address()
    nodes.master(
        "m0",
        at,
        "--corpus",
        CORPUS,
        "--workers",
        4,
        "--evict-after",
        "4s",
        *([] if CONTROL else ["--readers", 4]),
    )
    nodes.sender("s0", at, corpus=CORPUS)
    for name in WORKERS:
        nodes.worker(name, at, "--disk", 1_200_000 if CONTROL else 1_600_000)
    nodes.train(WORKERS, 0)
    nodes.train(WORKERS, 1)

    nodes.kill("w3")
    time.sleep(9)
    nodes.start("w3")
    got = nodes.ask(WORKERS, 2, timeout=15)
    if all("keys" in it for it in got.values()):
        return True, "w3 stayed a member, and the job went on when it was back"
    shown = status(at)
    assert shown["evicted"] == ["w3"], (got, shown["next"])
    errors = {name: it.get("error") for name, it in got.items()}
    return (
        False,
        f"w3 was evicted; it is back, and trainers get {errors}; blocked: {shown['next']['blocked']}",
    )


main(case)
