"""One trainer with a plain DataLoader reads an epoch, a tenth of the corpus is dropped, and it reads the
next."""

import itertools
import time

from _job import Job, command
from torch.utils.data import DataLoader

import reshuffle.torch


def epochs_around_a_drop(root, tail, *flags):
    """Returns the seconds of the two epochs, and how many batches of the second took over 1.4 s."""
    job = Job(root / "run", 1, "--corpus", "synthetic:samples=8000,size=4000", "--readers", 8, *flags)
    dataset = reshuffle.torch.Dataset(job.folder("w0") / "worker.sock", tail=tail)

    def train(epoch):
        dataset.set_epoch(epoch)
        keys, times = [], [time.monotonic()]
        for batch in DataLoader(dataset, batch_size=32, collate_fn=list):
            keys += [key for key, _ in batch]
            times.append(time.monotonic())
        return keys, times[-1] - times[0], sum(end - start > 1.4 for start, end in itertools.pairwise(times))

    keys, before_s, _ = train(0)
    (root / "keys").write_text("".join(f"{key}\n" for key in keys[::10]))
    assert command("corpus", job.run, "drop", "--keys", root / "keys").returncode == 0
    return before_s, *train(1)[1:]
