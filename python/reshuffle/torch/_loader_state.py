"""The parts of a StatefulDataLoader's state, and a note in it of what its count is of.

A wrapper may hide the dataset's own state from that loader. The note goes in a field that the loader saves,
restores and clears at each pass, but uses only for iterable datasets.
See journal/bugs/trainers/a-wrappers-count-on-other-ranks.md.
"""

import json
import sys
import weakref
from collections.abc import Callable, Iterator, Mapping
from functools import partial, wraps
from typing import Any, NamedTuple

from torch.utils.data import IterableDataset

from reshuffle._as_saved import require_as_saved
from reshuffle._mixes import Schedule
from reshuffle.errors import StateMismatch
from reshuffle.torch._checks.advice import OPT_OUT
from reshuffle.torch._checks.stack import dataset_of, parts_of

NOTE = "_IterableDataset_len_called"


class CountNote(NamedTuple):
    """What fixes the samples that a count stands for."""

    job: str
    epoch: int
    ranks: dict[str, int] | list[int]
    """On each machine."""
    drops: int
    """The digest of those that have moved other samples."""
    mixes: str = ""
    """The job's `Schedule`."""

    def check(self, iterator: Any) -> None:
        """Raises if the iterator was resumed from a count of other samples of this epoch."""
        self._compare(_notes_of(iterator), dataset_of(iterator))

    def _compare(self, notes: Mapping[str, list[Any]], wrapper: object) -> None:
        _, epoch, ranks, drops, mixes = CountNote(self.job, *notes.get(self.job, self[1:]))
        Schedule.parse(mixes).check_launch(Schedule.parse(self.mixes), epoch + 1)
        if epoch != self.epoch or (ranks, drops) == (self.ranks, self.drops):
            return
        change, other_way = "with other samples dropped", ""
        if ranks != self.ranks:
            change, other_way = f"with ranks {ranks}, not {self.ranks}", ", or finish it on those ranks"
        raise StateMismatch(
            f"the loader's state was saved {change}, and the {type(wrapper).__name__} hides the "
            "dataset from it, so its count may skip the wrong samples. Leave out the loader's "
            f"load_state_dict() to begin the epoch from its start{other_way}. {OPT_OUT}"
        )

    def note_in(self, iterator: Any) -> None:
        if _can_have_notes(iterator):
            notes = _notes_of(iterator) | {self.job: list(self[1:] if self.mixes else self[1:-1])}
            setattr(iterator, NOTE, json.dumps(notes, sort_keys=True))
            # Weakly, or a cycle would keep the loader's processes alive.
            iterator.state_dict = partial(_state_with_note, weakref.ref(iterator))


def parts(state: Mapping[str, Any]) -> tuple[Any, Any]:
    """The dataset's state within the loader's, and the counts of the loader's own process."""
    if snapshot := state.get("_snapshot"):
        return snapshot["_worker_snapshots"]["worker_0"]["dataset_state"], snapshot["_main_snapshot"]
    return state["dataset_state"], state


def is_bare_count(state: Mapping[str, Any]) -> bool:
    """Whether a state is from the middle of a pass, and lacks the dataset's own."""
    own, main = parts(state)
    has_begun = main["_sampler_iter_yielded"] or state.get("_steps_since_snapshot")
    return own is None and bool(has_begun) and not state["_iterator_finished"]


def guard_stateful_loaders(notes_in: Callable[[object], list[CountNote | None]]) -> None:
    """Has each StatefulDataLoader check a bare count before it moves its sampler on by that.

    Afterwards is too late: a count that leaves this rank nothing never reaches the dataset.

    Args:
        notes_in: Gives the note of each checked dataset of ours within a wrapper, or None if it has no epoch.
    """
    loader_type = getattr(sys.modules.get("torchdata.stateful_dataloader"), "StatefulDataLoader", None)
    if loader_type is None or hasattr(make_iterator := loader_type._get_iterator, "is_guarded"):
        return

    begin_pass = loader_type.__iter__

    def notes_of(loader: Any) -> list[CountNote | None]:
        return [] if isinstance(loader.dataset, IterableDataset) else notes_in(loader.dataset)

    def noted(iterator: Any, notes: list[CountNote | None]) -> Any:
        for note in filter(None, notes):
            note.note_in(iterator)
        return iterator

    @wraps(make_iterator)
    def guarded(loader: Any) -> Any:
        if (notes := notes_of(loader)) and (state := loader.next_iter_state) and is_bare_count(state):
            _check_bare_count(parts(state)[1].get(NOTE), notes, loader.dataset)
        return noted(make_iterator(loader), notes)

    @wraps(begin_pass)
    def noted_again(loader: Any) -> Any:
        """A loader with persistent workers keeps its iterator, and clears the note at each pass."""
        return noted(begin_pass(loader), notes_of(loader) if loader.persistent_workers else [])

    vars(guarded)["is_guarded"] = True
    loader_type._get_iterator, loader_type.__iter__ = guarded, noted_again


def _check_bare_count(saved: object, notes: list[CountNote | None], wrapper: object) -> None:
    if not isinstance(saved, str):
        require_as_saved(
            f"which samples it counts, since the {type(wrapper).__name__} hides the dataset from the loader",
            "the machines, their ranks and the dropped samples are as they were when it was saved",
            "leave out the loader's load_state_dict() to begin the epoch from its start",
        )
        return
    for note in filter(None, notes):
        note._compare(json.loads(saved), wrapper)


def states_in(own: object) -> Iterator[dict[str, Any]]:
    """Those of our datasets, within a wrapper's."""
    return (it for it in parts_of(own) if isinstance(it, dict) and {"epoch", "start", "tail"} <= it.keys())


def _can_have_notes(iterator: Any) -> bool:
    is_stateful = type(iterator).__module__.startswith("torchdata.stateful_dataloader")
    return is_stateful and not isinstance(dataset_of(iterator), IterableDataset)


def _notes_of(iterator: Any) -> dict[str, list[Any]]:
    note = getattr(iterator, NOTE, None)
    return json.loads(note) if isinstance(note, str) else {}


def _state_with_note(reference: "weakref.ref[Any]") -> dict[str, Any]:
    """A loader with processes may have taken its snapshot before the note was made."""
    iterator: Any = reference()
    state: dict[str, Any] = type(iterator).state_dict(iterator)
    is_needed = not (state["_iterator_finished"] or any(states_in(parts(state)[0])))
    note = {NOTE: getattr(iterator, NOTE) if is_needed else None}
    if snapshot := state.get("_snapshot"):
        return state | {"_snapshot": snapshot | {"_main_snapshot": snapshot["_main_snapshot"] | note}}
    return state | note
