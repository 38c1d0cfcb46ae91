"""A StatefulDataLoader over a wrapper dataset resumes at the wrong samples on other ranks, with no error.

Promise: a wrapper "must forward `state_dict` and `load_state_dict`. Otherwise this raises
`StateMismatch`", as does a state "from another set of workers or ranks" (docs/resuming.md, which asks for
`load_loader_state`).

Seen: two ranks save after 5 batches each. Three resume by the loader's own `load_state_dict`, and 50 of
240 samples are never trained on.

Cause: the wrapper hides the dataset, so the state is a bare count. Only `load_loader_state`
(python/reshuffle/torch/_stateful.py) refuses that.

Control: two ranks resume.
"""

from collections import Counter
from itertools import islice

import torch
from _ranks import Job, main
from torchdata.stateful_dataloader import StatefulDataLoader

import reshuffle
import reshuffle.torch


class Decoded(torch.utils.data.Dataset):
    def __init__(self, inner):
        self.inner = inner

    def __len__(self):
        return len(self.inner)

    def __getitem__(self, index):
        return int(self.inner[index][1][:8])


def train(_rank, state, most):
    dataset = reshuffle.torch.Dataset(tail="pad")
    loader = StatefulDataLoader(Decoded(dataset), batch_size=10)
    try:
        if state:
            loader.load_state_dict(state)
        dataset.set_epoch(0)
        return [it for batch in islice(loader, most) for it in batch.tolist()], loader.state_dict()
    except reshuffle.Error as error:
        return None, repr(error)


def check(is_control):
    with Job() as job:
        job.start(1, "--corpus", job.source("web", 240))
        runs = job.ranks([2], train, None, 5)
        if runs[0][0] is not None:
            runs += job.ranks([2 if is_control else 3], train, runs[0][1], None)
    if errors := [error for got, error in runs if got is None]:
        assert not is_control, errors
        return False, f"it raised {errors[0]}"
    counts = Counter(it for got, _ in runs for it in got)
    never, twice = 240 - len(counts), counts.total() - len(counts)
    return bool(never or twice), f"of 240 samples, {never} were never trained on and {twice} twice"


main(check)
