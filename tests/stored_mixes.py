"""Stores a job on a view, with mixes and a takedown, for test_stored_mixes.py to resume under later versions.

    make develop && PATH="$PWD/target/venv/bin:$PATH" python tests/stored_mixes.py

writes tests/stored/VERSION-mixes.tar.gz. Run it whenever stored_state.py is run. The archive holds:

    sources/      the two sources
    kept/         their manifest, the view and the takedown
    up/           the folder of `reshuffle up`: `peers`, stopped in `EPOCH`, where the second mix begins
    saved.json    the slices of that epoch and two more, a checkpoint, and the batches that follow it
"""

import shutil
import tempfile
from pathlib import Path

import reshuffle
from cluster import Cluster, output_of, write_corpus
from stored_grid import READERS, WORKERS, checkpoint_of, listed, loader_of
from stored_state import EPOCH, keys_of, store

SOURCES = {"web": 150, "books": 60}
BLOCKED = ["web/class1/1.bin", "books/class2/2.bin"]
TAKEN_DOWN = ["web/class3/3.bin", "books/class0/7.bin"]


def corpus_flags(folder):
    sources = [word for name in SOURCES for word in ("--source", f"{name}={folder}/sources/{name}")]
    return [*sources, "--manifest", folder / "kept/manifest"]


def job_in(folder, run="up", *more, **options):
    mixes = ["--epoch-samples", 128, "--mix", "web=3,books=1", "--mix", f"web=1,books=1@{EPOCH}ep"]
    flags = ["--job", "mixes", "--view", "good", "--readers", READERS, "--transport", "peers", "--seed", 7]
    return Cluster(None, folder / run, WORKERS, *corpus_flags(folder), *flags, *mixes, *more, **options)


def leave_up_folder(folder):
    for name, samples in SOURCES.items():
        write_corpus(folder / "sources" / name, samples, sample_bytes=40 + len(name))
    keys = folder / "keys"
    keys.write_text("\n".join(BLOCKED))
    output_of("index", *corpus_flags(folder), "--block", keys, "--view", "good")
    keys.write_text("\n".join(TAKEN_DOWN))
    output_of("takedown", "--manifest", folder / "kept/manifest", "--keys", keys)
    with job_in(folder, program=shutil.copy(shutil.which("reshuffle"), folder)) as job:
        for epoch in range(EPOCH + 1):
            slices = keys_of(job.epoch(epoch))
        loader = loader_of(job)
        loader.set_epoch(EPOCH)
        return {
            "slices": [slices, listed(job, EPOCH + 1), listed(job, EPOCH + 2)],
            "loader": checkpoint_of(loader, EPOCH),
        }


def main():
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        store(folder, leave_up_folder(folder), f"{reshuffle.__version__}-mixes", "sources", "kept", "up")


if __name__ == "__main__":
    main()
