"""Training with Lightning: see docs/lightning.md. Needs the `lightning` extra."""

from collections.abc import Iterable
from contextlib import ExitStack
from functools import partial
from typing import Any, cast

from lightning.pytorch import LightningDataModule, Trainer
from lightning.pytorch.loops import evaluation_loop, fit_loop, prediction_loop
from lightning.pytorch.trainer.connectors import data_connector
from lightning.pytorch.utilities import CombinedLoader
from torch.utils.data import DataLoader

from reshuffle import PositionUnknown
from reshuffle._as_saved import require_as_saved
from reshuffle._marks import Staged
from reshuffle._position import Position, Saved, is_loader_state
from reshuffle.lightning._evaluation import EvaluationLoader, data_parallel_rank, for_evaluation, is_fitting
from reshuffle.lightning._loader import EPOCH_BATCHES, TrainerLoader
from reshuffle.torch import EpochLoader, ValidationLoader

__all__ = ["DataModule"]


class _SplitHook:
    """What `super().val_dataloader` finds. Only with a split, since such a hook hides the model's own."""

    def __get__(self, data: "DataModule | None", owner: "type[DataModule]") -> Any:
        if data is not None and data._validation is not None:
            return data._validation_loader
        return super(DataModule, owner if data is None else data).val_dataloader  # type: ignore[misc]


class DataModule(LightningDataModule):
    """Trains on a DataLoader of a `reshuffle.torch.Dataset`, and keeps its position in each checkpoint.

    Args:
        loader: As for `EpochLoader`. It may be made before the process group.
        validation: The same, of a `reshuffle.torch.ValidationDataset`.
        untrained: For a checkpoint that has no position. See `EpochLoader.load_state_dict`.
    """

    _validation: DataLoader[Any] | None = None
    val_dataloader = _SplitHook()

    def __init__(
        self,
        loader: DataLoader[Any],
        validation: DataLoader[Any] | None = None,
        *,
        untrained: int | None = None,
    ) -> None:
        super().__init__()
        self._loader, self._untrained = loader, untrained
        self._epochs: TrainerLoader | None = None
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
        # Only a Trainer that is training gets the loader that has the position.
        if self.trainer is None or not self.trainer.training:
            return cast(EpochLoader, EvaluationLoader(self._loader, self.trainer, self._epochs))
        loader, loop = self._loader_for(self.trainer), self.trainer.fit_loop
        last = TrainerLoader.of(self.trainer)
        loader.attach()
        # Another fit() of the same Trainer goes on from the last one, as if from a checkpoint.
        if loop._combined_loader is None and last and loader.goes_on_from(last) and not loop.is_resuming:
            counts = loop.state_dict()
            _align(counts, loader.resume(last.state_dict(), last.counts()))
            loop.load_state_dict(counts)
        return loader

    def _loader_for(self, trainer: Trainer) -> TrainerLoader:
        if self._epochs is None or self._epochs.trainer is not trainer:
            self._epochs = TrainerLoader(self._loader, trainer, data_parallel_rank(trainer), self._untrained)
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
        return ValidationLoader(self._validation, dp_rank=data_parallel_rank(self.trainer))

    # Lightning saves a loader's state too, but never loads it if `estimated_stepping_batches` was read first.
    def state_dict(self) -> dict[str, Any]:
        if (trainer := self.trainer) is None:
            return {}
        if self._epochs and self._epochs.trainer is trainer:
            return {"reshuffle": self._epochs.state_dict()}
        # Since its fit, the Trainer may have had another data module, or this one another Trainer.
        last = TrainerLoader.of(trainer)
        if last and last.has_trained and (last._loader is self._loader or trainer.state.fn != "fit"):
            return {"reshuffle": last.state_dict()}
        # Also before the first batch, since the Tuner comes back to a checkpoint from then.
        return {"reshuffle": Saved(Position(trainer.current_epoch)).as_dict()}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Only a fit that resumes has a use for the position. `validate` and others load checkpoints too."""
        trainer = self.trainer
        if trainer is None or not is_fitting(trainer):
            return
        if "reshuffle" not in state_dict:
            return  # a subclass's own
        self._has_loaded = True
        loops = trainer._checkpoint_connector._loaded_checkpoint.get("loops", {})
        loader = self._loader_for(trainer)
        state = _at_last_step(state_dict["reshuffle"], loops, loader)
        # Lightning has saved the loader's state too, and may load that one afterwards.
        for copy in loops.get("fit_loop", {}).get("state_dict", {}).get("combined_loader", []):
            if copy == state_dict["reshuffle"]:
                copy.update(state)
        saved = loader.resume(state, loops)
        if loops:  # which Lightning loads next
            _align(loops["fit_loop"], saved)


def _check_iterable(loader: object, source: Any, *arguments: Any) -> None:
    """Lightning's own check makes an iterator and drops it, whose thread would read beside training's."""
    if not (isinstance(source.instance, DataModule) and isinstance(loader, Iterable)):
        data_connector._check_dataloader_iterable(loader, source, *arguments)


def _check_for_evaluation(loader: object, *arguments: Any) -> None:
    """The same, but any wrapper may hide a loader of ours, whose two passes would share a process group."""
    if not isinstance(loader, Iterable):
        data_connector._check_dataloader_iterable(loader, *arguments)


def _resolve_overfit_batches(loaders: CombinedLoader, *arguments: Any, **options: Any) -> None:
    """Lightning's own error would ask for a subclass of DataLoader."""
    if any(isinstance(it, EpochLoader | Staged) for it in loaders.flattened):
        raise ValueError(
            "overfit_batches needs the same batches in each epoch, but reshuffle gives each epoch others. "
            "Take batches = reshuffle.torch.EpochLoader(loader).peek(n), and fit on "
            "DataLoader(batches, batch_size=None) with use_distributed_sampler=False"
        )
    data_connector._resolve_overfit_batches(loaders, *arguments, **options)


vars(fit_loop).update(_resolve_overfit_batches=_resolve_overfit_batches)
fit_loop._check_dataloader_iterable = _check_iterable  # type: ignore[attr-defined, assignment]
for _loop in evaluation_loop, prediction_loop:
    vars(_loop).update(_check_dataloader_iterable=_check_for_evaluation, _process_dataloader=for_evaluation)


def _dump_checkpoint(trainer: Trainer, *arguments: Any, **options: Any) -> dict[str, Any]:
    """A data module knows only the last Trainer that was given it, which may not be the one that saves."""
    connector, data = trainer._checkpoint_connector, getattr(trainer, "datamodule", None)
    with ExitStack() as stack:
        if isinstance(data, DataModule):
            stack.callback(setattr, data, "trainer", data.trainer)
            data.trainer = trainer
        checkpoint: dict[str, Any] = type(connector).dump_checkpoint(connector, *arguments, **options)
    if "loops" in checkpoint and (loader := TrainerLoader.of(trainer)):
        checkpoint["loops"] |= loader.counts()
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
    return next(({"reshuffle": it} for it in states if is_loader_state(it)), {})


def _at_last_step(state: dict[str, Any], loops: dict[str, Any], loader: TrainerLoader) -> dict[str, Any]:
    """0.1.0 saved all that had been read. Lightning's own counts show which of that had reached a step."""
    trainer, position = loader.trainer, Saved.parse(state).position
    if not loops or EPOCH_BATCHES in loops or not position.is_mid_epoch or position.turn:
        return state
    read, size = loops["fit_loop"]["epoch_loop.batch_progress"]["current"]["ready"], loader.batch_size or 0
    if position.dataset_state["start"] != read * size or not trainer.lightning_module.automatic_optimization:
        return state
    waiting = _batches_with_no_step(loops["fit_loop"], loader)
    return Saved(position.at_sample((read - waiting) * size)).as_dict() if waiting else state


def _batches_with_no_step(counts: dict[str, Any], loader: TrainerLoader) -> int:
    """A checkpoint lacks the batches of a step. Its counts allow some numbers, and may rule out today's."""
    batches = counts["epoch_loop.batch_progress"]["current"]
    optimizer = counts["epoch_loop.automatic_optimization.optim_progress"]["optimizer"]
    read, steps = batches["ready"], optimizer["step"]["current"]["completed"]
    # Lightning zeroes the gradients in the first batch of each step.
    has_gradients = optimizer["zero_grad"]["current"]["ready"] > steps
    possible = range(1, read + 1) if has_gradients else range(read - batches["processed"] + 1)
    waiting: dict[int, int] = {
        each: left
        for each in range(1, read + 1)
        if (left := read - steps * each) in possible and left <= each
    }
    if len(answers := sorted(set(waiting.values()))) == 1:
        return answers[0]
    if len(possible) == 1:
        return possible[0]
    if loader._untrained is not None:
        return loader._untrained
    if (each := loader.trainer.accumulate_grad_batches) not in waiting:
        raise PositionUnknown(
            f"version 0.1.0 saved this checkpoint after {read} batches and {steps} steps of its epoch, under "
            "another accumulate_grad_batches. Say how many of those batches had had no step: "
            f"{loader._to_load}"
        )
    require_as_saved(
        f"how many of its epoch's {read} batches had had no step",
        f"it was saved with accumulate_grad_batches={each} too",
        f"give that number as k: {loader._to_load}",
        PositionUnknown,
    )
    return waiting[each]


def _align(counts: dict[str, Any], saved: Saved) -> None:
    """Makes the saved state of Lightning's loop agree with the position, on which epoch is under way.

    Lightning counts an epoch as done when `max_time`, `max_steps` or `should_stop` ends it early. And it
    tells where a checkpoint was saved by the differences between its counts, which some resumes skew.
    """
    epochs, batches = counts["epoch_progress"], counts["epoch_loop.batch_progress"]
    # The last batches of one epoch may lead the next, which is then the Trainer's.
    position = saved.position
    if saved.loop_epoch:
        position = Position(saved.loop_epoch)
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

    # A validation that is run again reads its loader from the start.
    if validated := counts.get("epoch_loop.val_loop.batch_progress"):
        validated.update(current=dict.fromkeys(validated["current"], 0), is_last_batch=False)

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
