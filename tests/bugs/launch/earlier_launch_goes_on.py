"""docs/promises.md: "However many masters run, trainers see one membership for each release"; its known
limit: "With no etcd, an earlier launch that still runs goes on by itself". Machine c leaves a launch of a, b,
c and is launched with d. The network is whole, and c's folder knows the old launch, yet that evicts c and
goes on, so epoch 1 has two memberships and two sets of trainers.

Cause: nothing asks or tells the old launch (launch/rendezvous/protocol.rs:123 keeps no address). With
`partitioned` the two are cut off from each other at first, and only what follows the heal is judged.
`control` has an etcd.
"""

import subprocess
import sys

from _rig import judge, sh, within


def release(runs, epoch, seconds):
    """The members that this launch releases the epoch for, if it does."""
    for run in runs:
        run.tell(f"epoch {epoch}")
    answers = [run.answer(seconds if run is runs[0] else 2) for run in runs]
    return answers[0] and answers[0]["members"]


def case(site):
    flags, epoch = ["--evict-after", "8s"], 1
    if "control" in sys.argv:
        url = "http://10.9.0.100:2379"
        subprocess.Popen(
            ["etcd", "--listen-client-urls", url, "--advertise-client-urls", url], stderr=subprocess.DEVNULL
        )
        flags += ["--etcd", url]
    a, b, c = site.launch("abc", *flags)
    site.train([a, b, c], 0)

    def routes(verb):
        return [
            sh(f"ip route {verb} blackhole 10.9.0.1; ip route {verb} blackhole 10.9.0.2", site.machine(host))
            for host in "cd"
        ]

    if "partitioned" in sys.argv:
        routes("add")
    c.process.terminate()
    assert within(15, lambda: c.code is not None), "c's run did not stop"
    new = site.launch("cd", *flags)
    if "partitioned" in sys.argv:
        print(
            "while cut off: the new launch released epoch 1 for",
            release(new, 1, 20),
            "and the old for",
            release([a, b], 1, 20),
        )
        routes("del")
        within(30, lambda: a.code is not None or new[0].code is not None)
        epoch = 2
    # Either may give way: the old launch may be ended, or the new one refused.
    ours, theirs = release(new, epoch, 25), release([a, b], epoch, 25)
    assert ours or theirs, "neither launch goes on"
    return (
        not (ours and theirs),
        f"with the network whole, the new launch released epoch {epoch} for {ours}, "
        f"and the old one for {theirs}",
    )


judge(case)
