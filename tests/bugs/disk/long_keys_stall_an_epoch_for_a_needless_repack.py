"""With long keys and short samples, a worker rewrites its whole index a few records at a time, while
trainers wait.

Promise: an epoch is released once every member has asked for it and holds its slice. Trainers wait for a
repack only if samples are cut into many pieces and there is no spare (docs/promises-in-detail.md, "The
barrier" and "The disk budget").

Seen: one worker with a spare, a first epoch on an empty disk, samples of one size, none of them cut. With
keys of 3.8 kB the slice is whole after seconds. The worker then logs "putting samples that are in many
pieces together again", and makes thousands of synced steps before the release, so the wait follows the
disk's time for a sync. With 75,000 samples and the default spare it happens in some runs only.

Cause: `Index::take_from_run` (crates/store/src/index.rs) leaves scraps of about 0.2% of the index. The
allowance for them is fixed per sample, so with long keys they pass the spare (`overdraft_bytes`,
crates/worker/src/cache/allowance.rs). To win that back, `Store::move_records` (repack.rs) pushes a gap of
32 KiB through the whole index, which is eight such records for each sync.

Control: the same samples under a short path.
"""

import time

from _job import CONTROL, Job, main

SAMPLES = 40_000


def case(root):
    shard = root.joinpath("corpus", *["d" * 250] * (0 if CONTROL else 15), "tokens.bin")
    shard.parent.mkdir(parents=True)
    shard.write_bytes(b"".join(number.to_bytes(4, "little") for number in range(SAMPLES)))
    flags = ["--corpus", root / "corpus", "--format", "tokens", "--window", 2, "--token-bytes", 2]
    job = Job(root / "run", 1, *flags, "--spare", 1)
    began = time.monotonic()
    assert len(job.worker("w0").epoch(0, 600, progress=False)) == SAMPLES
    waited = time.monotonic() - began
    time.sleep(1)
    tasks, has_repacked = job.status()["workers"][0]["disk_tasks"], "together again" in job.log("w0")
    return (
        not has_repacked or tasks < 1000,
        f"epoch 0 took {waited:.1f} s and {tasks} disk tasks; a repack: {has_repacked}",
    )


main(case)
