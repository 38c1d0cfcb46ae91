"""Promise (S104, S46; run.md): under MIN:MAX a machine that "comes back, is added, unless you removed it
yourself".

What happens: `members remove w2` exits with 0 while that machine is unreachable. It reboots, and its line
runs again on the same folder. w2 is a member again, in the same launch. --control has the machine come
back with no reboot, and it stays out.
Cause: a new `run` has a new JoiningId; `Newcomers::request` (launch/src/newcomers.rs) and
master/src/roster.rs keep out only joinings from before the removal.
tests/test_launch.py::test_a_newcomer_that_was_removed_leaves_and_may_come_again asserts this, so the test
and the guide disagree.
"""

from _rig import CONTROL, TRAINER, CannotJudge, main, until, within


def scenario(site):
    site.corpus()
    head = site.machine("a")

    def start(m):
        return site.start(
            m,
            f"reshuffle run --job j --corpus corpus --machines 2:3 --machine-rank {'abc'.index(m)} --head {head} --evict-after 60s -- {TRAINER}",
        )

    runs = [start(m) for m in "abc"]
    until("training", lambda: all(it.epoch() >= 1 for it in runs))
    site.cut("c")
    said = site.ask(f"members {head}:7400 remove w2")
    if said.returncode:
        raise CannotJudge(said.stderr)
    until("two members", lambda: runs[0].members() == ["w0", "w1"])
    if not CONTROL:
        runs[2].kill()
    site.heal("c")
    if not CONTROL:
        start("c")
    is_back = within(20, lambda: "w2" in (site.status("a") or {}).get("members", []))
    return is_back, f"remove printed {said.stdout!r}; the members are now {site.status('a')['members']}"


main(scenario)
