"""One staged copy that cannot be written keeps dropped samples in the sound copies too, and `status` says
nothing.

Promise: "By the release after T their bytes are overwritten on every running worker and in every sender's
staging folder" (docs/recipes.md).

Seen: writes to one of four staged copies fail. After the release of T + 2, most dropped samples of the
other three can still be read. It needs root, and a file system that has `chattr +i`.

Cause: `Follower::erase_dropped` (crates/cli/src/commands/changing_corpus.rs) ends each pass at its first
error, and no release waits for it.

Control: all copies can be written.
"""

import subprocess
import time

from _rig import CONTROL, ROOT, Run, main, need, pinned
from _staged import copies, readable, write_shard


def check():
    shards = {name: write_shard(ROOT / f"data/{name}.tar.gz")[:5] for name in "abcd"}
    with Run(
        ["m"], "--job", "j", "--corpus", ROOT / "data", "--readers", 4, "--manifest", pinned(ROOT / "data")
    ) as job:
        need(
            len(job.keys(0)) == 160 and all(readable("m", it) == 5 for it in shards.values()),
            "the corpus was not staged",
        )
        (bad,) = (path for path, content in copies("m").items() if shards["a"][0][100:164] in content)
        try:
            if not CONTROL:  # every write to it fails from now on
                subprocess.run(["chattr", "+i", bad], check=True)
            job.drop(f"{name}.tar.gz/{it}" for name in shards for it in range(5))
            job.keys(1)
            try:
                job.keys(2, timeout=15), job.keys(3, timeout=15)
            except TimeoutError:
                need(not CONTROL, "no release")
                return False, "the release after T waits for the erasure"
            time.sleep(6)
            left, status = {name: readable("m", it) for name, it in shards.items()}, job.status()
            print(job.said(), status)
        finally:
            subprocess.run(["chattr", "-i", bad])
    return any(left[it] for it in "bcd"), (
        f"after the release of T + 2, so many of each shard's 5 dropped samples can be read: {left}; status names the copy: {bad.name in status}"
    )


main(check)
