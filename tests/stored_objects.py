"""Pickles datasets and loaders whole, for test_stored_objects.py to load under every later version.

Checkpoints hold such objects, as when Lightning's `save_hyperparameters` finds a loader among the arguments.

    make develop && PATH="$PWD/target/venv/bin:$PATH" python tests/stored_objects.py

writes tests/stored/VERSION-objects.tar.gz. Run it whenever stored_state.py is run. The archive holds:

    corpus/       the samples
    up/           the folder of `reshuffle up`
    objects.pt    what `make_objects` returns, as `torch.save` wrote it
    saved.json    the keys that each of them must give
"""

import shutil
import tempfile
from itertools import islice
from pathlib import Path

import torch
from torch.utils.data import DataLoader

import reshuffle
from cluster import Cluster, write_corpus
from reshuffle.torch import Dataset, EpochLoader, Stream, ValidationDataset, ValidationLoader
from stored_state import store


def job_in(folder, **options):
    return Cluster(folder / "corpus", folder / "up", 1, "--validation", "class1/*", **options)


def make_objects(socket):
    def loader():
        return DataLoader(Dataset(socket, tail="pad", discard=False), 4)

    (begun := EpochLoader(loader())).set_epoch(0)
    begun.commit(next(begun.marked())[1])
    return {
        "plain": loader(),
        "new": EpochLoader(loader()),
        "begun": begun,
        "stream": Stream(Dataset(socket, tail="uneven", discard=False)),
        "split": DataLoader(ValidationDataset(socket), 2),
        "validation": ValidationLoader(DataLoader(ValidationDataset(socket), 2)),
    }


def first_keys(objects):
    for it in objects["plain"].dataset, objects["new"], objects["begun"]:
        it.set_epoch(0)
    keys = {name: [item[0] for item in islice(it, 2)] for name, it in objects.items()}
    objects["stream"].close()
    return {name: [it if isinstance(it, str) else list(it) for it in found] for name, found in keys.items()}


def main():
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        write_corpus(folder / "corpus", samples=40, sample_bytes=40)
        with job_in(folder, program=shutil.copy(shutil.which("reshuffle"), folder)) as job:
            torch.save(make_objects(job.socket("w0")), folder / "objects.pt")
            saved = first_keys(torch.load(folder / "objects.pt", weights_only=False))
        store(folder, saved, f"{reshuffle.__version__}-objects", "corpus", "up", "objects.pt")


if __name__ == "__main__":
    main()
