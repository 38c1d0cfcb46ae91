"""Launching again with --replace after a lost machine fails everywhere if the new machine is two seconds
ahead of the survivors.

Promise: "Run the same line again on the machines that you have, with or without new ones", and "add
`--replace` to have `run` stop" the earlier launch (docs/run.md).

Seen: a, b and c train, and c loses power. The line is run with `--replace` on a new machine d, and 2 s
later on a and b. d is taken into the launch that it was to replace, and dies with it: "a later launch of
this job has replaced this one". a and b wait for d until `--launch-timeout`, and exit with 2.

Cause: `Arrival` does not carry `--replace`, so `Running::take_in` (launch/src/rendezvous/running.rs) makes
d the lost machine's successor, and `Launch::run` (launch/src/lib.rs) does not start over when that launch
is replaced.

Control: the earlier launch is killed by hand first. The new one trains.
"""

import time

from _rig import CONTROL, TRAINER, main, until, within  # noqa: F401


def scenario(site):
    site.corpus()
    flags = f"--job j --corpus corpus --launch-timeout 40s --machines 3 --head {site.machine('a')}"

    def start(machine, rank, more=""):
        return site.start(machine, f"reshuffle run {flags} {more} --machine-rank {rank} -- {TRAINER}")

    old = [start(machine, rank) for rank, machine in enumerate("abc")]
    until("three epochs", lambda: min(run.epoch() for run in old) >= 2)
    site.cut("c")
    old[2].kill()
    time.sleep(8)
    if CONTROL:
        old[0].kill()
        old[1].kill()
    d = start("d", 2, "--replace")
    time.sleep(2)
    new = [start("a", 0, "--replace"), start("b", 1, "--replace"), d]

    def trains():
        return all(len(run.epochs()) >= 3 for run in new)

    until("the new launch to train or end", lambda: trains() or all(run.has_ended() for run in new))
    if trains():
        return False, "the new launch trains on a, b and d"
    return True, (
        f"the new launch exited with {[run.code() for run in new]}; d said: {new[2].last('error')}; "
        f"a said: {new[0].last('error')}"
    )


main(scenario)
