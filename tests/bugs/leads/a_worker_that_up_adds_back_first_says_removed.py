"""A trainer that waits for `up` gets Removed from a worker that this very `up` is about to add back.

Promise: started with another --workers, `up` "resets" the members, and nodes "may start in any order"
(docs/operating.md). When a worker restarts, "training waits" (docs/promises.md).

Seen: `up` runs with 3 workers, then 2, then 3. Trainers are started with it, and wait for their sockets.
The one at w2 gets Removed, and the others wait, or get the epoch alone. It is a race, so up to 9 tries are
made.

Cause: `start` (crates/cli/src/cluster/mod.rs) starts the workers before it asks the master to change the
members.

Control: the trainers start once `up` is ready.
"""

from concurrent.futures import ThreadPoolExecutor

from _rig import CONTROL, ROOT, Up, main, need, write_files

import reshuffle


def ask(number, epoch):
    try:
        with reshuffle.connect(ROOT / f"m/up/workers/w{number}/worker.sock", timeout=20) as worker:
            return len(worker.epoch(epoch, 8, progress=False))
    except reshuffle.Error as error:
        return type(error).__name__


def check():
    write_files(ROOT / "data", "s", 240)
    line, seen = ["--job", "j", "--corpus", ROOT / "data"], []
    with ThreadPoolExecutor(3) as pool:
        for epoch in range(20):
            count = 3 - epoch % 2
            early = None if CONTROL else pool.map(ask, range(count), [epoch] * count)
            with Up("m", count, *line):
                seen.append(list(early or pool.map(ask, range(count), [epoch] * count)))
            if "Removed" in seen[-1]:
                break
    need("Removed" in seen[-1] or all(it in ([80] * 3, [120] * 2) for it in seen), str(seen))
    return "Removed" in seen[-1], f"the last of {len(seen)} starts gave {seen[-1]}"


main(check)
