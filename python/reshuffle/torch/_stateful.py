"""Resuming from the state of torchdata's StatefulDataLoader.

That loader tells its dataset of a state only at the next `iter()`, and never how far it had come. The dataset
needs both before it asks for an epoch. Only this module and `_loader_state` know torchdata's private keys.
"""

from collections.abc import Mapping, Sized
from copy import deepcopy
from functools import partial
from typing import Any, cast

from torch.utils.data import DataLoader, SequentialSampler

from reshuffle import StateMismatch
from reshuffle.torch import _state
from reshuffle.torch._checks.stack import parts_of
from reshuffle.torch._dataset import Dataset
from reshuffle.torch._layout import Meaning
from reshuffle.torch._loader_state import is_bare_count, parts, states_in
from reshuffle.torch._view import GlobalBatchSampler


def load_loader_state(loader: DataLoader[Any], state: Mapping[str, Any]) -> None:
    """Takes the place of a StatefulDataLoader's own `load_state_dict`. Call `set_epoch` afterwards.

    If the dataset is elastic, the state then resumes on other machines or ranks too. That takes a loader
    that reads in order; any other is left to load the state itself. The batch size may change, unless
    the state was saved before the first of the loader's `snapshot_every_n_steps`.

    A wrapper around the dataset must pass `state_dict` and `load_state_dict` on to it.
    """
    dataset, load = loader.dataset, cast(Any, loader).load_state_dict
    if state and is_bare_count(state) and any(isinstance(part, Dataset) for part in parts_of(dataset)):
        raise StateMismatch(
            f"the state is only a count of batches, since the {type(dataset).__name__} hides the dataset "
            "from the loader, and on other machines or ranks it would skip the wrong samples. If those are "
            "as they were, call loader.load_state_dict() instead. For later states, give the wrapper a "
            "state_dict and a load_state_dict that call the dataset's"
        )
    if state and _is_count_of_an_earlier_pass(state) and isinstance(loader.sampler, Sized):
        load({})
        own = deepcopy(state["dataset_state"])
        for it in states_in(own):
            it["tail"] = it["tail"] and str(Meaning.parse(it["tail"])._replace(is_count_stale=False))
        cast(Any, dataset).load_state_dict(own)
        return
    if not (state and isinstance(dataset, Dataset) and _reads_in_order(loader)):
        load(state)
        if state:
            _tell_datasets(loader, state)
        if state and isinstance(loader.sampler, Sized):
            first = _iterator_after_a_pass if state["_iterator_finished"] else _first_iterator
            cast(Any, loader)._get_iterator = partial(first, loader, state)
            cast(Any, loader).state_dict = partial(_state_until_then, loader, state)
        return
    load({})
    # After a whole pass the dataset's part may be of the next epoch already.
    if state["_iterator_finished"]:
        dataset.load_state_dict({})
        _tell_datasets(loader, state)
    else:
        dataset.load_state_dict(_counted(state, loader))


def _iterator_after_a_pass(loader: Any, state: Mapping[str, Any]) -> Any:
    """The loader winds its sampler through that pass before it drops it, and this epoch may be shorter."""
    del loader._get_iterator, loader.state_dict
    main, indices = parts(state)[1], loader._index_sampler
    batches = main["_sampler_iter_yielded"] + state.get("_steps_since_snapshot", 0)
    runs_out = (main["_sampler_iter_state"] or {}).get("samples_yielded", 0) > len(loader.sampler)
    if loader.next_iter_state is state and (
        runs_out or (isinstance(indices, Sized) and batches > len(indices))
    ):
        loader.next_iter_state = _without_counts(state)
    return loader._get_iterator()


def _without_counts(finished: Mapping[str, Any]) -> dict[str, Any]:
    state = deepcopy(dict(finished))
    main = parts(state)[1]
    of_batches = main["_sampler_iter_state"] or {}
    for counts in state, main, of_batches, of_batches.get("sampler_iter_state") or {}:
        names = counts.keys() & {
            "_steps_since_snapshot",
            "_sampler_iter_yielded",
            "samples_yielded",
            "yielded",
        }
        counts.update(dict.fromkeys(names, 0))
    return state


def _tell_datasets(loader: DataLoader[Any], state: Mapping[str, Any]) -> None:
    """Gives each dataset what cannot wait for the loader: its job's changes, and its epoch's layout."""
    states = list(filter(None, map(_state.loaded, states_in(parts(state)[0]))))
    is_in_a_pass = not state["_iterator_finished"] and isinstance(loader.sampler, Sized)
    datasets = [it for it in parts_of(loader.dataset) if isinstance(it, Dataset)]
    if len(datasets) == len(states) == 1:  # under another first mix, the jobs' ids would not pair them
        datasets[0]._check_mixes(states[0]["stamp"], _state.epochs_begun(states[0]))
    for dataset in datasets:
        job = dataset._await_job()
        for own in (it for it in states if job.readers and it["job"] == job.id):
            if is_in_a_pass:
                is_bare = dataset is loader.dataset and type(dataset).__getitem__ is Dataset.__getitem__
                dataset._load(own | {"may_shorten_batches": is_bare and loader.batch_sampler is not None})
            else:
                dataset._check_mixes(own["stamp"], _state.epochs_begun(own))
                dataset._expect(own["stamp"], _state.epochs_begun(own))


def _first_iterator(loader: Any, state: Mapping[str, Any]) -> Any:
    """Drops the loader's count if the program has gone on to another epoch, as after a last batch."""
    del loader._get_iterator, loader.state_dict
    own = parts(state)[0]
    saved = {it["epoch"] for it in states_in(own)} - {None}
    datasets = (it for it in parts_of(loader.dataset) if isinstance(it, Dataset))
    present = {it.part.epoch for it in datasets if it._cursor.get().has_epoch}
    if loader.next_iter_state is state and saved and present and saved.isdisjoint(present):
        loader.next_iter_state = None
        loader.dataset.load_state_dict(own)
    try:
        return loader._get_iterator()
    except StopIteration as stop:  # it winds its sampler on before the dataset gets to check the state
        raise StateMismatch(
            "the state counts more samples than this rank has in its epoch. A loader that shuffles, or reads "
            "through a wrapper, must finish its epoch on the same machines and ranks"
        ) from stop


def _state_until_then(loader: Any, state: Mapping[str, Any]) -> Any:
    """The loader's own method would make that iterator, before the program has set its epoch."""
    return deepcopy(state) if loader.next_iter_state is state else type(loader).state_dict(loader)


def _reads_in_order(loader: DataLoader[Any]) -> bool:
    has_own_batches = loader.batch_size is None and not isinstance(
        loader.batch_sampler, GlobalBatchSampler | None
    )
    is_sequential = type(loader.sampler) is SequentialSampler and not has_own_batches
    return is_sequential and getattr(loader, "in_order", True)


def _is_count_of_an_earlier_pass(state: Mapping[str, Any]) -> bool:
    """Whether it is from just after `set_epoch`. The dataset then says itself that nothing has been read."""
    if state.get("_iterator_finished") or not state.get("_sampler_iter_yielded"):
        return False
    return any(it.get("trained") == it["start"] for it in states_in(state["dataset_state"]))


def _counted(state: Mapping[str, Any], loader: DataLoader[Any]) -> Mapping[str, Any]:
    """The dataset's state within the loader's, moved on by the samples that the loader had handed out."""
    own, main = parts(state)
    if not own or own.get("epoch") is None or own.get("trained") is not None:
        return own or {}
    steps, since = main["_sampler_iter_yielded"], state.get("_steps_since_snapshot", 0)
    meaning, of_sampler = Meaning.parse(own["tail"]), main["_sampler_iter_state"] or {}
    if (steps or since) and "generator" in of_sampler.get("sampler_iter_state", of_sampler):
        raise StateMismatch("a loader that shuffles has saved this state; finish its epoch with shuffle=True")
    # The batch size may have changed since, so go by the state's own where it shows.
    if meaning.kind == "steps":
        samples = (steps + since) * (meaning.batch_steps or getattr(loader.batch_sampler, "steps", 0))
    else:
        samples = of_sampler.get("samples_yielded", steps)
        samples += since * (samples // steps if steps else loader.batch_size or loader.batch_sampler is None)
    if (steps or since) and not samples:
        raise StateMismatch("the state does not say how large its batches were; resume with the same ones")
    return {**own, "start": own["start"] + samples, "trained": own["start"] + samples}
