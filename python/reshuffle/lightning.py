"""Training with Lightning: see docs/lightning.md. Needs the `lightning` extra."""

from dataclasses import asdict
from types import SimpleNamespace
from typing import Any

from lightning.pytorch import LightningDataModule, Trainer
from torch.utils.data import DataLoader

from reshuffle.torch import EpochLoader, ValidationLoader

__all__ = ["DataModule"]


class DataModule(LightningDataModule):
    """Trains on a DataLoader of a `reshuffle.torch.Dataset`, and keeps its position in each checkpoint.

    Args:
        loader: With a `batch_size`, and no sampler or `shuffle`. It may be made before the process group.
        validation: The same, of a `reshuffle.torch.ValidationDataset`.
    """

    def __init__(self, loader: DataLoader[Any], validation: DataLoader[Any] | None = None) -> None:
        super().__init__()
        self._loader = loader
        self._epochs: _TrainerLoader | None = None
        self._loaded_state: dict[str, Any] = {}
        # Only then, since a data module that has this hook hides the model's own.
        if validation is not None:
            self._validation = validation
            self.val_dataloader = self._validation_loader  # type: ignore[method-assign]

    def train_dataloader(self) -> EpochLoader:
        assert self.trainer, "only a Trainer can ask for this loader"
        if self._epochs is None or self._epochs.trainer is not self.trainer:
            self._epochs = _TrainerLoader(self._loader, self.trainer)
        if self._loaded_state:
            self._epochs.load_state_dict(self._loaded_state)
            self._loaded_state = {}
        return self._epochs

    def _validation_loader(self) -> ValidationLoader:
        assert self.trainer, "only a Trainer can ask for this loader"
        return ValidationLoader(self._validation, dp_rank=_data_parallel_rank(self.trainer))

    # Lightning saves a loader's state too, but never loads it if `estimated_stepping_batches` was read first.
    def state_dict(self) -> dict[str, Any]:
        return {"reshuffle": self._epochs.state_dict()} if self._epochs else {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        self._loaded_state = state_dict["reshuffle"]
        if self._epochs:
            self._epochs.load_state_dict(self._loaded_state)


def _data_parallel_rank(trainer: Trainer) -> int | None:
    return (trainer.distributed_sampler_kwargs or {}).get("rank")


class _TrainerLoader(EpochLoader):
    """Follows a Trainer's epochs, and keeps its count of batches true."""

    def __init__(self, loader: DataLoader[Any], trainer: Trainer) -> None:
        super().__init__(loader, dp_rank=_data_parallel_rank(trainer))
        self.trainer = trainer
        # Lightning tells a loader's sampler of each epoch, and not the loader.
        self.sampler = SimpleNamespace(set_epoch=self._start_epoch)

    def state_dict(self) -> dict[str, Any]:
        """Leaves out a batch that an exception interrupted."""
        counts = self._progress.current
        return asdict(self._position(untrained_batches=counts.ready - counts.processed))

    @property
    def _progress(self) -> Any:
        return self.trainer.fit_loop.epoch_loop.batch_progress

    def _start_epoch(self, epoch: int) -> None:
        self.set_epoch(epoch)
        if not self.trainer.fit_loop.restarting:
            return
        # Lightning ends an epoch when its count reaches len(self). The saved count is in the batches of the
        # earlier run, which may have had other machines, so move it to where the rest fits exactly.
        rest, counts = self.next_pass_length(), self._progress.current
        shift = len(self) - rest - counts.processed
        counts.ready += shift
        counts.started += shift
        counts.processed += shift
        counts.completed += shift
        self._progress.is_last_batch = rest == 0
