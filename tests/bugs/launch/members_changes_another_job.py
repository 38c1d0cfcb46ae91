"""docs/monitoring.md: `RUN` is "the `--dir` of `run` on the master's machine". `reshuffle members OLD_DIR
remove w1`, for a job that has ended, removes w1 from ANOTHER job (other seed, other folder) that now has the
port, which under `run` is always 7400, and exits with 0. That job's next epoch is divided anew and w1's
trainer fails.

Cause: run_argument.rs:41, `ask`, lacks the check that `status` makes at line 61.
"""

import json

from _rig import judge, within


def case(site):
    old = site.launch("ab", "--seed", 1)
    site.train(old, 0)
    for run in old:
        run.tell("exit 0")
    assert within(20, lambda: [run.code for run in old] == [0, 0])
    new = [
        site.run(
            host,
            "--machines",
            2,
            "--machine-rank",
            rank,
            "--head",
            "a",
            "--seed",
            2,
            "--dir",
            f"other-{host}",
        )
        for rank, host in enumerate("ab")
    ]
    site.train(new, 0)

    answer = site.reshuffle("a", "members", "disk-a", "remove", "w1")
    members = json.loads(site.reshuffle("a", "status", "other-a", "--json").stdout)["members"]
    return (
        members == ["w0", "w1"],
        f"`members` on the ended job's folder exited with {answer.returncode}; "
        f"the members of the OTHER job are now {members}",
    )


judge(case)
