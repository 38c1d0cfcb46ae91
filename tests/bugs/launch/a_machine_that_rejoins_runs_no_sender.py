"""A machine that reboots and rejoins gets its master back but not its sender, so a later loss of the head
ends the launch.

Promise: `--masters 3 --senders 3` keeps training if the master's machine is lost, and a lost machine
rejoins when its line is run again (docs/run.md).

Seen: three machines with `--masters 2 --senders 2`. b restarts and rejoins, and all three train for ten
epochs. Nothing warns that s1 is gone for good. Then the head loses power: the job waits "for a sender to
start", and `run` exits with 2.

Cause: `Running::take_in` (launch/src/rendezvous/running.rs) gives a successor `Roles::default()`, and
hands on only a master. Senders and relays are lost one by one, and an elastic launch that began with fewer
machines than `--senders` never gets the rest.

Control: b does not restart. b and c train on without the head.
"""

from _rig import CONTROL, TRAINER, main, until, within


def scenario(site):
    site.corpus()
    head = site.machine("a")
    flags = f"--job j --corpus corpus --masters 2 --senders 2 --evict-after 12s --launch-timeout 30s --machines 3 --head {head}"

    def start(machine):
        return site.start(
            machine, f"reshuffle run {flags} --machine-rank {'abc'.index(machine)} -- {TRAINER}"
        )

    a, b, c = map(start, "abc")
    until("three epochs", lambda: min(run.epoch() for run in (a, b, c)) >= 2)
    if not CONTROL:
        b.kill()
        b = start("b")
    until("ten epochs on b", lambda: len(b.epochs()) >= 10 and len(b.members()) == 3)
    senders = [
        it["name"]
        for it in site.status("a", "b")["nodes"]
        if (it["role"], it["presence"].lower()) == ("sender", "live")
    ]
    site.cut("a")
    a.kill()
    lost_at = c.epoch()
    within(80, lambda: c.has_ended() or c.epoch() >= lost_at + 5)
    if c.epoch() >= lost_at + 5:
        return (
            False,
            f"the senders were {senders}, and without the head, {c.members()} went on to epoch {c.epoch()}",
        )
    return True, (
        f"with all three machines in the launch the senders were {senders}; without the head, training stood at epoch "
        f"{c.epoch()}, and `run` exited with {b.code()}: {b.last('error')}"
    )


main(scenario)
