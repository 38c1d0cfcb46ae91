"""A launch with standby masters that loses its head trains to the end, and writes no --report, with no
warning.

Promise: `--report`: "At the end, write the page of `reshuffle report` here, on the master's machine"
(`reshuffle run --help`).

Seen: three machines with `--masters 3 --senders 3 --report r.html`. The head loses power, a standby leads,
and both survivors exit with 0. There is no r.html.

Cause: `Session::report_path` (launch/src/session.rs) gives the task to the machine of the first master
alone.

Control: another machine is lost in the head's place. There is a report.
"""

from pathlib import Path

from _rig import CONTROL, TRAINER, CannotJudge, main, until


def scenario(site):
    site.corpus()
    flags = f"--job j --corpus corpus --masters 3 --senders 3 --evict-after 6s --report r.html --machines 3 --head {site.machine('a')}"
    a, b, c = (
        site.start(m, f"reshuffle run {flags} --machine-rank {r} -- {TRAINER}", EPOCHS=15)
        for r, m in enumerate("abc")
    )
    until("three epochs", lambda: min(run.epoch() for run in (a, b, c)) >= 2)
    lost, survivors = (c, (a, b)) if CONTROL else (a, (b, c))
    site.cut("c" if CONTROL else "a")
    lost.kill()
    until("the launch to end", lambda: all(run.has_ended() for run in survivors))
    if any(run.code() for run in survivors):
        raise CannotJudge("the survivors did not finish")
    has_report = Path("r.html").exists()
    return (
        not has_report,
        f"two machines trained to the end and exited with 0, and there is {'a' if has_report else 'no'} report",
    )


main(scenario)
