"""Training with Lightning: see docs/lightning.md. Needs the `lightning` extra."""

import math
import threading
from collections.abc import Generator, Iterable, Iterator, Mapping
from contextlib import ExitStack
from dataclasses import asdict, dataclass, fields
from functools import partial
from itertools import repeat
from types import SimpleNamespace
from typing import Any, NoReturn

from lightning.fabric.utilities.data import sized_len
from lightning.pytorch import Callback, LightningDataModule, Trainer
from lightning.pytorch.core.optimizer import _MockOptimizer
from lightning.pytorch.loops import fit_loop
from lightning.pytorch.trainer.connectors import data_connector
from lightning.pytorch.utilities import CombinedLoader
from torch.utils.data import DataLoader

from reshuffle import Error
from reshuffle.torch import EpochLoader, ValidationLoader
from reshuffle.torch._lead import Lead
from reshuffle.torch._loader import calls_on, modules_at_work
from reshuffle.torch._readers import Position, Readers
from reshuffle.torch._steps import UpdatesByHand, count_steps, step_watch

__all__ = ["DataModule"]

# In a checkpoint's loops: how many batches a whole epoch had.
EPOCH_BATCHES = "reshuffle_epoch_batches"
# What Lightning has for an iterator until the epoch is named. It would begin again one that ended.
NOTHING_YET = repeat(None)


class _SplitHook:
    """What `super().val_dataloader` finds. Only with a split, since such a hook hides the model's own."""

    def __get__(self, data: "DataModule | None", owner: "type[DataModule]") -> Any:
        if data is not None and data._validation is not None:
            return data._validation_loader
        return super(DataModule, owner if data is None else data).val_dataloader  # type: ignore[misc]


class DataModule(LightningDataModule):
    """Trains on a DataLoader of a `reshuffle.torch.Dataset`, and keeps its position in each checkpoint.

    Args:
        loader: With a `batch_size`, and no sampler or `shuffle`. It may be made before the process group.
        validation: The same, of a `reshuffle.torch.ValidationDataset`.
    """

    _validation: DataLoader[Any] | None = None
    val_dataloader = _SplitHook()

    def __init__(self, loader: DataLoader[Any], validation: DataLoader[Any] | None = None) -> None:
        super().__init__()
        self._loader = loader
        self._epochs: _TrainerLoader | None = None
        self._has_loaded = False
        self._has_given_split = False
        if validation is not None:
            self._validation = validation
            self.val_dataloader = self._validation_loaders

    def __setattr__(self, name: str, value: Any) -> None:
        super().__setattr__(name, value)
        # Only this comes before a checkpoint is loaded, whichever hooks a subclass overrides.
        if name == "trainer" and isinstance(value, Trainer):
            connector: Any = value._checkpoint_connector
            connector.restore_datamodule = partial(_restore_data_module, value)
            connector.dump_checkpoint = partial(_dump_checkpoint, value)

    def train_dataloader(self) -> EpochLoader:
        assert self.trainer, "only a Trainer can ask for this loader"
        loader, loop = self._loader_for(self.trainer), self.trainer.fit_loop
        last = _last_loader(self.trainer)
        # No hook comes before every callback's `on_train_start`.
        loop.on_run_start = loader._start_run  # type: ignore[method-assign]
        # The last call before Lightning makes its first iterator, and the one in which it makes the others.
        loop._load_combined_loader_states = loader._put_off_first_iterator  # type: ignore[method-assign]
        loop.epoch_loop.on_run_start = loader._start_pass  # type: ignore[method-assign]
        loop.epoch_loop.run = loader._run_pass  # type: ignore[method-assign]
        # Another fit() of the same Trainer goes on from the last one, as if from a checkpoint.
        if loop._combined_loader is None and last and loader.goes_on_from(last) and not loop.is_resuming:
            counts, state = loop.state_dict(), last.state_dict()
            loader.load_state_dict(state)
            loader.counts_the_same_batches = len(last) == len(loader)
            _align(counts, Position(**state))
            loop.load_state_dict(counts)
        return loader

    def _loader_for(self, trainer: Trainer) -> "_TrainerLoader":
        if self._epochs is None or self._epochs.trainer is not trainer:
            self._epochs = _TrainerLoader(self._loader, trainer)
        return self._epochs

    def _validation_loaders(self) -> Any:
        """The split's, and after it any that a subclass gives. It may also place the split itself."""
        self._has_given_split = False
        hook = type(self).val_dataloader
        others = None if hook is LightningDataModule.val_dataloader else hook(self)
        if self._has_given_split:
            return others
        if isinstance(others, CombinedLoader):
            others = others.iterables
        if others is None:
            return self._validation_loader()
        return [self._validation_loader(), *CombinedLoader(others).flattened]

    def _validation_loader(self) -> ValidationLoader:
        assert self.trainer, "only a Trainer can ask for this loader"
        assert self._validation is not None, "the hook is there only with a split"
        self._has_given_split = True
        callbacks = self.trainer.callbacks  # type: ignore[attr-defined]
        if not any(isinstance(it, _ExactMeans) for it in callbacks):
            callbacks.append(_ExactMeans())
        return ValidationLoader(self._validation, dp_rank=_data_parallel_rank(self.trainer))

    # Lightning saves a loader's state too, but never loads it if `estimated_stepping_batches` was read first.
    def state_dict(self) -> dict[str, Any]:
        if (trainer := self.trainer) is None:
            return {}
        if self._epochs and self._epochs.trainer is trainer:
            return {"reshuffle": self._epochs.state_dict()}
        # Since its fit, the Trainer may have had another data module, or this one another Trainer.
        last = _last_loader(trainer)
        if last and last.has_trained and (last._loader is self._loader or trainer.state.fn != "fit"):
            return {"reshuffle": last.state_dict()}
        # Also before the first batch, since the Tuner comes back to a checkpoint from then.
        return {"reshuffle": asdict(Position(trainer.current_epoch))}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Only a fit that resumes has a use for the position. `validate` and others load checkpoints too."""
        trainer = self.trainer
        if trainer is None or trainer.state.fn != "fit" or trainer.state.stopped:
            return
        if "reshuffle" not in state_dict:
            return  # a subclass's own
        self._has_loaded = True
        loader = self._loader_for(trainer)
        loader.load_state_dict(state_dict["reshuffle"])
        # Lightning loads these next.
        if loops := trainer._checkpoint_connector._loaded_checkpoint.get("loops"):
            loader.counts_the_same_batches = loops.get(EPOCH_BATCHES) == len(loader)
            _align(loops["fit_loop"], Position(**state_dict["reshuffle"]))


def _last_loader(trainer: Trainer) -> "_TrainerLoader | None":
    """That of its latest fit."""
    loader = getattr(trainer.fit_loop.on_run_start, "__self__", None)
    return loader if isinstance(loader, _TrainerLoader) else None


def _check_iterable(loader: object, source: Any, *arguments: Any) -> None:
    """Lightning's own check makes an iterator and drops it, whose thread would read beside training's."""
    if not (isinstance(source.instance, DataModule) and isinstance(loader, Iterable)):
        data_connector._check_dataloader_iterable(loader, source, *arguments)


fit_loop._check_dataloader_iterable = _check_iterable  # type: ignore[attr-defined, assignment]


@dataclass
class _StandIn:
    """Takes a loader's place for one `iter`, and reads nothing of it."""

    loader: Any
    loaders: list[Any]
    index: int

    def __iter__(self) -> Iterator[None]:
        self.loaders[self.index] = self.loader
        return NOTHING_YET


@dataclass
class _HandingOver(Iterator[Any]):
    """Tells of each batch that Lightning's fetcher gets."""

    batches: CombinedLoader
    readers: Readers

    def __next__(self) -> Any:
        try:
            fetched = next(self.batches)
        except StopIteration:
            self.readers.end_wrapper()
            raise
        self.tell_of(fetched[0])
        return fetched

    def tell_of(self, batch: Any) -> None:
        """Several loaders' batches come in a list or a dict."""
        if type(self.batches.iterables) in (dict, list, tuple):
            self.readers.hand_over(list(batch.values() if isinstance(batch, dict) else batch))
        else:
            self.readers.hand_over([batch])


def _dump_checkpoint(trainer: Trainer, *arguments: Any, **options: Any) -> dict[str, Any]:
    """A data module knows only the last Trainer that was given it, which may not be the one that saves."""
    connector, data = trainer._checkpoint_connector, getattr(trainer, "datamodule", None)
    with ExitStack() as stack:
        if isinstance(data, DataModule):
            stack.callback(setattr, data, "trainer", data.trainer)
            data.trainer = trainer
        checkpoint: dict[str, Any] = type(connector).dump_checkpoint(connector, *arguments, **options)
    if "loops" in checkpoint and (loader := _last_loader(trainer)):
        checkpoint["loops"][EPOCH_BATCHES] = len(loader)
    return checkpoint


def _restore_data_module(trainer: Trainer) -> None:
    """Lightning hands on a state only if the class has kept its name, and a subclass may not pass it on."""
    connector, data = trainer._checkpoint_connector, getattr(trainer, "datamodule", None)
    if isinstance(data, DataModule):
        data._has_loaded = False
    type(connector).restore_datamodule(connector)
    if isinstance(data, DataModule) and not data._has_loaded:
        DataModule.load_state_dict(data, _saved_state(connector._loaded_checkpoint))


def _saved_state(checkpoint: dict[str, Any]) -> dict[str, Any]:
    """A data module's under any name, or else the one that Lightning has saved of our loader."""
    states = [it.get("reshuffle") for it in checkpoint.values() if isinstance(it, dict)]
    states += checkpoint.get("loops", {}).get("fit_loop", {}).get("state_dict", {}).get("combined_loader", [])
    names = {it.name for it in fields(Position)}
    return next(({"reshuffle": it} for it in states if isinstance(it, dict) and it.keys() == names), {})


def _with_its_own_index(loop: Any, batches: int, kwargs: Any, batch: Any, batch_idx: int) -> Any:
    """Gives `training_step` a leading batch under the index that it had, at which it took no step."""
    if batch_idx < 0:
        batch_idx %= batches
    return type(loop)._build_kwargs(loop, kwargs, batch, batch_idx)


def _is_validation_due(loop: Any, *arguments: Any) -> bool:
    """Not after a leading batch, though -1 looks like the last index of any interval."""
    return loop.batch_idx >= 0 and bool(type(loop)._should_check_val_fx(loop, *arguments))


def _is_read_by_a_hook() -> bool:
    """And not for the Trainer's own loop, which may read through a wrapper or on its thread."""
    modules = modules_at_work()
    return "lightning.pytorch.trainer.call" in modules and "lightning.pytorch.loops.fetchers" not in modules


def _data_parallel_rank(trainer: Trainer) -> int | None:
    return (trainer.distributed_sampler_kwargs or {}).get("rank")


class _ExactMeans(Callback):
    """Turns the counts behind `self.log`'s means into floats.

    With `sync_dist`, Lightning averages them over the ranks. As integers, unequal ones would be rounded down.
    """

    def _count_in_floats(self, trainer: Trainer, *_: Any, **__: Any) -> None:
        for metric in (trainer._results or {}).values():
            if metric.is_tensor and metric.meta.is_mean_reduction:
                metric.cumulated_batch_size = metric.cumulated_batch_size.to(metric.value.dtype)

    on_validation_batch_end = on_validation_epoch_end = _count_in_floats
    on_test_batch_end = on_test_epoch_end = _count_in_floats


def _align(counts: dict[str, Any], position: Position) -> None:
    """Makes the saved state of Lightning's loop agree with the position, on which epoch is under way.

    Lightning counts an epoch as done when `max_time`, `max_steps` or `should_stop` ends it early. And it
    tells where a checkpoint was saved by the differences between its counts, which some resumes skew.
    """
    epochs, batches = counts["epoch_progress"], counts["epoch_loop.batch_progress"]
    # The last batches of one epoch may lead the next, which is then the Trainer's.
    if loop_epoch := position.split_loop_epoch()[1]:
        position = Position(loop_epoch)
    elif position.is_over and epochs["current"]["started"] > position.epoch + 1:
        position = Position(position.epoch + 1)
    done, total = epochs["current"]["processed"], batches["total"]
    is_at_batch_end = batches["current"]["completed"] < batches["current"]["processed"]
    is_under_way = epochs["current"]["started"] > done
    if done == position.epoch + 1:
        # An epoch that `limit_train_batches` or a hook has ended is over, though samples are left.
        is_under_way = not (position.is_over or batches["is_last_batch"])
        done -= is_under_way
    elif done == position.epoch and position.is_over and is_at_batch_end:
        done, is_under_way = done + 1, False  # as Lightning itself would
    elif done == position.epoch:
        is_under_way |= position.is_over or position.is_mid_epoch

    begun = done + is_under_way
    epochs["current"] = {"ready": begun, "started": begun, "processed": done, "completed": done}
    epochs["total"] = dict(epochs["current"])
    batches["is_last_batch"] = is_under_way and position.is_over
    batches["total"] = dict.fromkeys(total, total["processed"])
    if is_under_way:
        batches["total"]["completed"] -= is_at_batch_end
    else:
        batches["current"] = dict.fromkeys(total, 0)
        counts["epoch_loop.state_dict"]["_batches_that_stepped"] += is_at_batch_end


class _OnlyForTraining(Error, AttributeError):
    """An `AttributeError`, so that `getattr` with a default still finds nothing."""


class _TrainerLoader(EpochLoader):
    """Follows a Trainer's epochs and steps, and keeps its count of batches true."""

    def __init__(self, loader: DataLoader[Any], trainer: Trainer) -> None:
        super().__init__(loader, dp_rank=_data_parallel_rank(trainer))
        self.trainer = trainer
        self.has_trained = False
        """Whether a fit has begun since a state was last loaded."""
        self.counts_the_same_batches = False
        """Whether the run that it goes on from had epochs of the same length."""
        self._thread, self._by_hand = threading.get_ident(), UpdatesByHand()
        self._is_named = False  # the epoch of the Trainer's next pass
        self._follow(self._global_step, self._is_read_by_the_loop)
        # Lightning tells a loader's sampler of each epoch, and not the loader.
        self.sampler = SimpleNamespace(set_epoch=self._start_epoch)

    @property
    def batch_sampler(self) -> NoReturn:
        """Only an evaluation needs one. It would name epochs as training does, and move the position."""
        raise _OnlyForTraining(
            "Lightning cannot validate, test or predict on the training loader, since that would move "
            "training's position. To fix it, evaluate on a reshuffle.torch.ValidationDataset"
        )

    def goes_on_from(self, last: "_TrainerLoader") -> bool:
        """Whether that loader has trained on the same samples, be it another data module's."""
        return last.has_trained and (last._job, last.dataset.tail) == (self._job, self.dataset.tail)

    def _next_pass(self) -> Generator[Any, None, None]:
        # Batches that had had no step lead the pass of the Trainer's epoch. A peek ends with them.
        while True:
            start = self._start
            yield from self._rest_of_epoch()
            if start.epoch >= self._loop_epoch or _is_read_by_a_hook():
                return
            if self._start is start:
                self._move_past()

    def state_dict(self) -> dict[str, Any]:
        if self.dataset._checks and self._readers.is_lead_unknown() and not self._is_at_last_batch():
            raise Error(
                "a thread fetches this loader's batches ahead and hands over other objects, so a checkpoint "
                "in mid-epoch cannot know which have been trained on. To fix it, give the wrapper the "
                "loader's __len__ if it yields one batch for each, or leave reading ahead to num_workers"
            )
        epoch = self._epochs_done() if self._leaves_gradients() else 0
        return asdict(self._position().with_loop_epoch(max(epoch, self._loop_epoch)))

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        super().load_state_dict(state)
        self.has_trained = False

    def _global_step(self) -> int:
        trainer = self.trainer
        if trainer.lightning_module.automatic_optimization:
            return trainer.global_step
        # A module that steps by hand may pass Lightning's count by, or change its weights with no optimizer.
        steps = count_steps()
        if steps is None or not self._has_optimizer():
            return int(trainer.fit_loop.epoch_loop.batch_progress.state_dict()["total"]["processed"])
        return trainer.global_step + steps + self._by_hand.count()

    def _has_optimizer(self) -> bool:
        return not all(isinstance(it, _MockOptimizer) for it in self.trainer.optimizers)

    def _is_read_by_the_loop(self) -> bool:
        """Also through a wrapper, on whose thread the Trainer's waits for the first batch."""
        calls = calls_on(self._thread)
        if any(module == "lightning.pytorch.loops.fetchers" for module, _ in calls):
            return True
        is_in_a_hook = any(
            module == "lightning.pytorch.trainer.call" and "hook" in it for module, it in calls
        )
        return ("lightning.pytorch.loops.fit_loop", "advance") in calls and not is_in_a_hook

    def _is_at_last_batch(self) -> bool:
        return self.trainer.fit_loop.epoch_loop._num_ready_batches_reached()

    def _epochs_done(self) -> int:
        return int(self.trainer.fit_loop.epoch_progress.state_dict()["current"]["processed"])

    def _leaves_gradients(self) -> bool:
        """Whether a module that steps by hand has gone through its epoch, and has yet to step on the last."""
        trainer, work = self.trainer, step_watch().work()
        if not self.has_trained or trainer.lightning_module.automatic_optimization:
            return False
        counts, most = trainer.fit_loop.epoch_loop.batch_progress.state_dict(), trainer.num_training_batches
        if math.isinf(most) and counts["is_last_batch"]:
            most = counts["current"]["ready"]
        is_through = self._pass is not None and counts["current"]["processed"] >= most
        at, epoch = self._position(), self._start.epoch
        has_stepped = at.is_at_step and at.is_mid_epoch and at.epoch == epoch
        # One that has taken no step in the whole epoch may change its weights in a way that does not show.
        is_behind = has_stepped or (self._by_hand.has_seen_all and at.epoch + at.is_over <= epoch)
        if not (is_through and is_behind and work.passes > work.passes_at_step):
            return False
        # Before a validation Lightning drops them for good. Those that a new fit drops are to be made again.
        is_new_fit = trainer.fit_loop._combined_loader is None
        return is_new_fit or any(it.grad is not None for it in trainer.lightning_module.parameters())

    def _most_batches(self) -> int | None:
        most = self.trainer.num_training_batches
        is_cut = most < len(self) and (not self._is_regrouped() or self._leads_from_before_the_cut())
        return int(most) if is_cut else None

    def _leads_from_before_the_cut(self) -> bool:
        """Whether waiting batches lie within a wrapper's length. One that merges them had got further."""
        if self._start.epoch >= self._loop_epoch or not self._start.is_mid_epoch:
            return False
        return bool(len(self) - len(self._loader) * self._machines < self.trainer.num_training_batches)

    def _lengths(self) -> list[int | None]:
        """Of the Trainer's loaders, one of which is this one or its wrapper."""
        combined = self.trainer.fit_loop._combined_loader
        return [len(self)] if combined is None else list(map(sized_len, combined.flattened))

    def _is_regrouped(self) -> bool:
        """Whether a wrapper has another length, so that the Trainer may count other batches than ours."""
        lengths = self._lengths()
        return len(self) not in lengths and None not in lengths

    def _start_run(self) -> None:
        loop = self.trainer.fit_loop
        if loop._combined_loader is not None and self in loop._combined_loader.flattened:
            self._wait_for(self._epochs_done())
        type(loop).on_run_start(loop)

    def _may_be_read_ahead(self) -> bool:
        """By a wrapper, or by Lightning itself if another loader has no length."""
        loop: Any = self.trainer.fit_loop
        loaders = loop._combined_loader.flattened
        return all(it is not self for it in loaders) or any(sized_len(it) is None for it in loaders)

    def _put_off_first_iterator(self) -> None:
        """Lightning makes it before it names the epoch, which would begin the pass again."""
        loop: Any = self.trainer.fit_loop
        type(loop)._load_combined_loader_states(loop)
        if self._may_be_read_ahead():
            loaders = loop._combined_loader.flattened
            loaders[:] = [_StandIn(it, loaders, index) for index, it in enumerate(loaders)]

    def _run_pass(self, data_fetcher: Any) -> None:
        """A wrapper may hide the `sampler` through which Lightning names each epoch."""
        if not self._is_named and self._keeps_step_with(epoch := self._epochs_done()):
            self._start_epoch(epoch)
        loop, self._is_named = self.trainer.fit_loop.epoch_loop, False
        type(loop).run(loop, data_fetcher)

    def _keeps_step_with(self, epoch: int) -> bool:
        """Not if the program names epochs itself, or its wrapper reads on from one into the next."""
        loop: Any = self.trainer.fit_loop
        if getattr(loop._data_source.instance, "_epochs", None) is not self:
            return False  # a later fit on other data
        at = self._position()
        if at.epoch == epoch:
            may_be_reading = any(isinstance(it, Iterator) for it in loop._combined_loader.flattened)
            return (loop.epoch_loop.restarting or epoch == 0) and not may_be_reading
        is_through = at.is_over or len(self) in self._lengths() or self._loop_epoch == epoch
        if self._pass and math.isinf(self.trainer.num_training_batches):
            is_through |= self._readers.has_finished(self._pass)
        return is_through and epoch - 1 in (at.epoch, self._start.epoch)

    def _start_pass(self, data_fetcher: Any) -> None:
        loop, fetcher, combined = self.trainer.fit_loop.epoch_loop, data_fetcher, data_fetcher.combined_loader
        if not self._may_be_read_ahead():
            type(loop).on_run_start(loop, fetcher)
            return
        lengths = self._lengths()
        is_early = fetcher.length is None and hasattr(fetcher, "batches")
        self._readers.expect_wrapper(
            Lead(is_one_for_one=len(self) in lengths, has_length=None not in lengths, is_early=is_early)
        )
        type(loop).on_run_start(loop, fetcher)
        if combined._iterator.iterators[0] is NOTHING_YET:
            if fetcher.done:  # a resume has left nothing of this epoch
                fetcher.batches = []
                return
            iter(fetcher)
            fetcher.fetched += loop.batch_progress.current.ready
        fetcher.iterator = _HandingOver(combined, self._readers)
        for fetched in getattr(fetcher, "batches", ()):
            fetcher.iterator.tell_of(fetched[0])

    def _wait_for(self, epoch: int) -> int:
        """Waits for the epoch on every rank, so that a hook may peek on one. Returns its length."""
        self.set_epoch(epoch)
        if rest := self.next_pass_length():
            return rest
        # Give a peek the next epoch's batches.
        self.load_state_dict(asdict(self._edge(epoch, is_over=True)))
        self.next_pass_length()
        return 0

    def _start_epoch(self, epoch: int) -> None:
        # Gradients that wait for this epoch's first step keep the position in the one before.
        waiting = self._position() if epoch == self._start.epoch + 1 and self._leaves_gradients() else None
        if waiting:
            self._move_past()
        rest, loop = self._wait_for(epoch), self.trainer.fit_loop
        self.has_trained, self._is_named, self._thread = True, True, threading.get_ident()
        if not self.trainer.lightning_module.automatic_optimization and self._has_optimizer():
            self._by_hand.watch(has_stepped=self.trainer.global_step > 0)
        if waiting:
            self._settled, self._loop_epoch = waiting, epoch
        elif self._start.epoch < self._loop_epoch:
            loop.epoch_loop.restarting = True
            most = self.trainer.num_training_batches
            batches = len(self) if math.isinf(most) else int(most)
            loop.epoch_loop._build_kwargs = partial(_with_its_own_index, loop.epoch_loop, batches)  # type: ignore[method-assign]
            loop.epoch_loop._should_check_val_fx = partial(_is_validation_due, loop.epoch_loop)  # type: ignore[method-assign]
        # Lightning ends an epoch by its count. The saved count is in the batches of the earlier run, which
        # may have had other machines, and has those that reached no step. So set it to where the rest fits.
        progress, done = loop.epoch_loop.batch_progress, (self._most_batches() or len(self)) - rest
        counted = progress.state_dict()["current"]["processed"]
        if loop.epoch_loop.restarting and self._is_regrouped() and not self._most_batches():
            length = min(it or 0 for it in self._lengths())
            if counted < done or not self.counts_the_same_batches:  # it may merge, and not only stop early
                done = done * length // len(self)
            if done >= self.trainer.num_training_batches and length < len(self):
                rest = 0
        if rest == 0 and loop._data_fetcher:
            loop._data_fetcher.done = True
        if not loop.epoch_loop.restarting:
            return
        # It may validate by its total, in which a batch that is read again must count once.
        if self.counts_the_same_batches and rest:
            progress.total.increment_by(done - counted)
        progress.current.reset()
        progress.current.increment_by(done)
        # Lightning adds the batch in whose last hook the checkpoint was saved.
        progress.current.completed -= loop.epoch_loop.restarted_on_train_batch_end
        progress.is_last_batch = rest == 0
