"""Commits at the steps of a Lightning Trainer, for `reshuffle.lightning`."""

from collections.abc import Callable
from typing import Any

from lightning.pytorch import Callback, Trainer
from lightning.pytorch.loops.fetchers import _DataLoaderIterDataFetcher

from reshuffle._marks import Mark, Tally
from reshuffle.torch._framework_loader import FrameworkLoader, has_gradients


def epochs_done(trainer: Trainer) -> int:
    return int(trainer.fit_loop.epoch_progress.state_dict()["current"]["processed"])


class Steps(Callback):
    """Commits at the steps of one of the Trainer's epochs. It runs before the program's callbacks."""

    def __init__(
        self,
        loader: FrameworkLoader,
        trainer: Trainer,
        fetcher: Any,
        ends_with: Callable[[int], bool],
        last: "Steps | None",
    ) -> None:
        self._loader, self._course, self._trainer, self._ends_with = (
            loader,
            loader._course,
            trainer,
            ends_with,
        )
        self._loop: Any = trainer.fit_loop.epoch_loop
        self._is_manual = not trainer.lightning_module.automatic_optimization
        self._module_fetches = isinstance(fetcher, _DataLoaderIterDataFetcher)
        self.epoch, self._first = epochs_done(trainer), self._loop.batch_progress.current.ready
        combined, given = fetcher.combined_loader, loader._as_given()
        pairs = zip(combined.flattened, combined._iterator.iterators, strict=True)
        self._tally: Tally[Mark] | None = next((batches.tally for it, batches in pairs if it is given), None)
        self.is_through = False
        """Whether Lightning has processed the epoch's last batch."""
        # The marks of the batch in hand and of the one before, which may be the last epoch's.
        self._mark: Mark | None = last._mark if last and self._course.owes(last.epoch) else None
        self._mark_before: Mark | None = None
        self._mark_at_backward: Mark | None = None
        # The optimizers that were asked to step since the batch began, and those that have.
        self._asked: set[int] = set()
        self._stepped: set[int] = set()
        self._global_step = self._trainer.global_step
        self._has_begun = self._has_worked = self._owes_backward = self._had_gradients = False
        # DeepSpeed's optimizers, and some wrappers, take no hooks. Their steps count at the batch's end.
        hookable = (it for it in self._trainer.optimizers if hasattr(it, "_optimizer_step_post_hooks"))
        self._hooks = [it.register_step_post_hook(self._on_step) for it in hookable]

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()

    def mark_in_hand(self) -> Mark | None:
        return (self._tally.last if self._module_fetches and self._tally else None) or self._mark

    def on_train_batch_start(self, *_: Any) -> None:
        self._mark_before, self._mark = self._mark, None
        if self._tally and not self._module_fetches:
            count = self._loop.batch_progress.current.ready - self._first
            self._mark = self._tally.mark(min(count, self._tally.count))  # another loader may be longer
        else:
            self._mark_before = None
        if self._loop._num_ready_batches_reached():
            self._mark = self._end() or self._mark
        self._asked, self._stepped, self._global_step = set(), set(), self._trainer.global_step
        self._has_begun, self._has_worked = True, False
        # A module that has never stepped may be changing its weights in some other way.
        if self._is_manual and not (
            self._global_step or self._loader._program_commits or self._course.commits.latest
        ):
            self._loader._doubt()

    def on_before_backward(self, *_: Any) -> None:
        if self._is_manual and self._stepped and self._has_worked:
            self._loader._doubt()  # a part of this batch has reached the weights
        elif self._is_manual and self._have_all_stepped():
            self._loader._see_step(self._mark_before)
            self._asked, self._stepped = set(), set()
        self._mark_at_backward = self._mark
        self._has_worked = self._owes_backward = self._loader._may_gather = True

    def on_before_optimizer_step(self, _trainer: Any, _module: Any, optimizer: Any) -> None:
        self._asked.add(id(optimizer))

    def _on_step(self, optimizer: Any, *_: Any) -> None:
        if self._has_begun and (
            self._is_manual or (self._has_worked and not self._loop._should_accumulate())
        ):
            self._stepped.add(id(optimizer))
            self._see_steps()

    def on_train_batch_end(self, *_: Any) -> None:
        if not self._is_manual:
            has_stepped = self._trainer.global_step > self._global_step
            self._asked = {id(it) for it in self._trainer.optimizers if has_stepped}
            if self._may_keep_its_batch():
                if has_stepped and self._owes_backward:
                    self._owes_backward = False
                    self._loader._see_step(self._mark_at_backward)
                return
        # A scaler may have skipped a step, or the step came with no `manual_backward`.
        is_unseen = self._asked - self._stepped or (self._stepped and not self._has_worked)
        self._stepped, self._has_worked = self._stepped | self._asked, True
        if is_unseen:
            self._see_steps()
        if self._loop._num_ready_batches_reached():
            self.finish()

    def finish(self) -> None:
        if not self.is_through:
            self.is_through = True
            self._had_gradients = self._is_manual and has_gradients(self._trainer.optimizers)
        self.settle()

    def settle(self) -> None:
        """Once the epoch is through, commits the rest of it, unless batches may still wait for a step."""
        loader, course = self._loader, self._course
        is_open = course.epoch == self.epoch >= course.position.next_epoch
        # A new fit drops the gradients too, but is to make them again.
        if not (self.is_through and is_open) or self._trainer.fit_loop._combined_loader is None:
            return
        is_waiting = self._is_manual and has_gradients(self._trainer.optimizers)
        # Gradients that vanish within a batch may have been dropped, applied, or put aside.
        is_hidden = self._is_manual and self._owes_backward and not (is_waiting or self._had_gradients)
        if not (end := self._end()):
            return
        if not (is_waiting or is_hidden):
            loader._commit(end)
        elif not course.is_read_through or (is_hidden and not loader._program_commits):
            loader._doubt()

    def _end(self) -> Mark | None:
        """The end of the loader's epoch, if that comes with the Trainer's."""
        return self._course.end_mark() if not self._module_fetches and self._ends_with(self.epoch) else None

    def _may_keep_its_batch(self) -> bool:
        """Whether `training_step` has returned None, and so may train on this batch with a later one."""
        is_known = self._mark and not self._loader._ranks_may_differ() and not self._loader._program_commits
        return bool(is_known) and not self._has_worked and not self._loop._num_ready_batches_reached()

    def _have_all_stepped(self) -> bool:
        return len(self._stepped) == len(self._trainer.optimizers)

    def _see_steps(self) -> None:
        is_whole = self._has_worked and self._have_all_stepped()
        self._owes_backward &= not is_whole
        if not self.is_through or self._course.owes(self.epoch):
            self._loader._see_step(self._mark if is_whole else None)
