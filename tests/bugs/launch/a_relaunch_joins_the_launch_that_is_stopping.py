"""Stopping a job and launching it again fails everywhere if rank 0 is still saving its checkpoint.

Promise: "the new launch waits for the earlier one to end", and "if you launch the same line again, the job
resumes" (docs/run.md).

Seen: all three machines get SIGTERM. The commands on b and c exit at once, and that on a takes 15 s to
save. The same line is run on all three. a waits for its folder, but b and c are taken into the old launch,
start their commands before the checkpoint is written, and exit with 2 when the old head leaves. a then
waits for them until `--launch-timeout`, and exits with 2.

Cause: a head that was told to stop stays at `Stage::Running` (`Session::await_command`,
launch/src/session.rs), so `Running::take_in` (launch/src/rendezvous/running.rs) takes the new launch's
machines for lost ones that return.

Control: the line is run again only once a has saved. The new launch trains.
"""

import signal

from _rig import CONTROL, TRAINER, main, until


def scenario(site):
    site.corpus()
    flags = f"--job j --corpus corpus --launch-timeout 40s --machines 3 --head {site.machine('a')}"

    def launch():
        line = f"reshuffle run {flags} --machine-rank {{}} -- {TRAINER}"
        return [site.start(m, line.format(rank), SAVE_S=0 if rank else 15) for rank, m in enumerate("abc")]

    old = launch()
    until("three epochs", lambda: min(run.epoch() for run in old) >= 2)
    for run in old:
        run.process.send_signal(signal.SIGTERM)
    until("the old launch to end", lambda: all(run.has_ended() for run in old[0 if CONTROL else 1 :]))
    new = launch()

    def trains():
        return all(len(run.epochs()) >= 3 for run in new)

    until("the new launch to train or end", lambda: trains() or all(run.has_ended() for run in new))
    if trains():
        return False, "the new launch trains on all three machines"
    return True, (
        f"the new launch exited with {[run.code() for run in new]}; b said: {new[1].last('error')}; "
        f"a said: {new[0].last('error')}"
    )


main(scenario)
