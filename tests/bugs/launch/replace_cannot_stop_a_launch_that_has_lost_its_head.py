"""--replace does nothing to a launch whose head has lost power, so the survivors stand idle for a quarter
of an hour.

Promise: "Run the same line again on the machines that you have ... You need not clean anything up, even if
you lost the head", and "add `--replace` to have `run` stop" the earlier launch (docs/run.md).

Seen: a, b and c train with the default flags, and a loses power. The line is run on b and c with
`--replace`. The old `run`s and their commands stay, and the new ones say "waiting for an earlier launch of
this job to end ... stop it, or give --replace". Only the old launch's own `--launch-timeout` frees the
folders.

Cause: `named::claim` (launch/src/folder/named.rs) can only `ask_to_end` the old launch's masters. Nothing
tells the `run` that holds the folder on the very same machine.

Control: c is lost in the head's place. `--replace` stops the old launch, and the new one trains.
"""

import time

from _rig import CONTROL, TRAINER, main, until, within


def scenario(site):
    site.corpus()

    def launch(machines, more=""):
        flags = (
            f"--job j --corpus corpus --machines {len(machines)} --head {site.machine(machines[0])} {more}"
        )
        return [
            site.start(m, f"reshuffle run {flags} --machine-rank {r} -- {TRAINER}")
            for r, m in enumerate(machines)
        ]

    old = launch("abc")
    until("three epochs", lambda: min(run.epoch() for run in old) >= 2)
    lost = "c" if CONTROL else "a"
    site.cut(lost)
    old.pop("abc".index(lost)).kill()
    time.sleep(10)
    new = launch("abc".replace(lost, ""), "--replace")
    if within(60, lambda: all(len(run.epochs()) >= 3 for run in new)):
        return False, f"--replace has stopped the launch that lost {lost}, and the new one trains"
    alive = sum(not run.has_ended() for run in old)
    return (
        True,
        f"60 s after --replace, the old launch runs on {alive} of 2 survivors, and the new one is {new[0].last('waiting')}",
    )


main(scenario)
