"""The loader that `reshuffle.lightning.DataModule` gives to a Trainer."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from functools import cached_property, partial
from itertools import repeat
from types import SimpleNamespace
from typing import Any, NoReturn

from lightning.fabric.utilities.data import _auto_add_worker_init_fn, sized_len
from lightning.pytorch import Trainer
from torch.utils.data import DataLoader

from reshuffle import Error, PositionUnknown, StateMismatch
from reshuffle._marks import Mark, Staged
from reshuffle._position import Position, Saved, Span
from reshuffle.lightning._steps import Steps, epochs_done
from reshuffle.torch._framework_loader import FrameworkLoader
from reshuffle.torch._lightning_length import pass_on_length
from reshuffle.torch._lightning_means import count_in_floats
from reshuffle.torch._lightning_restart import forget_last_validation

# In a checkpoint's loops: how many batches a whole epoch had.
EPOCH_BATCHES = "reshuffle_epoch_batches"
# There too: Lightning's count of batches at the last commit, and at the end of the last whole epoch.
COUNTS = "reshuffle_counts"
# What Lightning has for an iterator until the epoch is named. It would begin again one that ended.
NOTHING_YET = repeat(None)


class _OnlyForTraining(Error, AttributeError):
    """An `AttributeError`, so that `getattr` with a default still finds nothing."""


@dataclass
class _StandIn:
    """Takes a loader's place for one `iter`, and reads nothing of it."""

    loader: Any
    loaders: list[Any]
    index: int

    def __iter__(self) -> Iterator[None]:
        self.loaders[self.index] = self.loader
        return NOTHING_YET


class TrainerLoader(FrameworkLoader):
    """Follows a Trainer's epochs and steps, and keeps its count of batches true."""

    _to_commit = (
        "have train_dataloader() return loader.through(one_for_one(Wrapper)) in place of Wrapper(loader). A "
        "module that takes a dataloader_iter, steps its optimizers in turns or changes weights by hand must "
        "call self.trainer.train_dataloader.commit_current() once a batch is done. Under manual "
        "optimization, call its commit(0) in on_train_start to save before the first step"
    )
    _to_load = "pass DataModule(loader, untrained=k)"

    def __init__(
        self, loader: DataLoader[Any], trainer: Trainer, dp_rank: int | None, untrained: int | None
    ) -> None:
        super().__init__(loader, dp_rank, untrained)
        _auto_add_worker_init_fn(loader, trainer.global_rank)  # for `seed_everything(workers=True)`
        count_in_floats()  # the parts of a global batch differ in size
        self.dataset._changes.schedule.check_lightning(trainer, self._reader.epoch_batches)
        self.trainer, self._course.is_led = trainer, True
        self.has_trained = False
        """Whether a fit has begun since a state was last loaded."""
        self._steps: Steps | None = None
        self._has_same_batches = False  # as the run that it goes on from
        # Behind a stage that drops or merges batches, Lightning's counts do not follow from the position.
        self._count_at_commit: int | None = 0
        self._count_at_end = self._length_known = len(self)
        # The state, while gradients wait from an epoch whose rest was given up.
        self._stranded: Saved | None = None
        # Lightning tells a loader's sampler of each epoch, and not the loader.
        self._told_epoch: int | None = None
        self.sampler = SimpleNamespace(set_epoch=self._hear_of_epoch)

    @cached_property  # which a program may set
    def batch_sampler(self) -> NoReturn:
        """Only an evaluation needs one. It would name epochs as training does, and move the position."""
        raise _OnlyForTraining(
            "an evaluation through this wrapper would move training's position. To fix it, give the wrapper "
            "to loader.through(), or evaluate on the data module's train_dataloader()"
        )

    @staticmethod
    def of(trainer: Trainer) -> "TrainerLoader | None":
        """The loader of a Trainer's latest fit."""
        loader = getattr(trainer.fit_loop.on_run_start, "__self__", None)
        return loader if isinstance(loader, TrainerLoader) else None

    def attach(self) -> None:
        loop: Any = self.trainer.fit_loop
        self._source = loop._data_source.instance
        # No hook comes before every callback's `on_train_start`.
        loop.on_run_start = self._start_run
        # The last call before Lightning makes its first iterator, and the one in which it makes the others.
        loop._load_combined_loader_states = self._put_off_first_iterator
        loop.epoch_loop.on_run_start = self._start_pass
        loop.epoch_loop.run = self._run_pass

    def goes_on_from(self, last: "TrainerLoader") -> bool:
        """Whether that loader has trained on the same samples, be it another data module's."""
        return last.has_trained and (last._job, last.dataset.tail) == (self._job, self.dataset.tail)

    def counts(self) -> dict[str, Any]:
        """What a checkpoint needs beside the state, to resume Lightning's count of batches."""
        count = None if self._saved().untold else self._count_at_commit
        if count is not None and self._steps and self._owes_last_epoch():
            count -= self._count_at_end * (self._course.epoch == self._steps.epoch)
        return {EPOCH_BATCHES: len(self), COUNTS: [count, self._count_at_end]}

    def resume(self, state: Mapping[str, Any], counts: Mapping[str, Any]) -> Saved:
        self.load_state_dict(state)
        forget_last_validation(self.trainer.fit_loop)
        self._has_same_batches = counts.get(EPOCH_BATCHES) == len(self)
        self._count_at_commit, self._count_at_end = counts.get(COUNTS, [None, len(self)])
        return self._saved_for_ranks()

    def load_state_dict(self, state: Mapping[str, Any], *, untrained: int | None = None) -> None:
        super().load_state_dict(state, untrained=untrained)
        self.has_trained, self._stranded, self._told_epoch = False, None, None
        self._watch(None)

    def _as_given(self) -> Any:
        combined = self.trainer.fit_loop._combined_loader
        loaders = [self] if combined is None else combined.flattened
        return next((it for it in loaders if (it.loader if isinstance(it, Staged) else it) is self), None)

    def ends_with(self, epoch: int) -> bool:
        """Whether its pass ends with this epoch of the Trainer's. A wrapper may read on across those."""
        is_tied = (
            self._told_epoch == epoch or self._course.is_read_through or len(self) in self._lengths_given()
        )
        return self._course.epoch == epoch and is_tied

    def _mark_in_hand(self) -> Mark:
        if mark := self._steps and self._steps.mark_in_hand():
            return mark
        raise PositionUnknown(
            "commit_current() cannot tell which batch Lightning has. Call it once a batch has begun, and "
            "give any wrapper of the loader to loader.through()"
        )

    def _commit(self, mark: Mark, *, is_own: bool = False) -> None:
        super()._commit(mark, is_own=is_own)
        is_late = self._steps and self._steps.epoch < self._course.epoch
        self._count_at_commit = 0 if is_late else self.trainer.fit_loop.batch_idx + 1
        self._stranded = None

    def _saved(self) -> Saved:
        if self._steps:
            self._steps.settle()
        saved = self._stranded or super()._saved()
        return replace(saved, loop_epoch=epochs_done(self.trainer)) if self._owes_last_epoch() else saved

    def _owes_last_epoch(self) -> bool:
        """Whether Lightning has counted an epoch as done whose last batches wait for a step in the next."""
        steps, course = self._steps, self._course
        if not (steps and steps.is_through and (course.is_read_through or course.epoch > steps.epoch)):
            return False
        return course.position.next_epoch <= steps.epoch == epochs_done(self.trainer) - 1 <= course.epoch

    def _most_batches(self) -> int | None:
        most = self.trainer.num_training_batches
        return (
            int(most)
            if most < self._length_known and not (self._other_length() or self._ranks_may_differ())
            else None
        )

    def _next_batches(self) -> int:
        """Lightning hears of that epoch's length only as it opens."""
        return len(self)

    def _lengths_given(self) -> list[int | None]:
        """Of the Trainer's loaders, one of which is this one or its wrapper."""
        combined = self.trainer.fit_loop._combined_loader
        return [len(self)] if combined is None else list(map(sized_len, combined.flattened))

    def _other_length(self) -> int:
        """The length of a wrapper whose batches are not ours, or else 0."""
        lengths = self._lengths_given()
        return 0 if len(self) in lengths else min(it or 0 for it in lengths)

    def _is_in_use(self) -> bool:
        """Not in a later fit on other data."""
        return self.trainer.fit_loop._data_source.instance is self._source

    def _watch(self, fetcher: Any) -> None:
        if self._steps:
            self._steps.close()
        self._steps = (
            None if fetcher is None else Steps(self, self.trainer, fetcher, self.ends_with, self._steps)
        )

    def _start_run(self) -> None:
        loop = self.trainer.fit_loop
        self._course.excuse_failure()  # a new fit goes on from a position, and so skips nothing
        if self._as_given() is not None:
            self._wait_for(epochs_done(self.trainer))
        type(loop).on_run_start(loop)

    def _put_off_first_iterator(self) -> None:
        """Lightning makes it before it names the epoch, and a wrapper may read as soon as it is made."""
        loop: Any = self.trainer.fit_loop
        type(loop)._load_combined_loader_states(loop)
        loaders = loop._combined_loader.flattened
        loaders[:] = [_StandIn(it, loaders, index) for index, it in enumerate(loaders)]

    def _run_pass(self, fetcher: Any) -> None:
        trainer: Any = self.trainer
        loop, epoch, course = trainer.fit_loop.epoch_loop, epochs_done(self.trainer), self._course
        # A wrapper may hide the `sampler` through which Lightning names each epoch.
        is_first = not self.has_trained and epoch in (course.epoch, course.position.epoch)
        if self._is_in_use() and self._told_epoch != epoch and (is_first or self.ends_with(epoch - 1)):
            self._start_epoch(epoch)
        try:
            type(loop).run(loop, fetcher)
        finally:
            trainer.callbacks[:] = [it for it in trainer.callbacks if not isinstance(it, Steps)]
        if self._steps and (fetcher.done or loop._num_ready_batches_reached()):
            self._count_at_end = loop.batch_progress.current.ready
            self._steps.finish()

    def _start_pass(self, fetcher: Any) -> None:
        trainer: Any = self.trainer
        loop = trainer.fit_loop.epoch_loop
        type(loop).on_run_start(loop, fetcher)
        if fetcher.combined_loader._iterator.iterators[0] is NOTHING_YET:
            if fetcher.done:  # a resume has left nothing of this epoch
                fetcher.batches = []
                return
            iter(fetcher)
            fetcher.fetched += loop.batch_progress.current.ready
        self._watch(fetcher if self._is_in_use() else None)
        if self._steps:
            trainer.callbacks.insert(0, self._steps)

    def _wait_for(self, epoch: int) -> int:
        """Waits for the epoch on every rank, so that a hook may peek on one. Returns its length."""
        if epoch != self._course.epoch:
            self.set_epoch(epoch)
        if rest := self.next_pass_length():
            return rest
        # Lightning steps these in an epoch's last batch. Old checkpoints from that one may have samples left.
        loop = self.trainer.fit_loop.epoch_loop
        was_last = self._count_at_commit is None and loop._num_ready_batches_reached()
        if self._course.position.is_mid_epoch and not was_last:
            loop.update_lr_schedulers("epoch", update_plateau_schedulers=False)
        # Give a peek the next epoch's batches.
        self.load_state_dict(Saved(Position.edge(self._job, epoch, is_over=True)).as_dict())
        self.next_pass_length()
        return 0

    def _open_span(self, epoch: int) -> Span:
        span = super()._open_span(epoch)
        if self._length_known == len(self):
            return span
        self._length_known = len(self)
        if self.trainer.fit_loop._combined_loader is not None and self.trainer.fit_loop._data_fetcher:
            pass_on_length(self.trainer)
        return super()._open_span(epoch)  # `limit_train_batches` may now end it elsewhere

    def _hear_of_epoch(self, epoch: int) -> None:
        self._start_epoch(epoch)
        self._told_epoch = epoch

    def _start_epoch(self, epoch: int) -> None:
        saved, course = self._saved(), self._course
        if saved.untold and epoch > course.epoch and not course.is_read_through:
            self._stranded = saved
        self._count_at_commit = self.counts()[COUNTS][0]
        loop: Any = self.trainer.fit_loop.epoch_loop
        rest, self.has_trained = self._wait_for(epoch), True
        if course.position.next_epoch >= epoch and not course.position.is_mid_epoch:
            self._count_at_commit = 0
        if rest == 0 and (fetcher := self.trainer.fit_loop._data_fetcher):
            fetcher.done = True
        if course.start.epoch < epoch:  # batches that had had no step lead this one
            is_regrouped = self._ranks_may_differ() or self._other_length()
            batches = self._count_at_end if is_regrouped else self._most_batches() or len(self)
            loop.restarting = True
            loop._build_kwargs = partial(_with_its_own_index, loop, batches)
            loop._should_check_val_fx = partial(_is_validation_due, loop)
        if loop.restarting:
            self._recount(loop, rest)

    def _recount(self, loop: Any, rest: int) -> None:
        """Sets the count by which Lightning ends an epoch to where the rest fits.

        The saved count has batches that reached no step, and may be in batches of another size.
        """
        progress, done = loop.batch_progress, (self._most_batches() or len(self)) - rest
        counted, length = progress.current.processed, self._other_length()
        if (
            length
            and done
            and rest
            and (not self._has_same_batches or (done < 0 and not self._count_at_commit))
        ):
            raise StateMismatch(
                f"the loader's wrapper yields {length} batches of its {len(self)}, and nothing says how many "
                "of those this checkpoint leaves. To fix it, end epochs early with limit_train_batches, and "
                "drop or merge batches in a stage of loader.through()"
            )
        if (length or self._ranks_may_differ()) and rest and self._count_at_commit is not None:
            done = self._count_at_commit
        elif length and (counted < done or not rest):
            done = done * length // len(self)
        # It may validate by its total, in which a batch that is read again must count once.
        if self._has_same_batches and rest:
            progress.total.increment_by(done - counted)
        progress.current.reset()
        progress.current.increment_by(done)
        # Lightning adds the batch in whose last hook the checkpoint was saved.
        progress.current.completed -= loop.restarted_on_train_batch_end
        progress.is_last_batch = rest == 0 or done >= self.trainer.num_training_batches
        loop.trainer.fit_loop._data_fetcher.done |= progress.is_last_batch


def _with_its_own_index(loop: Any, batches: int, kwargs: Any, batch: Any, batch_idx: int) -> Any:
    """Gives `training_step` a leading batch under the index that it had, at which it took no step."""
    if batch_idx < 0:
        batch_idx %= batches
    return type(loop)._build_kwargs(loop, kwargs, batch, batch_idx)


def _is_validation_due(loop: Any, *arguments: Any) -> bool:
    """Not after a leading batch, though -1 looks like the last index of any interval."""
    return loop.batch_idx >= 0 and bool(type(loop)._should_check_val_fx(loop, *arguments))
