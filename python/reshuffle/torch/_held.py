"""Whether the batches that a loop has fetched and not worked on are held for later, or were passed over.

A batch that is held lives on, itself or as a copy, or is handed on to other code. One that was passed over
is dropped by the code that had it. See journal/bug-batches-fetched-ahead.md.
"""

import math
import sys
import weakref
from collections import deque
from collections.abc import Iterable
from itertools import islice
from types import CodeType
from typing import Any

import torch

from reshuffle.torch._loader import Consumer, callers, consumer_at, current_consumer
from reshuffle.torch._private import count_nodes, uncompiled, uses_of_weights
from reshuffle.torch._variables import Array, Opaque, as_array, parts_of, read_since, variables_of

# How far up the stack to look for copies.
FRAMES = 8
# A longer first burst is followed only this far back.
MOST_HELD = 64


class Batch(Opaque):
    """Refers to a batch and its copies without keeping them alive."""

    def __init__(self, batch: object) -> None:
        parts = parts_of([batch])
        arrays = [array for it in parts if (array := as_array(it))]
        self.shapes, self.parts = {it.shape for it in arrays}, len(arrays)
        self.sizes = {shape[0] for shape in self.shapes if shape}
        self.nodes = count_nodes()
        self.is_for_gradients = torch.is_grad_enabled()
        self.is_in_graph = False
        """Whether the backward pass that is about to run comes from its forward pass."""
        self.containers = (list, tuple, dict, type(batch))
        self.had_by: set[Consumer] = set()
        """The code that had it at the latest fetch."""
        self.frames: set[int] = set()
        """The same by `id`, since two wrappers may have one code."""
        self.depth = -1
        """How far up the stack it had come by then."""
        self._arrays: list[weakref.ref[Any]] = []
        self._dropped_by: deque[tuple[Consumer, int]] = deque(maxlen=1)
        self._text = max(
            (it for it in parts if type(it) in (str, bytes) and not arrays), key=len, default=None
        )
        self.follow(arrays)

    def follow(self, arrays: Iterable[Array]) -> None:
        dropped_by = self._dropped_by

        def note_drop(_: object) -> None:
            if frame := sys._getframe().f_back:
                dropped_by.append((consumer_at(frame), id(frame)))

        self._arrays += [weakref.ref(it.value, note_drop) for it in arrays]

    def is_alive(self) -> bool:
        if self._arrays:
            return any(it() is not None for it in self._arrays)
        return self._text is None or sys.getrefcount(self._text) > 2

    def is_among(self, parts: Iterable[object]) -> bool:
        own = {id(it()) for it in self._arrays} | {id(self._text)}
        return not (own - {id(None)}).isdisjoint(map(id, parts))

    def was_had_by(self, codes: set[CodeType | None]) -> bool:
        return any(it.code in codes for it in self.had_by)

    def handed_on_to(self) -> Consumer | None:
        """The code that has got it since the latest fetch, and has dropped it, as for a copy."""
        if not (self.had_by and self._dropped_by) or self.is_alive():
            return None
        last, frame = self._dropped_by[0]
        # A `for` statement drops what `enumerate` and the like have kept.
        return None if last.is_for_statement or frame in self.frames else last

    def may_be_held(self) -> bool:
        return self.is_in_graph or self.is_alive() or self.handed_on_to() is not None


class Held(Opaque):
    """Judges one stream of batches, as the work on each of its first two bursts of fetches begins.

    Unless it finds that batches are held, the loop is taken to be done with each one before it fetches more.
    """

    def __init__(self, earlier: "Held | None" = None) -> None:
        self.is_holding = False
        self.ahead: int | None = None
        """How many batches of the first burst lie beyond the one last worked on, if that is evident."""
        self.ahead_at_step: int | None = None
        self.least_lead = 0
        """How many batches the loop's graph has shown it to hold, in two bursts."""
        self.alive = 0
        """How many of the latest batches were held, as work on the latest burst began. 0 if not known."""
        self._was_holding = bool(earlier and earlier.is_holding and not earlier._bursts_left)
        self._is_in_groups: bool = bool(earlier and earlier._is_in_groups)
        self._may_have_held = self._may_be_wrapped = True
        self._bursts_left: int = 2
        self._burst = self._first_burst = self._evaluated = 0
        self._batches: deque[Batch] = deque(maxlen=MOST_HELD)
        self._consumer = Consumer(None, False)
        # What the callers had at the latest fetch.
        self._arrays: dict[tuple[int, int], weakref.ref[Any]] = {}
        self._offsets: dict[CodeType, int] = {}

    def may_hold(self) -> bool:
        return len(self._batches) > 1 and self._batches[-2].may_be_held()

    @uncompiled
    def add(self, batch: object) -> None:
        self.alive = 0
        if not self._bursts_left:
            return
        self._forget_evaluated()
        self._consumer, self._burst = current_consumer(), self._burst + 1
        new = Batch(batch)
        if self._burst + (0 if new.is_for_gradients else self._evaluated) <= MOST_HELD:
            self._look_at_callers(new)
        self._batches.append(new)

    @uncompiled
    def see_work(self, losses: Iterable[Any] | None, *, is_open: bool, passes: int, steps: int) -> None:
        """Call it before a backward pass, which frees its batch. The counts are those of earlier bursts."""
        is_step = losses is None
        if self._burst and len(self._batches) > 1:
            self._batches[-2].is_in_graph = losses is not None and self._has_fetched_after_forward(losses)
        burst, evaluated, self._burst, self._evaluated = self._burst, self._evaluated, 0, 0
        if burst:
            self._bursts_left -= 1
            alive = [it.may_be_held() for it in reversed(self._batches)][1:] + [False] * bool(evaluated)
            self.alive = 1 + alive.index(False) if False in alive else 0
            if self._bursts_left:
                self._judge_first(burst, is_open)
            else:
                self._judge_second(burst, passes, steps)
        elif self.ahead and self._bursts_left == 1 and not is_step:
            self.ahead = self._count_ahead()
        for batch in self._batches:
            batch.is_in_graph = False
        # A compiled step is seen only later, when the loop may have its next batch.
        if is_step:
            self.ahead_at_step = self.ahead
        if not self._bursts_left:
            self._batches.clear()
            self._arrays.clear()

    def _forget_evaluated(self) -> None:
        """Leaves out what an evaluation has drawn and dropped, while the loop holds an earlier batch."""
        if not any(it.is_for_gradients and it.is_alive() for it in self._batches):
            return
        for batch in list(islice(reversed(self._batches), self._burst)):
            if not (batch.is_for_gradients or batch.may_be_held()):
                self._batches.remove(batch)
                self._burst, self._evaluated = self._burst - 1, self._evaluated + 1

    def _has_fetched_after_forward(self, losses: Iterable[Any]) -> bool:
        """Whether these losses used the weights only between the last two fetches."""
        before, latest = self._batches[-2], self._batches[-1]
        if before.nodes == latest.nodes or not (uses := uses_of_weights(losses)):
            return False
        is_between = before.nodes <= min(uses) and max(uses) < latest.nodes
        return is_between and not latest.is_among(parts_of(self._read_since_fetch(), latest.containers))

    def _judge_first(self, burst: int, is_open: bool) -> None:
        self._first_burst, self._may_have_held = burst, self.may_hold()
        self._may_be_wrapped = self._may_have_held and self._is_wrapped()
        if self._is_in_groups and burst > 1:
            self.is_holding, self.alive, self._bursts_left = True, 0, 0
        elif not self._may_have_held:
            self._bursts_left = int(burst > 1)
            self._batches.clear()
        elif ahead := self._count_ahead() or int(self._batches[-2].is_in_graph):
            self.is_holding, self.ahead = True, ahead
        elif is_open and self._only_keeps_the_one_before():
            self._bursts_left = 0
        else:
            self.is_holding = self._was_holding

    def _judge_second(self, burst: int, passes: int, steps: int) -> None:
        # Copies in a list that is still being made cannot be seen, but the work on each can.
        if steps > 1 and burst == self._first_burst and burst in (passes, steps) and not self.is_holding:
            self.is_holding, self._is_in_groups, self.alive = True, True, 0
        elif self._may_have_held and self.may_hold():
            # Not so a loop that keeps every batch, nor one that gathers several for a single step.
            self.is_holding |= (burst == 1 and self.alive > 0) or steps > 1
            self.least_lead = int(self._batches[-2].is_in_graph)
        else:
            self.is_holding = False

    def _look_at_callers(self, new: Batch) -> None:
        """An array that is like a batch, and was made or written to since the last fetch, may be a copy."""
        before, self._arrays, self._offsets = self._arrays, {}, {}
        # In a loop with no work, no more are needed than show whether the one before the latest is held.
        batches = [it for it in self._batches if it.had_by or it is self._batches[-1] or it.is_alive()]
        handed_on = [it for it in batches[:-1] if it.handed_on_to()]
        depths = {it: it.depth for it in batches}
        for batch in batches:
            batch.had_by, batch.frames = set(), set()
        seen: set[int] = set()
        for depth, frame in enumerate(islice(callers(), 1 if self._consumer.is_loop else FRAMES)):
            consumer, values = consumer_at(frame), variables_of(frame).values()
            parts = [it for it in parts_of(values) if id(it) not in seen]
            seen.update(map(id, parts))
            self._offsets.setdefault(frame.f_code, frame.f_lasti)
            arrays = [array for it in parts if (array := as_array(it)) and not array.has_gradient]
            # No more than are needed: an array with a weak reference cannot be resized or swapped.
            self._arrays |= {it.version: weakref.ref(it.value) for it in self._like(new, arrays, consumer)}
            if not batches:
                continue
            fresh = [it for it in arrays if not (it.version in before and before[it.version]() is it.value)]
            here = [it for it in batches if it.is_among(it.value for it in arrays)]
            # A wrapper further up copies a batch that has come to it since, and which it may have dropped.
            sources = [it for it in here if depths[it] < depth] or [
                it for it in handed_on if it.depth < depth
            ]
            source = (sources or batches)[-1]
            source.follow(it for it in self._like(source, fresh, consumer) if not _is_of(batches, it))
            own = parts_of(values, batches[-1].containers)
            for batch in batches:
                if is_here := batch.is_among(parts):
                    batch.depth = depth
                if is_here or batch.is_among(own):
                    batch.had_by.add(consumer)
                    batch.frames.add(id(frame))

    def _like(self, batch: Batch, arrays: list[Array], holder: Consumer) -> list[Array]:
        """A wrapper may give its tensors another shape. So does a loop, whose results are no copies."""
        is_wrapper = not holder.is_loop and (self._may_be_wrapped or self.is_holding)
        counts = set(map(math.prod, batch.shapes))

        def is_reshaped(it: Array) -> bool:
            is_near = holder.is_generator or math.prod(it.shape) in counts or batch.sizes & set(it.shape[:2])
            return bool(is_near) and issubclass(type(it.value), torch.Tensor)

        return [it for it in arrays if it.shape in batch.shapes or (is_wrapper and is_reshaped(it))]

    def _count_ahead(self) -> int | None:
        """How many batches have been fetched after the newest that the code at work uses, if that shows."""
        batches, at_work, kinds = list(reversed(self._batches)), _at_work(), self._batches[-1].containers
        own = parts_of((it for frame in callers() for it in variables_of(frame).values()), kinds)
        # A loop may hold its next batch itself, in a variable that it has yet to read.
        if batches[0].is_among(own):
            ahead = _first_among(batches, parts_of(self._read_since_fetch()))
            return 1 if ahead is None else ahead
        if not self._is_wrapped() or self._has_gathered_a_copy(own):
            return None
        sizes = {array.shape[0] for it in own if (array := as_array(it)) and array.shape}
        for ahead, batch in enumerate(batches):
            if batch.was_had_by(at_work):
                continue
            if batch.is_among(own):
                return _first_among(batches, parts_of(self._read_since_fetch(), kinds)) or ahead
            # It has put a copy in the batch's place.
            last = batch.handed_on_to()
            if last and last.code in at_work and batch.sizes & sizes:
                return ahead
        return None

    def _has_gathered_a_copy(self, own: list[Any]) -> bool:
        """Whether a list of the loop's has the batch before the latest, and then what looks like that one.

        A wrapper makes its copy only after the look at a fetch.
        """
        before, latest = self._batches[-2], self._batches[-1]
        for group in (it for it in own if type(it) is list and len(it) > 1):
            arrays = [array for it in parts_of(group[-1:], latest.containers) if (array := as_array(it))]
            is_new = not any(it.has_gradient or _is_of(list(self._batches), it) for it in arrays)
            is_like = len(arrays) == latest.parts and {it.shape for it in arrays} == latest.shapes
            if is_new and is_like and before.is_among(parts_of(group[-2:-1], latest.containers)):
                return True
        return False

    def _is_wrapped(self) -> bool:
        """Whether other code than that at work has fetched the latest batch, and had the one before."""
        at_work = _at_work()
        return self._consumer.code not in at_work and not self._batches[-2].was_had_by(at_work)

    def _only_keeps_the_one_before(self) -> bool:
        """Whether the loop had that batch before it fetched the latest, and is done with it."""
        before, latest, at_work = self._batches[-2], self._batches[-1], _at_work()
        holders = [it for it in before.had_by if it.code in at_work]
        if not holders or any(it.is_loop for it in holders):
            return bool(holders)
        if latest.nodes != before.nodes:
            return False  # its forward pass may have come before the fetch
        read = self._read_since_fetch()
        return latest.is_among(parts_of(read, latest.containers)) and not before.is_among(parts_of(read))

    def _read_since_fetch(self) -> list[object]:
        read: list[object] = []
        for frame in callers():
            offset = self._offsets.get(frame.f_code)
            read += variables_of(frame).values() if offset is None else read_since(frame, offset)
        return read


def _at_work() -> set[CodeType | None]:
    return {it.f_code for it in callers()}


def _first_among(batches: list[Batch], parts: list[object]) -> int | None:
    return next((index for index, it in enumerate(batches) if it.is_among(parts)), None)


def _is_of(batches: list[Batch], array: Array) -> bool:
    """Whether it is known as one of them, and has not been filled anew."""
    return not array.version[1] and any(it.is_among([array.value]) for it in batches)
