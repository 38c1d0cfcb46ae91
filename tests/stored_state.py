"""Stores what jobs of this version leave behind, for test_stored_state.py to resume under every later one.

    make develop && PATH="$PWD/target/venv/bin:$PATH" python tests/stored_state.py

writes tests/stored/VERSION.tar.gz. Run it for each release that changes a format, and never for one that is
already out. The archive holds:

    corpus/       the samples
    up/           the folder of `reshuffle up`: `ring` through a relay, stopped in `EPOCH`
    a/, b/        the `--dir` of two machines under `reshuffle run`: `lookahead` between peers, likewise
    saved.json    checkpoints that trainers took in that epoch, and the keys that each must go on with
"""

import json
import shutil
import tarfile
import tempfile
from pathlib import Path

from torch.utils.data import DataLoader

import reshuffle
import reshuffle.torch
from cluster import PATIENCE_S, Cluster, Site, in_parallel, status_at, write_corpus
from launches import finish, train

STORED = Path(__file__).parent / "stored"
EPOCH = 3
WORKERS = 6
MACHINES = "ab"
BATCH = 4


def only_key(key, _sample):
    return key


def dataset_of(cluster, worker):
    return reshuffle.torch.Dataset(
        cluster.socket(worker), tail="pad", transform=only_key, timeout=PATIENCE_S, local=(0, 1)
    )


def loader_of(cluster, worker):
    return reshuffle.torch.EpochLoader(DataLoader(dataset_of(cluster, worker), BATCH))


def train_on_one_batch(loader):
    next(iter(loader))
    loader.commit(1)


def keys_of(parts):
    return {name: list(part.keys) for name, part in parts.items()}


def keys_on(machines, epoch):
    """What each machine's trainer reads under `reshuffle run`."""
    for machine in machines:
        machine.tell(epoch)
    return [[key for key, _ in machine.answer()["samples"]] for machine in machines]


def leave_up_folder(folder):
    # cluster.json names the program, and should not name the checkout.
    program = shutil.copy(shutil.which("reshuffle"), folder)
    with Cluster(folder / "corpus", folder / "up", WORKERS, "--seed", 7, program=program) as cluster:
        for epoch in range(EPOCH + 1):
            slices = keys_of(cluster.epoch(epoch))

        dataset = dataset_of(cluster, "w0")
        dataset.set_epoch(EPOCH)
        loader = loader_of(cluster, "w1")
        loader.set_epoch(EPOCH)
        train_on_one_batch(loader)
        rest = reshuffle.checkpoint(cluster.workers, BATCH)
        printed = in_parallel(
            lambda name: cluster.command(
                "slice", "--epoch", EPOCH, "--worker", name, "--checkpoint", rest, "--members", "w0,w1"
            ),
            ["w0", "w1"],
        )
        return {
            "slices": slices,
            "dataset": dataset.state_dict(consumed=BATCH),
            "loader": loader.state_dict(),
            "checkpoint": rest,
            "rest": {f"w{at}": list(map(json.loads, lines.splitlines())) for at, lines in enumerate(printed)},
        }


def leave_run_folders(folder, corpus):
    site = Site(folder)
    try:
        machines = site.launch(MACHINES)
        for epoch in range(EPOCH + 1):
            train(machines, epoch, corpus)
        slices = keys_on(machines, EPOCH)
        finish(machines)
        return slices
    finally:
        site.close()


def unless_log(entry):
    return None if entry.name.endswith(".log") else entry


def store(folder, saved, stem, *names):
    (folder / "saved.json").write_text(json.dumps(saved))
    with tarfile.open(STORED / f"{stem}.tar.gz", "w:gz") as archive:
        for name in (*names, "saved.json"):
            archive.add(folder / name, name, filter=unless_log)


def unpack(stem, folder):
    """Returns what the archive has in saved.json."""
    with tarfile.open(STORED / f"{stem}.tar.gz") as archive:
        # Python takes no `filter=` before 3.10.12 and 3.11.4, and Debian 12 has 3.11.2.
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)
        archive.extractall(folder)
    return json.loads((folder / "saved.json").read_text())


def moved_from(run):
    """The flag with which the job in this folder of `up` goes on, since unpacking moves its manifest."""
    return ["--moved-from", status_at(run)["corpus"]["pinned"]]


def main():
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        # A multiple of the workers, so that no dataset pads its slice.
        corpus = write_corpus(folder / "corpus", samples=17 * WORKERS, sample_bytes=40)
        saved = {"up": leave_up_folder(folder), "run": leave_run_folders(folder, corpus)}
        store(folder, saved, reshuffle.__version__, "corpus", "up", *MACHINES)


if __name__ == "__main__":
    main()
