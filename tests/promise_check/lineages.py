"""Judges of what the weights of a launched job were trained on, if it has readers or a `Stream`.

Each has a `first` state, gives the state `after` a step or raises `Breach`, and says whether a state
`ends_on` so many epochs. `draws` has each epoch as `reshuffle slice` prints it for one worker, as places.
Samples that were ever dropped are left out of both the draws and the steps.
"""

import collections
import functools
from typing import NamedTuple

import numpy as np
from tokens import BUFFER, MOST_TOKENS, is_filtered, tokens_of


class Breach(Exception):
    """Its arguments are a rule and a text."""


class Draws(NamedTuple):
    places: list
    starts: dict  # For some steps, how many of the places come before.


class GlobalBatches:
    """Each optimizer step has just the next so many steps of the epoch, whatever the machines and ranks."""

    class State(NamedTuple):
        epoch: int = 0
        step: int = 0
        done: int = 0
        may_leave: int = 0  # How many samples `tail="drop"` may leave out.

    first = State()

    def __init__(self, draws, readers):
        self.draws, self.readers = draws, readers

    def rest(self, state):
        return self.draws[state.epoch].places[state.done :]

    def after(self, state, step):
        may_leave = (step["batch_steps"] - 1) * self.readers * (step["tail"] == "drop")
        if step["epoch"] == state.epoch + 1 and len(self.rest(state)) <= max(may_leave, state.may_leave):
            state = self.State(step["epoch"])
        where = f"weights at step {state.step} of epoch {state.epoch}, with {len(self.rest(state))} to come,"
        if step["epoch"] != state.epoch:
            raise Breach("trained_once", f"{where} took a step in epoch {step['epoch']}")
        places, rest, steps = sorted(step["places"]), self.rest(state), step["batches"] * step["batch_steps"]
        if step["tail"] == "pad" and len(places) > len(rest) and set(places) == set(rest):
            places = sorted(rest)
        done, end = state.done + len(places), self.draws[state.epoch].starts.get(state.step + steps)
        if places != sorted(rest[: len(places)]) or len(places) > steps * self.readers:
            raise Breach("same_batches", f"{where} got {len(places)} samples that are not the next")
        if end not in (None, done) or not rest:
            raise Breach("same_batches", f"{where} got {len(places)} samples as the next {steps} steps")
        return self.State(state.epoch, state.step + steps, done, may_leave)

    def ends_on(self, state, epochs):
        return state.epoch == epochs - 1 and len(self.rest(state)) <= state.may_leave


class PaddedEpochs:
    """A DataLoader with a `batch_size` has each draw, and repeats only to fill holes and the tail."""

    first = 0, collections.Counter()

    def __init__(self, draws, holes):
        self.holes = holes
        self.draws = {epoch: collections.Counter(it.places) for epoch, it in draws.items()}

    def after(self, state, step):
        epoch, trained = state
        if step["epoch"] != epoch:
            if step["epoch"] != epoch + 1 or not self.ends_on(state, epoch + 1):
                lacks = (self.draws[epoch] - trained).total()
                raise Breach("trained_once", f"weights that lack {lacks} of {epoch} went to {step['epoch']}")
            epoch, trained = epoch + 1, collections.Counter()
        trained = trained + collections.Counter(step["places"])
        extra = trained - self.draws[epoch]
        if extra.total() >= self.holes + step["ranks"] or extra.keys() - self.draws[epoch].keys():
            raise Breach("trained_once", f"epoch {epoch} had {extra.total()} samples beyond its draws")
        return epoch, trained

    def ends_on(self, state, epochs):
        return state[0] == epochs - 1 and not self.draws[state[0]] - state[1]


class Streams:
    """No token has come more often than the leading rank's epochs allow. None has come less often than the
    epochs that all ranks have left, a buffer ago, but for the samples that were counted as skipped.
    """

    class State(NamedTuple):
        counts: np.ndarray
        slowest: tuple = (0,)  # The slowest rank's epoch, at each of the last steps.
        leading: int = 0
        skipped: int = 0

    def __init__(self, draws, size):
        self.draws, self.first = draws, self.State(np.zeros(size * MOST_TOKENS, np.int16))
        self.before = functools.cache(self.before)

    def before(self, epoch):
        """How often each token comes before that epoch."""
        if not epoch:
            return self.first.counts
        places = [it for it in self.draws[epoch - 1].places if not is_filtered(it)]
        return self.added(self.before(epoch - 1), [token for it in places for token in tokens_of(it)])

    @staticmethod
    def added(counts, tokens):
        return counts + np.bincount(np.array(tokens, int), minlength=len(counts)).astype(counts.dtype)

    def after(self, state, step):
        state = self.State(
            self.added(state.counts, step["tokens"]),
            (*state.slowest[-BUFFER:], min(step["epochs"])),
            max(state.leading, *step["epochs"]),
            state.skipped + step["skipped"],
        )
        if len(extra := np.flatnonzero(state.counts > self.before(state.leading + 1))):
            text = f"by epoch {state.leading}, (place, token) {divmod(int(extra[0]), MOST_TOKENS)} came again"
            raise Breach("streamed_once", f"{text}, as did {len(extra) - 1} more")
        lacks = (self.before(min(state.slowest)) - state.counts).reshape(-1, MOST_TOKENS).max(1).clip(0)
        if lacks.sum() > state.skipped:
            text = f"all ranks are in epoch {min(state.slowest)}, and {state.skipped} samples were skipped"
            raise Breach(
                "streamed_once", f"{text}, but places {np.flatnonzero(lacks)[:9]} lack {lacks.sum()}"
            )
        return state

    def ends_on(self, state, epochs):
        return state.slowest[-1] >= epochs
