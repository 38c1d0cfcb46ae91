"""Under --transport relay, the documented flags for outliving the master's machine do not.

Promise: to "keep training if the master's machine is lost", add `--masters 3 --senders 3` (docs/run.md).
The promises are the same under every transport (docs/relays.md).

Seen: five machines with those flags. The head loses power and is evicted, the job waits "for a relay to
start", and `run` exits with 2. Nothing warned of it at the start.

Cause: `--relays` stays at 1 (launch/src/flags.rs), and `assignment::roles`
(launch/src/rendezvous/assignment.rs) puts that one on the first master's machine.

Control: `--relays 3` is added. The other four train on.
"""

from _rig import CONTROL, TRAINER, main, until, within


def scenario(site):
    site.corpus(samples=400)
    flags = f"--job j --corpus corpus --transport relay --masters 3 --senders 3 {'--relays 3' * CONTROL}"
    flags += f" --evict-after 6s --launch-timeout 25s --machines 5 --head {site.machine('a')}"
    runs = [
        site.start(m, f"reshuffle run {flags} --machine-rank {r} -- {TRAINER}") for r, m in enumerate("abcde")
    ]
    until("three epochs", lambda: min(run.epoch() for run in runs) >= 2)
    site.cut("a")
    runs[0].kill()
    b, lost_at = runs[1], runs[1].epoch()
    within(80, lambda: b.has_ended() or b.epoch() >= lost_at + 5)
    if b.epoch() >= lost_at + 5:
        return False, f"without the head, {b.members()} went on to epoch {b.epoch()}"
    return (
        True,
        f"without the head, training stood at epoch {b.epoch()}, and `run` exited with {b.code()}: {b.last('error')}",
    )


main(scenario)
