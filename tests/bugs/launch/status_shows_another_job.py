"""docs/monitoring.md: "Given a folder, both commands also work after the job has ended." `status OLD_DIR`
(and `report OLD_DIR`) shows the epochs of ANOTHER job, if that now has the port, which under `run` is always
7400, and has the same corpus and seed, as the next experiment mostly has.

Cause: run_argument.rs:61 tells jobs apart by their spec alone, and not by run or launch.
"""

import json

from _rig import judge, within


def case(site):
    old = site.run("a")
    for epoch in range(4):
        site.train([old], epoch)
    old.tell("exit 0")
    assert within(20, lambda: old.code == 0)

    def epochs():
        return [
            figures["epoch"]
            for figures in json.loads(site.reshuffle("a", "status", "disk-a", "--json").stdout)["epochs"]
        ]

    assert epochs() == [0, 1, 2, 3]
    site.train([site.run("a", "--dir", "other")], 0)
    return (
        epochs() == [0, 1, 2, 3],
        "the ended job had epochs [0, 1, 2, 3]; while another runs in another folder, "
        f"`status` of its folder gives {epochs()}",
    )


judge(case)
