"""A new job with no name takes on an earlier job's record, if half of that job's worker folders are left.

Promise: the slices "together are the whole corpus", and "depend only on the job's settings" and your
changes (docs/promises.md). docs/operating.md states this as a limit of unnamed jobs.

Seen: an earlier job has dropped 60 of 240 samples. A new one is started by hand, with an empty master at
another address. One of its two workers' folders was not emptied. Its epoch 0 has 180 samples.

Cause: an unnamed job is known only by its settings (crates/cli/src/commands/master/identity.rs), so a new
master is just like a replacement that has lost its disk.

Control: both folders are emptied.
"""

from _nodes import CONTROL, CORPUS, address, command, main

WORKERS = ["w0", "w1"]


def case(nodes):
    def start():
        at = address()
        nodes.master("m0", at, "--workers", 2, "--corpus", CORPUS, "--readers", 4)
        nodes.sender("s0", at)
        for name in WORKERS:
            nodes.worker(name, at)
        return at

    at = start()
    (nodes.root / "keys").write_text("\n".join(nodes.train(WORKERS, 0)["w0"]["keys"][:60]) + "\n")
    assert command("corpus", at, "drop", "--keys", nodes.root / "keys").returncode == 0
    nodes.train(WORKERS, 1), nodes.train(WORKERS, 2)
    nodes.kill(*list(nodes.running))
    for name in ["m0", "w0", *["w1"] * CONTROL]:
        nodes.wipe(name)
    at = start()
    got = nodes.ask(WORKERS, 0, timeout=25)
    print(command("status", at).stdout)
    if errors := [it["error"] for it in got.values() if "error" in it]:
        assert not CONTROL, got
        return True, f"the new job did not begin by itself: {errors}"
    count = len({key for it in got.values() for key in it["keys"]})
    return (
        count == 240,
        f"epoch 0 of a new job, from which nobody has dropped anything, has {count} of the corpus's 240 samples",
    )


main(case)
