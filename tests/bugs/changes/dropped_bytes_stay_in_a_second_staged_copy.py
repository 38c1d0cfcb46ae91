"""A source that was indexed before it was added is staged twice on the sender, and a drop erases only one
of the copies.

Promise: "By the release after T their bytes are overwritten on every running worker and in every sender's
staging folder" (docs/recipes.md). `reshuffle index` and then a job on that machine share one staged copy
(docs/corpora.md).

Seen: on the sender's machine, an operator checks new compressed shards with `reshuffle index`, adds them,
and later drops 10 of their samples. Three releases and 5 s later, all 10 can still be read in the running
sender's staging folder.

Cause: `AddedSource::staging_path` (program/src/job_corpus.rs) gives the source a folder of its own beside
the one that indexing has filled, and `Follower::erase_dropped` (cli/src/commands/changing_corpus.rs) knows
only that one. The same goes for the folder that a job leaves behind when it is launched on a copy of its
corpus.

Control: `reshuffle index` is given --no-staging.
"""

import io
import random
import tarfile
import time

from _rig import CONTROL, ROOT, Run, cli, main, need, write_files


def readable(samples):
    copies = [it.read_bytes() for it in (ROOT / "m0/cache/reshuffle/staged").rglob("*") if it.is_file()]
    return sum(any(sample[100:164] in copy for copy in copies) for sample in samples)


def check():
    write_files(ROOT / "data", "s", 200)
    (ROOT / "news").mkdir()
    samples = [random.randbytes(30_000) for _ in range(40)]
    with tarfile.open(ROOT / "news/all.tar.gz", "w:gz") as tar:
        for number, sample in enumerate(samples):
            entry = tarfile.TarInfo(f"{number}.bin")
            entry.size = len(sample)
            tar.addfile(entry, io.BytesIO(sample))
    with Run(["m0", "m1"], "--job", "pretrain", "--corpus", ROOT / "data", "--readers", 4) as job:
        job.keys(0)
        cli("index", ROOT / "news", *["--no-staging"] * CONTROL, on="m0")
        job.corpus("add", f"news={ROOT}/news")
        need(len(job.keys(1)) == 240 and readable(samples[:10]) == 10, "the source was not added and staged")
        job.drop(f"news/all.tar.gz/{number}" for number in range(10))
        for epoch in (2, 3, 4):
            need(len(job.keys(epoch)) == 230, "the drop did not hold")
        time.sleep(5)
        left = readable(samples[:10])
    return (
        left,
        f"after the release of T + 2, {left} of 10 dropped samples can be read in the sender's staging folder",
    )


main(check)
