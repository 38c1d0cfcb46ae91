"""With etcd and a standby, a job that has lost half of its workers is shown as blocked only a third of the
time.

Promise: if half of the workers or more are lost, "the job waits, and `status` gives the command with which
you can go on without them" (docs/promises-in-detail.md), after `--evict-after` (docs/promises.md).
`reshuffle_blocked` is "1 while the job waits for you" (docs/monitoring.md).

Seen: two of four workers die. The masters pass the lease to and fro every 10 s for as long as that lasts.
Long after `--evict-after`, about two `status` calls of three show `blocked: null` and no command.

Cause: `Master::should_yield` in crates/master/src/lib.rs hands the lease on after 10 s. Each time in
office is a new `Master`, and `obstacle_to_deciding` in advice.rs counts `ADVISE_EARLY_WITHIN`, 7 s, from
its start.

Control: the same with one master.
"""

import time

from _nodes import CONTROL, CORPUS, address, main, status

WORKERS = ["w0", "w1", "w2", "w3"]


def case(nodes):
    etcd, at = nodes.etcd(), {name: address() for name in (["m0"] if CONTROL else ["m0", "m1"])}
    masters = ",".join(at.values())
    for name, listen in at.items():
        nodes.master(
            name,
            listen,
            "--job",
            "j",
            "--corpus",
            CORPUS,
            "--workers",
            4,
            "--etcd",
            etcd,
            "--evict-after",
            "10s",
        )
    nodes.sender("s0", masters, "--job", "j")
    for name in WORKERS:
        nodes.worker(name, masters, "--job", "j")
    nodes.init(masters)
    nodes.train(WORKERS, 0)

    nodes.kill("w2", "w3")
    time.sleep(13)
    answers, end = [], time.monotonic() + 32
    while time.monotonic() < end:
        shown = status(masters)
        answers.append(bool(shown) and "remove w2 w3" in (shown["next"]["blocked"] or ""))
        time.sleep(0.5)
    return sum(answers) >= 0.85 * len(
        answers
    ), f"after --evict-after, {sum(answers)} of {len(answers)} `status` calls gave the command"


main(case)
