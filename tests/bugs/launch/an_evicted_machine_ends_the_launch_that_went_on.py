"""A machine whose worker hangs is evicted, the others train on, and then that machine ends the launch on
all of them.

Promise: with `--masters 2` or more, `--etcd` or `MIN:MAX`, a launch evicts a silent machine and keeps
training without it. It exits over a paused process only if "nothing moves for `--launch-timeout`"
(docs/run.md).

Seen: four machines, `--masters 3 --senders 3`. The worker of d, which runs no other node, is paused. It is
evicted, and a, b and c train for dozens of epochs. At `--launch-timeout` all three stop their commands and
exit with 2: "on d: no master has heard this machine's worker". With the default times that is five minutes
after the eviction. Under `MIN:MAX` the same happens if the machine has a standby master or one of several
senders.

Cause: `Stalls::reasons` (launch/src/stall.rs) makes d report `Stage::Broken`. `Running::last_word`
(launch/src/rendezvous/running.rs) takes every machine of a fixed launch, and every one with any role, for
vital, though it is no member any more.

Control: all of d is paused, and not only its worker. The others train on.
"""

import os
import signal

from _rig import CONTROL, TRAINER, main, until, within


def scenario(site):
    site.corpus()
    head = site.machine("a")
    flags = f"--job j --corpus corpus --masters 3 --senders 3 --evict-after 6s --launch-timeout 25s --machines 4 --head {head}"
    a, b, c, d = (
        site.start(m, f"reshuffle run {flags} --machine-rank {r} -- {TRAINER}") for r, m in enumerate("abcd")
    )
    until("three epochs", lambda: min(run.epoch() for run in (a, b, c, d)) >= 2)
    if CONTROL:
        d.signal_all(signal.SIGSTOP)
    else:
        os.kill(d.node("worker"), signal.SIGSTOP)
    until("the eviction of w3", lambda: a.members() == ["w0", "w1", "w2"])
    evicted_at = a.epoch()
    if not within(45, a.has_ended):
        return (
            False,
            f"w3 was evicted in epoch {evicted_at}, and 45 s later the others are in epoch {a.epoch()}",
        )
    within(10, lambda: b.has_ended() and c.has_ended())
    return True, (
        f"w3 was evicted in epoch {evicted_at}; the others trained on to epoch {a.epoch()}, and then exited with "
        f"{[run.code() for run in (a, b, c)]}: {a.last('error')}"
    )


main(scenario)
