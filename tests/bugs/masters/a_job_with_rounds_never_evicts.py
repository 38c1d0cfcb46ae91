"""A job whose disks are smaller than a slice, which is what `--rounds` is for, never evicts a dead worker.

Promise: a worker silent for `--evict-after` "is removed, and the epoch is released without it", unless
that would make slices outgrow `--disk` (docs/promises-in-detail.md). With `--rounds R`, "a disk then needs
2 / R slices and the spare" (docs/grid.md).

Seen: 4 workers, `--rounds 8 --spare 0.25`, and a `--disk` that is half as large again as 3 workers need.
w3 dies. The job waits for ever, and `status` says, wrongly, "cannot evict w3: slices may need 16000000
bytes, and the --disk of w0 is 12000000". After `members remove w3` by hand, the same three disks train on
with no trouble.

Cause: `lack_of_disk` in crates/master/src/director/eviction.rs asks `SizeProfile::ample_disk`, which is
the corpus divided by the workers. It knows nothing of rounds, readers or weights.

Control: the same job with a `--disk` of more than a whole slice.
"""

from concurrent.futures import ThreadPoolExecutor

from _nodes import CONTROL, address, command, main, status, until

import reshuffle

WORKERS, CORPUS = ["w0", "w1", "w2", "w3"], "synthetic:samples=4800,size=10000"


def train(nodes, workers, epoch):
    def one(name):
        with reshuffle.connect(nodes.root / name / "worker.sock", timeout=30) as worker:
            part = worker.epoch(epoch, 60, progress=False)
            for position, _ in enumerate(part):
                part.discard(position)
            return len(part)

    with ThreadPoolExecutor(len(workers)) as pool:
        assert sum(pool.map(one, workers)) == 4800


def case(nodes):
    at = address()
    job = ["--readers", 12, "--rounds", 8, "--spare", 0.25, "--evict-after", "4s"]
    nodes.master("m0", at, "--corpus", CORPUS, "--workers", 4, *job)
    nodes.sender("s0", at, corpus=CORPUS)
    for name in WORKERS:
        nodes.worker(name, at, "--disk", 17_000_000 if CONTROL else 12_000_000)
    train(nodes, WORKERS, 0)

    nodes.kill("w3")
    if until(lambda: status(at)["evicted"] == ["w3"], 20):
        train(nodes, WORKERS[:3], 1)
        return True, "w3 was evicted, and the other three trained on"
    blocked = status(at)["next"]["blocked"]
    assert command("members", at, "remove", "w3").returncode == 0
    train(nodes, WORKERS[:3], 1)
    train(nodes, WORKERS[:3], 2)
    return False, (
        f"w3 was still a member 20 s after it died, with --evict-after 4s ({(blocked or '').split(';')[0]}); once it "
        "was removed by hand, the same disks trained two epochs"
    )


main(case)
