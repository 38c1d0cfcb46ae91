"""The release after a drop does not wait for the sender's erasure, which is slow, so dropped samples stay
in the staging folder.

Promise: "By the release after T their bytes are overwritten on every running worker and in every sender's
staging folder" (docs/recipes.md).

Seen: with no fault, 40,000 of the 80,000 samples of compressed shards are dropped. Epochs T and T + 1 are
released and read, and the job ends. Most of the dropped samples are still in the sender's staging folder,
and stay there. Nothing says so.

Cause: `Follower::erase_dropped` (cli/src/commands/changing_corpus.rs) runs on a thread that no release,
status or exit waits for, and `StagingFolder::erase` (corpus/src/staging/folder.rs) syncs the file once for
every sample. A worker, by contrast, is not ready until it has erased.

Control: 10 samples are dropped.
"""

import io
import json
import random
import re
import tarfile

from _rig import CONTROL, ROOT, Run, main, need

SHARDS, EACH = 8, 10_000


def staged():
    """The samples whose mark compression has left as it was."""
    found = set()
    for path in (ROOT / "m0/cache").rglob("*.samples"):
        found.update(map(int, re.findall(rb"<(\d{6})>", path.read_bytes())))
    return found


def check():
    (ROOT / "data").mkdir()
    for shard in range(SHARDS):
        with tarfile.open(
            ROOT / f"data/{shard}.tar.gz", "w:gz", compresslevel=1, format=tarfile.USTAR_FORMAT
        ) as tar:
            for number in range(shard * EACH, (shard + 1) * EACH):
                body = random.randbytes(750) + b"<%06d>" % number + random.randbytes(750)
                entry = tarfile.TarInfo(f"{number:06}.bin")
                entry.size = len(body)
                tar.addfile(entry, io.BytesIO(body))
    with Run(["m0", "m1"], "--job", "pretrain", "--corpus", ROOT / "data", "--readers", 4) as job:
        key_of = {int(key[-6:]): key for key in job.keys(0)}
        visible = sorted(staged())
        need(len(visible) > 1000, f"only {len(visible)} samples can be seen in the staging folder")
        gone = set(random.sample(visible, 10) if CONTROL else random.sample(sorted(key_of), len(key_of) // 2))
        first = json.loads(job.drop(key_of[it] for it in gone).stdout)["from_epoch"]
        for epoch in (first, first + 1):
            need(len(job.keys(epoch)) == len(key_of) - len(gone), "the drop did not hold")
    left = gone & staged()
    return left, (
        f"{len(gone)} samples were dropped, of which {len(gone.intersection(visible))} could be read in the staging folder; "
        f"after epoch T + 1 and the job's end, {len(left)} still can"
    )


main(check)
