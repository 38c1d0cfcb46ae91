"""A machine of the job keeps dropped samples for good, if it ran the sender in an earlier launch.

Promise: "By the release after T their bytes are overwritten on every running worker and in every sender's
staging folder" (docs/recipes.md). The page states a former sender's folder as a limit.

Seen: a job is launched again on the same two machines, with their ranks swapped. After a drop and three
releases, all 10 samples can still be read on the former head, where `run` and a worker are running.
Nothing says so.

Cause: only a running sender erases (`Follower::erase_dropped`,
crates/cli/src/commands/changing_corpus.rs), and `run` leaves the staging folder alone on a machine that
has none.

Control: the ranks stay as they were.
"""

import time

from _rig import CONTROL, ROOT, Run, main, need, pinned
from _staged import readable, write_shard


def check():
    samples = write_shard(ROOT / "data/all.tar.gz")[:10]
    line = ["--job", "j", "--corpus", ROOT / "data", "--readers", 4, "--manifest", pinned(ROOT / "data")]
    with Run(["a", "b"], *line) as job:
        need(len(job.keys(0)) == 40 and readable("a", samples) == 10, "the corpus was not staged")
    with Run(["a", "b"] if CONTROL else ["b", "a"], *line) as job:
        job.keys(1)
        job.drop(f"all.tar.gz/{it}" for it in range(10))
        for epoch in (2, 3, 4):
            need(len(job.keys(epoch)) == 30, "the drop did not hold")
        time.sleep(5)
        left = {it: readable(it, samples) for it in "ab"}
    return (
        any(left.values()),
        f"after the release of T + 2, the staging folders of the job's machines hold so many of 10 dropped samples: {left}",
    )


main(check)
