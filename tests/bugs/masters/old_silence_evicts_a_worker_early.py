"""A master that leads a second time counts a worker's silence from its first time, and evicts it early.

Promise: a worker is removed once it has been "silent for `--evict-after`" (docs/operating.md,
docs/promises-in-detail.md). When a worker restarts, "training waits, and gets the same slices"
(docs/promises.md).

Seen: two masters, no etcd, `--evict-after 30s`. w2 is down for 26 s, and in that time m0 stalls and m1
takes over. w2 returns, listing its own machine's m1 first, and all train for several epochs. Later that
machine reboots, for 12 s. m0 takes over, and evicts w2 after about 8 s of silence. Its trainers get
`Removed`, and the next epoch has other slices.

Cause: `Director::start_from` and `update_slots` in crates/master/src/director/record.rs keep
`WorkerSlot::silence` of members when the master takes another's record. It is reset only if the worker
connects to this very master. `count_silence` in director/eviction.rs then adds to the old count, however
long ago that was.

Control: the same, but w2 is not down the first time.
"""

import time

from _nodes import CONTROL, CORPUS, address, main, status, until

WORKERS, EVICT_AFTER_S, REBOOT_S = ["w0", "w1", "w2"], 30, 12


def case(nodes):
    at = {"m0": address(), "m1": address()}
    both = ",".join(at.values())
    for name, listen in at.items():
        nodes.master(
            name,
            listen,
            "--job",
            "j",
            "--corpus",
            CORPUS,
            "--workers",
            3,
            "--evict-after",
            f"{EVICT_AFTER_S}s",
        )
    nodes.init(at["m0"])
    nodes.sender("s0", both, "--job", "j")
    for name in WORKERS:
        nodes.worker(name, both, "--job", "j")
    nodes.train(WORKERS, 0)
    assert status(at["m0"])["leads"]

    if not CONTROL:
        nodes.kill("w2")
    time.sleep(22)
    nodes.pause("m0")
    until(lambda: status(at["m1"])["leads"], 20, "m1 to lead")
    if not CONTROL:
        nodes.worker("w2", f"{at['m1']},{at['m0']}", "--job", "j")
    nodes.train(WORKERS, 1)
    nodes.resume("m0")
    for epoch in 2, 3, 4:
        time.sleep(2)
        assert nodes.train(WORKERS, epoch)["w2"]["members"] == WORKERS

    nodes.kill("m1", "w2")
    went_at = time.monotonic()
    if until(lambda: status(at["m0"])["evicted"], REBOOT_S):
        silent_s = time.monotonic() - went_at
        nodes.start("w2")
        got = nodes.ask(WORKERS, 5)
        return False, (
            f"w2 was evicted after {silent_s:.1f} s of silence, with --evict-after {EVICT_AFTER_S}s; its trainer got "
            f"{got['w2'].get('error')}, and epoch 5 has the members {got['w0'].get('members')}"
        )
    nodes.start("m1")
    nodes.start("w2")
    members = nodes.train(WORKERS, 5)["w0"]["members"]
    return members == WORKERS, f"w2 was back after {REBOOT_S} s, and epoch 5 has the members {members}"


main(case)
