"""Judges a training program by stopping it at every save point, and resuming it in a new loader.

A resume is exact if the weights then get the samples of an unbroken run, in the same order.
"""

import json
import warnings
from collections import Counter
from functools import cached_property
from itertools import count

import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

import reshuffle
from cluster import PATIENCE_S
from reshuffle.torch import Dataset, EpochLoader

SAMPLES, BATCH, EPOCHS = 101, 8, 2
EPOCH_BATCHES = 13
# How a program says what is done.
COUNTS, AHEAD, MARKS, UNTOLD = "counts", "ahead", "marks", "untold"


class Places(Dataset):
    """Each item is the place of its sample's key in the order of all epochs."""

    def __init__(self, socket, **options):
        super().__init__(socket, **{"tail": "pad", "discard": False, "timeout": PATIENCE_S} | options)
        self.transform, self._places = self._place, {}

    def _place(self, key, _sample):
        part = self.part
        if part.epoch not in self._places:
            self._places[part.epoch] = dict(zip(part.keys, count(part.epoch * SAMPLES)))
        return {"x": self._places[part.epoch][key]}


def new_loader(socket, state=None, batch_size=BATCH, **options):
    loader = EpochLoader(DataLoader(Places(socket), batch_size, **options))
    if state:
        loader.load_state_dict(json.loads(json.dumps(state)))
    return loader


def named(loader):
    """Names the epoch, as a loop must after a load."""
    loader.set_epoch(loader.next_epoch)
    return loader


def places_in(batches):
    return [place for batch in batches for place in batch["x"].tolist()]


def number_of(batch):
    """Counts the batches of all epochs from 0, whatever a resume has left out."""
    epoch, place = divmod(int(batch["x"].flatten()[0]), SAMPLES)
    return epoch * EPOCH_BATCHES + place // BATCH


class Run:
    """What a program works with. Iterating gives a pass, and each batch has what to commit under "at"."""

    def __init__(self, loader, way, trained=None):
        self.loader, self.way = loader, way
        self.model = torch.nn.Linear(1, 1)
        self.optimizer = torch.optim.SGD(self.model.parameters())
        self.trained, self.waiting = list(trained or ()), []
        self.saves = [] if trained is None else None
        self._at = 0
        self._commit()

    @cached_property
    def epochs(self):
        """A resumed loop names its first epoch, and a new one does not."""
        first = self.loader.next_epoch
        if self.loader._course.needs_epoch:
            self.loader.set_epoch(first)
        return range(first, EPOCHS)

    def named_epochs(self):
        for epoch in self.epochs:
            if self.way != UNTOLD:
                self.loader.set_epoch(epoch)
            yield epoch

    def __iter__(self):
        pairs = self.loader.marked() if self.way == MARKS else zip(self.loader, count(1))
        return map(lambda pair: pair[0] | {"at": pair[1]}, pairs)  # noqa: C417 (it must outlast an error)

    def loss(self, batch):
        self.waiting += batch["x"].tolist()
        self._at = batch["at"]
        return self.model(batch["x"][:, None] / 100).mean()

    def step(self):
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.updated()

    def updated(self):
        """The waiting batches have reached the weights."""
        self.trained += self.waiting
        self.waiting = []
        self._commit()
        self.save()

    def drop(self):
        """The loop gives up whatever else there is of its epoch."""
        self.waiting, self._at = [], 0
        if self.way != UNTOLD:
            self.loader.end_epoch()

    def save(self):
        if self.saves is None:
            return
        if self.way == MARKS:
            self.loader.gather()
        with warnings.catch_warnings():
            warnings.simplefilter("ignore" if self.way == UNTOLD else "error")
            states = [self.loader.state_dict()]
        if dist.is_initialized():
            dist.all_gather_object(everyone := [None] * dist.get_world_size(), states[0])
            states = everyone
        if (save := (states[0], list(self.trained))) not in self.saves[-1:]:
            self.saves.append(save)

    def _commit(self):
        if self.way != UNTOLD:
            self.loader.commit(self._at, ahead=self.way == AHEAD)


def outcomes(socket, program, way, refusal=reshuffle.PositionUnknown, **options):
    """How many resumes are "exact", "refused" and "wrong". Among several ranks, all load rank 0's state."""

    def train(loader, trained=None):
        program(run := Run(loader, way, trained))
        if run.waiting:
            run.way = AHEAD if way == COUNTS else way  # the loop may have passed over later batches
            run.step()
        return run

    first, found = new_loader(socket, **options), Counter()
    first.set_epoch(0)
    whole = train(first)
    assert whole.trained
    for state, trained in whole.saves:
        try:
            resumed = train(new_loader(socket, state, **options), trained)
        except refusal:
            found["refused"] += 1
        else:
            found["exact" if resumed.trained == whole.trained else "wrong"] += 1
    return found


def judge(socket, program, *ways, **options):
    """With its commits every resume must be exact. Without them it must be exact or refused."""
    for way in ways:
        found = outcomes(socket, program, way, refusal=(), **options)
        print(way, dict(found))
        assert set(found) == {"exact"}, (way, found)
    found = outcomes(socket, program, UNTOLD, **options)
    print(UNTOLD, dict(found))
    assert found["refused"]
    assert not found["wrong"]
