"""docs/promises.md: when a corpus file changes, the job on it "waits and names it"; docs/corpora.md: index
again, and you have a new job.

If the old job is still up on that machine, its sender deletes the new job's staged copies every second, for
as long as it waits. The new job, which has no fault of its own, reads the storage again and again, and stalls
if staging a few files takes over a second.

Cause: both use one folder (crates/corpus/src/location.rs:82), and every retry calls `keep_only`
(staging/restore.rs:51).
"""

import contextlib
import random
import time

from _rig import CONTROL, Job, command, lines, main, reshuffle
from _store import serving


def case(root):
    rng = random.Random(3)

    def rows(count):
        return lines({"text": rng.randbytes(500).hex()} for _ in range(count)).encode()

    with serving({"0.jsonl": rows(300)}, delay_s=0.4) as store:
        assert command("index", "s3://b").returncode == 0
        with Job(root, "s3://b", workers=6) as old:
            old.parts(0)
            store.objects |= {f"{number}.jsonl": rows(400) for number in range(8)}
            assert command("index", "s3://b").returncode == 0
            with Job(root, "s3://b", workers=6) as new:
                with contextlib.suppress(reshuffle.Error):
                    if CONTROL:
                        old.stop()
                    else:
                        old.parts(1, timeout=3)
                store.bytes_sent, began, done = 0, time.monotonic(), "took"
                try:
                    new.parts(0, timeout=40)
                except reshuffle.Timeout:
                    done = "was not ready after"
                passes = store.bytes_sent / sum(map(len, store.objects.values()))
                return done == "took" and passes <= 1, (
                    f"the new job's first epoch {done} {time.monotonic() - began:.1f} s, "
                    f"and it read the staged corpus {passes:.1f} more times"
                )


main(case)
