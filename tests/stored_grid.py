"""Stores a job with readers, for test_stored_grid.py to resume under every later version.

    make develop && PATH="$PWD/target/venv/bin:$PATH" python tests/stored_grid.py

writes tests/stored/VERSION-grid.tar.gz. Run it whenever stored_state.py is run. The archive holds:

    sources/      the job's first two sources
    up/           the folder of `reshuffle up`: a mixture, after an addition and a drop, stopped in `EPOCH`
    saved.json    the slices of that epoch and two more, checkpoints, and the batches that follow each
"""

import json
import shutil
import tempfile
from itertools import islice
from pathlib import Path

import numpy as np
from torch.utils.data import DataLoader

import reshuffle
import reshuffle.torch
from cluster import PATIENCE_S, Cluster, write_corpus
from stored_state import EPOCH, keys_of, only_key, store

WORKERS = 4
READERS = 8


def job_in(folder, **options):
    sources = ["--source", f"web={folder}/sources/web", "--source", f"books={folder}/sources/books"]
    flags = ["--job", "mixture", "--readers", READERS, "--repeat", "books=1.5", "--seed", 7]
    return Cluster(None, folder / "up", WORKERS, *sources, *flags, **options)


def dataset_of(job, worker, transform):
    return reshuffle.torch.Dataset(
        job.socket(worker), tail="uneven", transform=transform, timeout=PATIENCE_S, local=(0, 1)
    )


def tokens(_key, sample):
    return np.frombuffer(sample, np.uint8).copy()


def stream_of(job):
    return reshuffle.torch.Stream(dataset_of(job, "w0", tokens), reshuffle.pack(length=16, batch_size=2))


def loader_of(job):
    dataset = dataset_of(job, "w1", only_key)
    return reshuffle.torch.EpochLoader(DataLoader(dataset, batch_sampler=dataset.batch_sampler(2 * READERS)))


def batches_of(loader, count):
    """Commits so many batches, and returns them as lists."""
    batches = []
    for batch, mark in islice(loader.marked(), count):
        batches.append(np.asarray(batch).tolist())
        loader.commit(mark)
    return batches


def checkpoint_of(loader, epoch):
    """A state after three batches, and the three that follow it."""
    pairs = list(islice(loader.marked(), 6))
    loader.commit(pairs[2][1])
    following = [np.asarray(batch).tolist() for batch, _ in pairs[3:]]
    return {"epoch": epoch, "state": loader.state_dict(), "next": following}


def listed(job, epoch):
    printed = {name: job.command("slice", "--epoch", epoch, "--worker", name) for name in job.workers}
    return {name: list(map(json.loads, lines.splitlines())) for name, lines in printed.items()}


def leave_up_folder(folder):
    for name, samples in {"web": 90, "books": 30}.items():
        write_corpus(folder / "sources" / name, samples, sample_bytes=40)
    dropped = ["web/class3/3.bin", "books/class0/7.bin"]
    (folder / "keys").write_text("\n".join(dropped))
    with job_in(folder, program=shutil.copy(shutil.which("reshuffle"), folder)) as job:
        job.epoch(0)
        job.command("corpus", "add", "news=synthetic:samples=17,size=40", "--on-disks-only")
        job.command("corpus", "drop", "--keys", folder / "keys", "--on-disks-only")
        stream = checkpoint_of(stream_of(job), 0)
        for epoch in range(1, EPOCH + 1):
            slices = keys_of(job.epoch(epoch))
        loader = loader_of(job)
        loader.set_epoch(EPOCH)
        return {
            "dropped": dropped,
            "slices": [slices, listed(job, EPOCH + 1), listed(job, EPOCH + 2)],
            "stream": stream,
            "loader": checkpoint_of(loader, EPOCH),
        }


def main():
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        store(folder, leave_up_folder(folder), f"{reshuffle.__version__}-grid", "sources", "up")


if __name__ == "__main__":
    main()
