"""docs/run.md: `run` works "with the static or the c10d rendezvous". Under c10d, a launch that is typed while
the earlier one is still stopping says that it waits "for the launch that is running at the head to end".

That ends, and it waits on until --launch-timeout, since nobody is the head now.

Cause: launch/prepare.rs:107 tries the port once if machines have no ranks. `control` ends the earlier launch
first.
"""

import sys

from _rig import judge, within


def case(site):
    def launch():
        return [
            site.run(
                host,
                "--launch-timeout",
                "30s",
                PET_NNODES=2,
                PET_RDZV_BACKEND="c10d",
                PET_RDZV_ENDPOINT="a:29400",
            )
            for host in "ab"
        ]

    site.train(old := launch(), 0)
    if "control" not in sys.argv:
        new = launch()
        assert within(15, lambda: new[0].said("waiting for") or new[0].code is not None)
    for run in old:
        run.tell("exit 0")
    assert within(15, lambda: all(run.code == 0 for run in old))
    if "control" in sys.argv:
        new = launch()
    if new[0].code:
        return True, "the head's machine refused the new launch at once"
    for run in new:
        run.tell("epoch 1")
    has_started = all([new[0].answer(40), new[1].answer(2)])
    return (
        has_started,
        f"the new launch started once the old had ended: {has_started}; its last line: "
        f"{new[0].log.read_text().splitlines()[-1][:90]!r}",
    )


judge(case)
