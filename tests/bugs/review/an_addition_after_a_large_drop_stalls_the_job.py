"""After a large drop, a tiny `corpus add` holds up training for as long as the sender erases, with a wrong
cause in `status`.

Promise: added samples "cross the link once", from epoch T on (docs/recipes.md); `status` names what the
job waits for (docs/monitoring.md).

Seen: 100,000 rows are dropped, and an epoch later 100 are added. The next epoch takes 30 s or more, in
place of one. The job says that "a source that was added is being indexed", though it has not begun that.

Cause: one thread, `Follower::run` (crates/cli/src/commands/changing_corpus.rs), both opens additions and
erases drops, and `StagingFolder::erase` (crates/corpus/src/staging/folder.rs) syncs once for each sample.
So the temporary folder must be on a disk.

Control: it drops 20 rows.
"""

import gzip
import os
import time

from _rig import CONTROL, Job, judge, must

import reshuffle

ROWS = 200_000


def write_rows(path, count):
    path.parent.mkdir()
    path.write_bytes(
        gzip.compress("".join(f'{{"t": "{os.urandom(8).hex()}"}}\n' for _ in range(count)).encode())
    )


def trial(root):
    write_rows(root / "corpus/a.jsonl.gz", ROWS)
    write_rows(root / "more/b.jsonl.gz", 100)
    dropped = range(0, 40 if CONTROL else ROWS, 2)
    (root / "keys").write_text("\n".join(f"a.jsonl.gz#{number}" for number in dropped))
    with Job(root / "machines", "--corpus", root / "corpus", "--readers", 4, "--transport", "peers") as job:
        job.keys(0)
        must(job.cache, "corpus", job.run, "drop", "--keys", root / "keys")
        job.keys(1)
        time.sleep(0.5)
        must(job.cache, "corpus", job.run, "add", f"more={root}/more")
        began = time.time()
        try:
            assert len(job.keys(2, timeout=12)) == ROWS - len(dropped) + 100
        except reshuffle.Timeout as error:
            assert "sender" in str(error), error  # noqa: PT017
            return True, str(error)
    return False, f"the epoch with the added rows came after {time.time() - began:.1f} s"


judge(trial)
