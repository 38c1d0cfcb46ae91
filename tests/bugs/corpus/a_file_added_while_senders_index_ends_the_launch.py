"""With several senders and a shared home folder, one file that is added while they index ends a named
job's launch.

Promise: with `--senders N`, "all get the same manifest as one would make alone". "Several processes may
index at once: one does the work and the others wait for it." A job with `--job` is pinned, and so not
stopped by a file that was added (docs/corpora.md).

Seen: two machines share `~/.cache`, as on most clusters. One whole shard comes into the bucket at some
time during indexing, which may take hours. When it is done, all exit with 2: "see different corpora; make
them the same". So a corpus that gains files often cannot be begun at all. `--masters 3` does the same.
With a cache each, it takes a file that comes between their listings.

Cause: `Launch::own_manifest` (crates/launch/src/manifest.rs). The machine that waited for the manifest's
lock lists the corpus again, gets `Changed`, takes the manifest that its own launch has just made for
another job's, and calls `index_anew`. Nothing makes the machines of a launch agree on one listing.

Control: `--senders 1`, with the same new file. The job begins with the files that were listed.
"""

import time

from _rig import CONTROL, Bucket, begin, cache_of, codes, finish, launch, read_by, rows

top = begin()
bucket = Bucket()
for number in range(8):
    bucket.put(f"rows/{number:02}.jsonl", rows(range(100 * number, 100 * number + 100)))


def while_reading(method, key):
    if method == "GET" and key == "rows/03.jsonl":
        time.sleep(2)
        bucket.put("rows/08.jsonl", rows(range(800, 900)))


shared = {**bucket.door(while_reading), **cache_of(top / "home")}
flags = ["--job", "crawl", "--corpus", "s3://data/rows", "--senders", 1 if CONTROL else 2]
job = launch([top / "machine0", top / "machine1"], flags, envs=[shared, shared])
ended = codes(job, 60)
if ended == [0, 0] and len(set(read_by(job))) in (800, 900):
    finish(0, f"the job began, with {len(read_by(job))} samples")
if ended == [2, 2] and "rows/08.jsonl" in bucket.objects:
    finish(1, f"both machines exited with 2: {job[0].last_line}")
finish(2, f"could not judge: {ended}, {job[0].last_line}")
