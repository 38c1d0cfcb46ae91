"""Random generators for a transform that runs in the trainer's process, on the one rank that reads.

Its draws would otherwise move that rank's global generators, and not those of the rest of its replica.
See journal/bug-a-replicas-generators-drifted-apart.md.
"""

import random
import sys
import threading
import zlib
from collections.abc import Iterator
from functools import partial
from itertools import repeat
from typing import Any

import torch
from torch.utils.data import DataLoader


def read_apart(loader: DataLoader[Any]) -> Iterator[Any]:
    """The loader's batches, made with generators of their own, as in a loader's process."""
    batches = repeat(iter(loader))  # a subclass's iterator may have no `__iter__`
    if loader.num_workers:
        return map(next, batches)
    # The iterator has just drawn from this generator, so its state differs in each pass.
    seed = zlib.crc32(bytes((loader.generator or torch.default_generator).get_state().tolist()))
    states: dict[str, Any] = {"torch": torch.Generator().manual_seed(seed).get_state()}
    states["random"] = random.Random(seed).getstate()
    if numpy := sys.modules.get("numpy"):
        # NumPy would turn the same seed into the same numbers as PyTorch.
        states["numpy"] = numpy.random.RandomState([seed, 1]).get_state()
    return map(partial(_next_with, states), batches)


def _next_with(states: dict[str, Any], batches: Iterator[Any]) -> Any:
    # A prefetcher's thread must not swap the generators, since the training loop draws from them meanwhile.
    if threading.current_thread() is not threading.main_thread():
        return next(batches)
    _swap(states)
    try:
        return next(batches)
    finally:
        _swap(states)


def _swap(states: dict[str, Any]) -> None:
    """Exchanges these states with those of the global generators."""
    before: dict[str, Any] = {"torch": torch.get_rng_state(), "random": random.getstate()}
    torch.set_rng_state(states["torch"])
    random.setstate(states["random"])
    if "numpy" in states:
        generator = sys.modules["numpy"].random
        before["numpy"] = generator.get_state()
        generator.set_state(states["numpy"])
    states.update(before)
