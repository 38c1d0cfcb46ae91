"""Training with the Hugging Face Trainer: see docs/transformers.md. Needs the `transformers` extra."""

import math
from pathlib import Path
from typing import Any, NamedTuple, cast

import torch
import transformers
from accelerate.utils import find_batch_size
from torch.utils.data import DataLoader
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_callback import ExportableState, TrainerCallback, TrainerState
from transformers.trainer_utils import get_last_checkpoint

from reshuffle import StateMismatch
from reshuffle.accelerate import data_parallel_rank, gather_uneven, prepare_validation
from reshuffle.torch import EpochLoader, ValidationDataset, ValidationLoader

__all__ = ["Trainer"]

# Without this method to override, a resume would start wherever the count of steps happens to point.
if not hasattr(transformers.Trainer, "_init_training_state"):
    raise ImportError(f"reshuffle.transformers does not work with transformers {transformers.__version__}")

# What our loader keeps of the one that the stock Trainer makes.
LOADER_OPTIONS = (
    "collate_fn",
    "num_workers",
    "pin_memory",
    "worker_init_fn",
    "multiprocessing_context",
    "prefetch_factor",
    "persistent_workers",
    "in_order",
)


class _Start(NamedTuple):
    epoch: int
    skipped_batches: int


class ReshufflePosition(TrainerCallback, ExportableState):
    """Puts the loader's position into each checkpoint's trainer_state.json, under this class's name."""

    _loader: EpochLoader | None = None

    def on_train_begin(self, *_: Any, **objects: Any) -> None:
        self._loader = objects["train_dataloader"]

    def state(self) -> dict[str, Any]:
        return {"args": {}, "attributes": {}, "loader": self._loader and self._loader.state_dict()}


class Trainer(transformers.Trainer):
    """A `transformers.Trainer` whose `train_dataset` is a `reshuffle.torch.Dataset`.

    Its `eval_dataset` may be a `reshuffle.torch.ValidationDataset`, or any other.

    It combines with other subclasses: `class Mine(reshuffle.transformers.Trainer, Seq2SeqTrainer)`.
    """

    _resumed: TrainerState | None = None
    _start = _Start(0, 0)
    _batch_samples = 0
    _validation_loader: tuple[ValidationDataset[Any], ValidationLoader] | None = None

    def train(self, resume_from_checkpoint: str | bool | None = None, *args: Any, **options: Any) -> Any:
        checkpoint = resume_from_checkpoint
        if checkpoint is True:
            checkpoint = get_last_checkpoint(self.args.output_dir)
        self._resumed = None
        if checkpoint:
            self._resumed = TrainerState.load_from_json(str(Path(str(checkpoint), TRAINER_STATE_NAME)))
        self.remove_callback(ReshufflePosition)
        self.add_callback(ReshufflePosition)
        return super().train(checkpoint or resume_from_checkpoint, *args, **options)

    def get_train_dataloader(self) -> Any:
        if (strategy := self.args.train_sampling_strategy) not in ("random", "sequential"):
            raise ValueError(f"reshuffle sets the order of the samples, so it cannot be {strategy!r}")
        dp_rank = data_parallel_rank(self.accelerator)
        stock = super().get_train_dataloader()
        loader: DataLoader[Any] = DataLoader(
            stock.dataset,
            self._train_batch_size,
            drop_last=self.args.dataloader_drop_last,
            **{name: getattr(stock, name) for name in LOADER_OPTIONS},
        )
        return EpochLoader(loader, dp_rank=dp_rank)

    def _get_dataloader(
        self, dataset: Any, description: str, batch_size: int, *args: Any, **options: Any
    ) -> Any:
        """Keeps the validation split's loader, and so any persistent processes, for the next evaluation."""
        if not isinstance(dataset, ValidationDataset):
            return super()._get_dataloader(dataset, description, batch_size, *args, **options)
        if self._validation_loader is None or self._validation_loader[0] is not dataset:
            stock = super()._get_dataloader(cast(Any, range(batch_size)), description, batch_size)
            loader = DataLoader(
                dataset, batch_size, **{name: getattr(stock, name) for name in LOADER_OPTIONS}
            )
            self._validation_loader = dataset, prepare_validation(self.accelerator, loader)
        return self._validation_loader[1]

    def evaluation_loop(self, dataloader: Any, *args: Any, **options: Any) -> Any:
        # The stock loop puts its own function back when it ends.
        if isinstance(dataloader, ValidationLoader):
            self.gather_function = self._gather_uneven
        return super().evaluation_loop(dataloader, *args, **options)

    def prediction_step(self, model: Any, inputs: Any, *args: Any, **options: Any) -> Any:
        if self.gather_function == self._gather_uneven:
            self._batch_samples = find_batch_size(inputs)
        return super().prediction_step(model, inputs, *args, **options)

    def _gather_uneven(self, tensors: Any) -> Any:
        """Weighs a batch's loss by its samples. The stock loop has repeated it as if the batch were full."""
        full, samples = self.args.eval_batch_size, self._batch_samples
        if isinstance(tensors, torch.Tensor) and tensors.shape == (full,) and samples != full:
            tensors = tensors[:1].repeat(samples)
        return gather_uneven(self.accelerator, tensors)

    def get_resumed_dataloader(self, dataloader: Any, num_batches: int) -> Any:
        """Skips nothing, since the loader itself starts at the saved sample."""
        return dataloader

    def num_examples(self, dataloader: Any) -> int:
        """Counts every rank's samples, since our dataset has only this one's."""
        if isinstance(dataloader, ValidationLoader):
            return dataloader.split_samples
        if not isinstance(dataloader, EpochLoader):
            return super().num_examples(dataloader)
        total_batch_size = self.get_total_train_batch_size(self.args) // self.args.gradient_accumulation_steps
        return len(dataloader) * total_batch_size

    def set_initial_training_values(self, args: Any, dataloader: Any) -> Any:
        """On a resume, counts the steps that remain from the loader's position.

        The stock Trainer finds its position from the steps taken, which holds only while the number of
        machines and the batch size stay the same.
        """
        values = super().set_initial_training_values(args, dataloader)
        epochs, epoch_steps, *unchanged, max_steps = values
        self._start = _Start(0, 0)
        if self._resumed is None:
            return values
        saved = cast(dict[str, Any], self._resumed.stateful_callbacks).get(ReshufflePosition.__name__)
        if saved is None:
            raise StateMismatch(
                "this checkpoint was not saved by reshuffle's Trainer, so it has no position in the data; "
                "load its weights with from_pretrained() instead"
            )
        dataloader.load_state_dict(saved["loader"])
        epoch, accumulation = dataloader.next_epoch, args.gradient_accumulation_steps
        rest = dataloader.next_pass_length() if epoch == saved["loader"]["epoch"] else len(dataloader)
        # Skip whole steps only, so that the Trainer's steps keep their full number of batches.
        self._start = _Start(epoch, (len(dataloader) - rest) // accumulation * accumulation)
        steps_at_epoch_end = self._resumed.global_step + math.ceil(rest / accumulation)
        if args.max_steps > 0:
            epochs = epoch + 1 + math.ceil((max_steps - steps_at_epoch_end) / epoch_steps)
        else:
            max_steps += steps_at_epoch_end - (epoch + 1) * epoch_steps
        return epochs, epoch_steps, *unchanged, max_steps

    def _init_training_state(self, *args: Any, **options: Any) -> tuple[int, int]:
        super()._init_training_state(*args, **options)
        return self._start
