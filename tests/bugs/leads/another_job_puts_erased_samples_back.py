"""Another job on the same corpus puts erased samples back into a running sender's staging folder.

Promise: "By the release after T their bytes are overwritten on every running worker and in every sender's
staging folder" (docs/recipes.md).

Seen: 10 dropped samples are erased. A trial on the same machine and corpus reads one epoch, and ends. All
10 are in the first job's staging folder again, and are still there when that job has ended.

Cause: jobs on one corpus share a staging folder. To the second the zeros are damage, so `changed`
(crates/corpus/src/reader.rs) has the file staged again. `Follower::erase_dropped` runs again only at the
first job's next goal.

Control: the trial runs on another machine.
"""

import time

from _rig import CONTROL, ROOT, Run, main, need, pinned, until
from _staged import readable, write_shard


def check():
    samples = write_shard(ROOT / "data/all.tar.gz")[:10]
    line = ["--corpus", ROOT / "data", "--readers", 4]
    with Run(["m"], "--job", "pretrain", *line, "--manifest", pinned(ROOT / "data")) as job:
        need(len(job.keys(0)) == 40 and readable("m", samples) == 10, "the corpus was not staged")
        job.drop(f"all.tar.gz/{it}" for it in range(10))
        job.keys(1), job.keys(2)
        until(lambda: not readable("m", samples), "the erasure")
        time.sleep(2)
        with Run(["other" if CONTROL else "m"], "--job", "trial", *line) as other:
            need(len(other.keys(0)) == 40, "the other job's epoch is not whole")
            print(other.said())
        time.sleep(5)
        left = readable("m", samples)
    return (
        left,
        f"{left} of 10 erased samples are back in the running sender's staging folder, and {readable('m', samples)} after its job's end",
    )


main(check)
