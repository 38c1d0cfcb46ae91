"""Runs a framework's program, resumes it from each of its checkpoints, and judges what reached the weights.

Each rank has 50 samples, so an epoch is six batches of 8 and one of 2. A sample is named by its epoch and its
place in the rank's order: 107 is the eighth of epoch 1.
"""

import os
import queue
import threading
import warnings
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain, islice
from pathlib import Path

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle.torch
from cluster import write_corpus

SAMPLES, BATCH, EPOCHS = 50, 8, 2


def start_workers(up, tmp_path, workers=1):
    write_corpus(tmp_path / "numbers", SAMPLES * workers, 100)
    cluster = up(workers, corpus=tmp_path / "numbers")
    return [cluster.socket(name) for name in cluster.workers]


def join_as(rank):
    """Shows the frameworks a process group of two that exists already, as torchrun would."""
    os.environ.update(
        RANK=str(rank),
        LOCAL_RANK=str(rank),
        WORLD_SIZE="2",
        LOCAL_WORLD_SIZE="2",
        MASTER_ADDR="127.0.0.1",
        OMP_NUM_THREADS="1",
    )


def rank():
    return dist.get_rank() if dist.is_initialized() else 0


class Places(reshuffle.torch.Dataset):
    def __getitem__(self, index):
        key = super().__getitem__(index)[0]
        return {"x": 100 * self.part.epoch + list(self.part.keys).index(key)}


def samples(without=(), epochs=range(EPOCHS)):
    """All of these epochs' samples in order, but for the batches of those numbers."""
    return [
        100 * epoch + place for epoch in epochs for place in range(SAMPLES) if place // BATCH not in without
    ]


class Model(torch.nn.Module):
    """Has a weight for each rank and sample, so that a gradient shows which samples it is of."""

    def __init__(self):
        super().__init__()
        self.weights = torch.nn.Parameter(torch.zeros(2, 100 * EPOCHS))
        self.seen, self.trained = [], []

    def forward(self, x):
        self.seen += x.tolist()
        return {"loss": self.weights[rank(), x].sum()}

    def update(self):
        if (gradient := self.weights.grad) is not None:
            self.trained += [it for it in self.seen if gradient[rank(), it]]
            self.seen = []
            self.weights.data -= 1


class Linear(torch.nn.Linear):
    """For the `open_dataset` fixture. Records what it is run on."""

    def __init__(self):
        super().__init__(1, 1)
        self.trained_on = []

    def forward(self, x):
        self.trained_on += x.tolist()
        return {"loss": super().forward(x[:, None] / 100).mean()}


def numbers_in(batches):
    return [number for batch in batches for number in batch["x"].tolist()]


class Recording(torch.optim.Optimizer):
    def __init__(self, model):
        super().__init__([model.weights], {"lr": 1.0})
        self.model = model

    def step(self, closure=None):
        loss = closure and closure()
        self.model.update()
        return loss


@dataclass
class Run:
    """What a program is given: all of it new, but for the checkpoint."""

    socket: str
    folder: Path
    batch_size: int = BATCH
    checkpoint: Path | None = None
    saves: list | None = None
    """Each save point's name and path, and what had reached the weights. None if this run is not to save."""
    model: Model = field(default_factory=Model)

    def loader(self, **options):
        return DataLoader(Places(self.socket, tail="pad"), self.batch_size, **options)

    def save(self, point, write):
        if self.saves is not None:
            path = self.folder / f"{'again-' if self.checkpoint else ''}{len(self.saves)}"
            with warnings.catch_warnings(record=True) as heard:
                warnings.simplefilter("always")
                write(path)
            has_warned = any("PositionUnknown" in str(it.message) for it in heard)
            self.saves.append((point, path, list(self.model.trained), has_warned))


def refusals(train, socket, folder, expected=None, *, resumed_batch=BATCH, twice=False):
    """The save points of `train(run)` that are refused. Every other resume must end as `expected`, in order.

    Args:
        twice: Also resumes from each save point of a run that has itself resumed, a third of the way in.
    """
    expected, refused = samples() if expected is None else expected, []
    folder.mkdir(exist_ok=True)
    train(whole := Run(socket, folder, saves=[]))
    assert whole.model.trained == expected
    assert whole.saves
    saves, again = list(whole.saves), twice and len(whole.saves) // 3
    for number, (point, path, trained, has_warned) in enumerate(saves):
        run = Run(socket, folder, resumed_batch, path, [] if twice and number == again else None)
        run.model.trained = trained
        try:
            train(run)
        except reshuffle.PositionUnknown as error:
            is_of_the_state = "untrained=k" in str(error)
            assert has_warned or rank() or not is_of_the_state, f"save {number}, at {point}, gave no warning"
            refused.append(point)
        else:
            assert run.model.trained == expected, f"from save {number}, at {point}"
            saves += run.saves or []
    return refused


# Wrappers. Each takes bare batches, or as a stage `(batch, mark)` pairs.


def _bare(item):
    return item[0] if isinstance(item, tuple) else item


def _joined(items):
    batch = {"x": torch.cat([_bare(it)["x"] for it in items])}
    return (batch, items[-1][1]) if isinstance(items[-1], tuple) else batch


def number_of(item):
    return int(_bare(item)["x"][0]) % 100 // BATCH


def copies(items):
    return (_joined([it]) for it in items)


def ahead(items, lead=2):
    held = deque()
    for item in items:
        held.append(item)
        if len(held) > lead:
            yield held.popleft()
    yield from held


def at_once(items):
    """Reads as soon as it is made."""
    items = iter(items)
    return chain(list(islice(items, 5)), items)


def on_a_thread(items):
    held, is_closed = queue.Queue(2), threading.Event()

    def fetch():
        try:
            for item in items:
                held.put(item)
                if is_closed.is_set():
                    return
            held.put(None)
        except Exception as error:
            held.put(error)

    threading.Thread(target=fetch, daemon=True).start()
    try:
        while (item := held.get()) is not None:
            if isinstance(item, Exception):
                raise item
            yield item
    finally:
        is_closed.set()
        with suppress(queue.Empty):
            held.get_nowait()


def in_pairs(items):
    items = iter(items)
    while pair := list(islice(items, 2)):
        yield _joined(pair)


def dropping(*numbers):
    return lambda items: (it for it in items if number_of(it) not in numbers)


def own_bad_batch():
    """The second rank comes to its own first."""
    return 4 - 3 * rank()


def dropping_its_own(items):
    return dropping(own_bad_batch())(items)


def pipe(*wrappers):
    def wrap(items):
        for wrapper in wrappers:
            items = wrapper(items)
        return items

    return wrap


def wrapped(loader, wrap, length=len, passes_on=("sampler",)):
    """The loader behind a class that is not ours, with a `__len__` unless `length` is None."""

    class Wrapper:
        if length:

            def __len__(self):
                return length(loader)

        def __getattr__(self, name):
            if passes_on == "all" or name in passes_on:
                return getattr(loader, name)
            raise AttributeError(name)

        def __iter__(self):
            return iter(wrap(loader))

    return Wrapper()
