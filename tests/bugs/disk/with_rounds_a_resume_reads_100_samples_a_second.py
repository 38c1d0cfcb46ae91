"""With `--rounds`, a trainer that restarts from a checkpoint gets its samples back one at a time, about
100 a second.

Promise: after a "restart from a checkpoint", "only what you read again is fetched, ahead of the loader"
(docs/idle-time.md); "a discarded sample that is read again is fetched [...] with a few of those that
follow it" (docs/ARCHITECTURE.md); with rounds "training code does not change" (docs/grid.md).

Seen: one of two trainers saves a checkpoint a fifth into an epoch, reads on to the half, ends, and
resumes. Each sample between the two points is then fetched and synced alone, after a pause of at least 10
ms, whatever the link and the disk can do. That is some fifty to a hundred times slower than the first
reading. The pause grows by 1 s for each million samples on the disk.

Cause: `Discards::read_again` (crates/worker/src/trainers/discards.rs) returns at once if the plan has
rounds, and the read-ahead that stands in for it, in `Rounds::admit` (trainers/rounds.rs), skips every
discarded position but the one that is asked for. `Fetcher::poll` then lists that one sample only after
`pause_between_passes`.

Control: the same job and resume with `--rounds 1`.
"""

import threading
import time

from _job import CONTROL, Job, main
from torch.utils.data import DataLoader

import reshuffle.torch

SAMPLES, BATCH = 25_600, 32
SAVED_AT, ENDED_AT = 80, 200


def loader_of(job):
    dataset = reshuffle.torch.Dataset(job.folder("w0") / "worker.sock", tail="drop")
    return reshuffle.torch.EpochLoader(DataLoader(dataset, batch_size=BATCH, collate_fn=list))


def case(root):
    corpus = f"synthetic:samples={SAMPLES},size=4000"
    job = Job(
        root / "run", 2, "--corpus", corpus, "--readers", 8, "--spare", 0.25, "--rounds", 1 if CONTROL else 8
    )
    threading.Thread(target=job.read, args=["w1", 0], daemon=True).start()
    loader, first = loader_of(job), []
    loader.set_epoch(0)
    for n, batch in enumerate(loader, 1):
        loader.commit(n)
        first += [key for key, _ in batch] * (n > SAVED_AT)
        if n == SAVED_AT:
            state, began = loader.state_dict(), time.monotonic()
        if n == ENDED_AT:
            break
    first_s = time.monotonic() - began
    time.sleep(1)

    loader, again = loader_of(job), []
    loader.load_state_dict(state)
    loader.set_epoch(0)
    tasks_before, began = job.status()["workers"][0]["disk_tasks"], time.monotonic()
    for batch in loader:
        again += [key for key, _ in batch]
        if len(again) == len(first) or time.monotonic() > began + 20:
            break
    again_s = time.monotonic() - began
    assert again == first[: len(again)], "the resume gave other samples"
    time.sleep(1)
    tasks = job.status()["workers"][0]["disk_tasks"] - tasks_before
    seen = (
        f"{len(first) / first_s:.0f} samples a second at first, and {len(again) / again_s:.0f} after the resume, "
        f"with {tasks} disk tasks for {len(again)} samples"
    )
    return tasks < len(again) / 2 or again_s < 0.003 * len(again), seen


main(case)
