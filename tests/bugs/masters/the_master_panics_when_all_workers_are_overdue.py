"""The master panics if all its workers fall silent together and `--evict-after` is short.

Promise: if half of the workers or more are lost or cut off, "nobody is evicted. The job waits"
(docs/promises-in-detail.md). A flag that cannot work is refused in one line.

Seen: `--evict-after 500ms` is accepted. All workers are paused for 3 s, as when the master's link is cut.
The master exits with 101, "attempt to divide by zero". It takes a time below that after which a worker
counts as silent: 1 s, or 4 s in a job of 4,000 workers.

Cause: until the quorum is missed, silence counts against every member, so all become overdue.
`next_motion` still calls `members_to_evict`, and `lack_of_disk` in crates/master/src/director/eviction.rs
asks for `ample_disk(0)`.

Control: the same pause with `--evict-after 2s`.
"""

import time

from _nodes import CONTROL, CORPUS, address, main, until

WORKERS = ["w0", "w1", "w2"]


def case(nodes):
    at = address()
    nodes.master("m0", at, "--corpus", CORPUS, "--workers", 3, "--evict-after", "2s" if CONTROL else "500ms")
    master = nodes.running["m0"]
    if until(master.poll, 1) == 2 and "--evict-after" in nodes.log("m0"):
        return True, "so short a time is refused"
    nodes.sender("s0", at)
    for name in WORKERS:
        nodes.worker(name, at)
    nodes.train(WORKERS, 0)
    for name in WORKERS:
        nodes.pause(name)
    time.sleep(3)
    if master.poll() is None:
        return True, "the master waits for its workers"
    lines = nodes.log("m0").splitlines()
    panic = next(" ".join(lines[at : at + 2]) for at, line in enumerate(lines) if "panicked" in line)
    return False, f"the master exited with {master.returncode}: {panic}"


main(case)
