"""Commits at the steps of the Hugging Face Trainer, for `reshuffle.transformers`."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

from transformers.trainer_callback import TrainerCallback, TrainerControl
from transformers.trainer_utils import has_length

from reshuffle import PositionUnknown, StateMismatch
from reshuffle._marks import Mark, Staged, Tally, regroups
from reshuffle._position import Saved
from reshuffle.torch._epoch_loader import EpochLoader
from reshuffle.torch._framework_loader import lost_counts

TO_COMMIT = (
    "have get_train_dataloader() return super().get_train_dataloader().through(one_for_one(Wrapper)), and "
    "fetch ahead, drop or merge batches only in such a stage"
)


class Steps(TrainerCallback):
    """Counts the batches that the Trainer has trained on. It runs before the program's callbacks.

    A step is committed if that count is what our own iterator has handed out, or if it ends the epoch.

    Args:
        given: What the Trainer reads: the loader, or its stages or wrapper.
        fetched: Gives the number of batches that it has taken for the coming step.
    """

    def __init__(self, loader: EpochLoader, given: Any, fetched: Callable[[], int]) -> None:
        self.loader, self._given, self._fetched = loader, given, fetched
        loader._course.is_led = True
        loader._to_commit, loader._to_load = TO_COMMIT, "call train(checkpoint, untrained=k)"
        loader.set_epoch(0)
        loader.commit(0)
        self._lost_counts, self._control = lost_counts(loader), TrainerControl()
        self._tally: Tally[Mark] | None = None
        self._trained, self._has_lost_count = 0, False
        self.batches: int | None = None
        """How many batches the Trainer will take in this epoch, if that is known."""

    def resume(self, state: Mapping[str, Any], untrained: int | None) -> tuple[int, int]:
        """Returns the epoch, and how many of the Trainer's batches it has left."""
        loader = self.loader
        if untrained is None:
            self._stateful().load_state_dict(state)
        else:
            loader.load_state_dict(state, untrained=untrained)
        # The stock loop would take an epoch with no batch left for an empty dataset, and stop.
        if loader.next_pass_length() == 0:
            loader.set_epoch(loader.next_epoch + 1)
        return loader.next_epoch, self._batches_left() or 0

    def hold_to_trainers_count(self, epochs_trained: float, rest: int, untrained: int | None) -> int:
        """Returns the batches that are really left of a state that may be of 0.2.0.

        That release could count what a prefetcher held. The Trainer's count shows such batches, but not
        whether they were held or had been passed over on purpose.
        """
        loader, position, whole = self.loader, self.loader._course.position, len(self.loader)
        is_comparable = rest and position.is_mid_epoch and not (loader._has_readers or position.turn)
        if not is_comparable or loader.dataset.part.checkpoint or loader._reader._machines > 1:
            return rest
        if (unseen := whole - rest - round((epochs_trained - position.epoch) * whole)) <= 0:
            return rest
        if untrained is None or not 0 <= untrained <= unseen:
            raise PositionUnknown(
                f"an earlier release saved this checkpoint {unseen} batches beyond those that the Trainer "
                f"counted. If a prefetcher held them, call train(checkpoint, untrained={unseen}). If they "
                "were passed over on purpose, or the batch size changed in that epoch, pass untrained=0"
            )
        count = position.dataset_state["start"] - untrained * loader._reader.batch_size
        return self.resume(Saved(position.at_sample(count)).as_dict(), 0)[1]

    def begin_epoch(self, epoch: int, given: Any) -> Iterable[Any]:
        """Returns the batches for the Trainer to read."""
        (given if hasattr(given, "set_epoch") else self.loader).set_epoch(epoch)
        self._trained, self._has_lost_count, self.batches = 0, False, self._batches_left()
        batches: Any = iter(given)
        is_ours = type(given).__iter__ in (EpochLoader.__iter__, Staged.__iter__)
        self._tally = batches.tally if is_ours else None
        return _Begun(batches)

    def loader_state(self) -> dict[str, Any]:
        self._end_epoch_if(self._control.should_epoch_stop and not self._control.should_training_stop)
        course = self.loader._course
        if course.position.is_mid_epoch and not self._has_lost_count and self._lost_counts.has(course.epoch):
            self.loader._doubt()
        return dict(self._stateful().state_dict())

    def on_step_begin(self, *_: Any, **__: Any) -> None:
        """Compares the counts before the ranks exchange gradients, so that all know of it by the step."""
        if not self._has_lost_count and (
            not self._tally or self._tally.count != self._trained + self._fetched()
        ):
            self._has_lost_count = True
            self._lost_counts.add(self.loader._course.epoch)

    def on_substep_end(self, *_: Any, **__: Any) -> None:
        self._trained += 1

    def on_optimizer_step(self, args: Any, state: Any, control: TrainerControl, **_: Any) -> None:
        self._trained, self._control = self._trained + 1, control
        loader, tally = self.loader, self._tally
        ranks_may_differ = regroups(self._given)
        if self._trained == self.batches:
            self._end_epoch_if(True)
        elif tally and tally.count == self._trained and not self._has_lost_count:
            loader._commit(tally.mark(self._trained), is_own=ranks_may_differ)
            loader._course.forget_count()
        else:
            loader._doubt()
        # All ranks take a step together, whereas only the first saves.
        if ranks_may_differ:
            loader.gather()

    def on_epoch_end(self, args: Any, state: Any, control: TrainerControl, **_: Any) -> None:
        # The stock loop takes a rest of which a stage has dropped every batch for an empty dataset.
        if not self._trained and self.loader._course.start.is_mid_epoch:
            control.should_training_stop = False
        self._end_epoch_if(not control.should_training_stop)

    def _end_epoch_if(self, is_over: bool) -> None:
        if is_over and (end := self.loader._course.end_mark()):
            self.loader._commit(end)

    def _stateful(self) -> Any:
        return self._given if hasattr(self._given, "load_state_dict") else self.loader

    def _batches_left(self) -> int | None:
        rest, whole = self.loader.next_pass_length(), len(self.loader)
        if not has_length(self._given):
            return None
        if rest != whole != len(self._given):
            raise StateMismatch(
                f"the loader's wrapper yields {len(self._given)} batches of its {whole}, and nothing says "
                f"how many of those this checkpoint leaves. To fix it, {TO_COMMIT}"
            )
        return len(self._given) if rest == whole else rest


class _Begun:
    """An iterable of one iterator, which need not be iterable itself."""

    def __init__(self, batches: Iterator[Any]) -> None:
        self._batches = batches

    def __iter__(self) -> Iterator[Any]:
        return self._batches
