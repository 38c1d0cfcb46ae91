"""A DataLoader's batches, epoch after epoch, with a position that a checkpoint can hold."""

import json
from collections.abc import Iterator, Mapping
from dataclasses import asdict, dataclass
from typing import Any

from torch.utils.data import DataLoader, SequentialSampler

from reshuffle import StateMismatch
from reshuffle.torch._dataset import Dataset


@dataclass(frozen=True)
class Position:
    """A loader's state. It is flat and always has every field, as torch.distributed.checkpoint needs."""

    epoch: int
    is_over: bool = False
    dataset: str = ""
    """The dataset's state in JSON, or empty at the start of an epoch."""
    turn: int = 0
    """How many batches a replica on several machines has trained on beyond the dataset's state."""
    layout: str = ""
    """What fixes which batches those are."""


@dataclass
class Pass:
    """What there is to read of an epoch that the dataset has been set to."""

    epoch: int
    turns: range
    """Numbers the batches from where the dataset starts. Only a replica on several machines skips any."""
    taken: int = 0


class EpochLoader:
    """Wraps the DataLoader of a `Dataset`. Each whole pass is the next epoch, and its state resumes exactly.

    It is no DataLoader itself, so frameworks do not divide it again. If a process group exists, making one is
    a collective call.

    Args:
        loader: With a `batch_size`, and no sampler or `shuffle`.
        dp_rank: This rank's data-parallel rank, under tensor or pipeline parallelism. Ranks with the same one
            get the same batches: one reads each batch, and broadcasts it.
    """

    def __init__(self, loader: DataLoader[Any], *, dp_rank: int | None = None) -> None:
        self.dataset, self.batch_size = _check_loader(loader)
        self.next_epoch = 0
        """The epoch that the next pass reads. After `load_state_dict`, where the training loop starts."""
        self._loader = loader
        self._replica = self.dataset.join_group(dp_rank)
        self._readers = len(self._replica.readers) if self._replica else 1
        self._length = len(loader) * self._readers
        self._pass: Pass | None = None
        self._loaded: Position | None = None

    def __len__(self) -> int:
        """The batches in a whole epoch, also when a resume leaves fewer."""
        return self._length

    def set_epoch(self, epoch: int) -> None:
        """Makes the next pass read this epoch. Needed only to jump, or after a pass that stopped early.

        After `load_state_dict`, the saved epoch goes on from the saved batch.
        """
        if self._pass and (self._pass.epoch != epoch or self._pass.taken):
            self._pass = None
        self.next_epoch = epoch

    def next_pass_length(self) -> int:
        """How many batches the next pass has. Waits for its epoch, so every rank must call it."""
        return len(self._open().turns)

    def __iter__(self) -> Iterator[Any]:
        # A generator, so that nothing waits for an epoch before its first batch is wanted.
        current = self._open()
        current.taken = 0
        if not current.turns:
            self._move_past(current)
            return
        for batch in self._replica.broadcast(self._loader, current.turns) if self._replica else self._loader:
            current.taken += 1
            # Move on before the last batch, since frameworks count batches and never ask for one more.
            if current.taken == len(current.turns):
                self._move_past(current)
            yield batch

    def state_dict(self) -> dict[str, Any]:
        """The position after the batches handed out so far. One rank's serves for all."""
        return asdict(self._position(untrained_batches=0))

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Makes the next pass go on from there. With `Dataset(elastic=True)`, also on other machines."""
        position = Position(**state)
        if position.turn and position.layout != self._layout():
            raise StateMismatch(
                f"the state was saved when only {position.turn} of a replica's machines had had their turn, "
                "so it needs the same machines and batch size; resume from a step that is a multiple of a "
                "replica's machines, or set the state's \"turn\" to 0 to train on those batches again"
            )
        self._pass, self._loaded = None, position
        self.next_epoch = position.epoch + position.is_over

    def _position(self, untrained_batches: int) -> Position:
        current, loaded = self._pass, self._loaded
        if current is None:
            is_at_loaded = loaded and self.next_epoch - loaded.epoch in (0, loaded.is_over)
            return loaded if loaded and is_at_loaded else Position(self.next_epoch)
        trained = max(current.taken - untrained_batches, 0)
        if trained == len(current.turns):
            return Position(current.epoch, is_over=True)
        # The dataset's state has one count for all ranks, so it covers whole rounds of turns.
        rounds, turn = divmod(current.turns[trained], self._readers)
        dataset = json.dumps(self.dataset.state_dict(consumed=rounds * self.batch_size))
        return Position(current.epoch, dataset=dataset, turn=turn, layout=self._layout() if turn else "")

    def _layout(self) -> str:
        return json.dumps({"batch_size": self.batch_size, "workers": self._replica and self._replica.layout})

    def _open(self) -> Pass:
        """The next pass. One that stopped early is not left behind, so that a peek costs no epoch."""
        epoch = self.next_epoch
        if self._pass and self._pass.epoch == epoch:
            return self._pass
        if self._loaded and self._loaded.epoch != epoch:
            self._loaded = None
        start, turns = self._loaded or Position(epoch), range(0)
        if not start.is_over:
            if start.dataset:
                self.dataset.load_state_dict(json.loads(start.dataset))
            self.dataset.set_epoch(epoch)
            turns = range(start.turn, len(self._loader) * self._readers)
        self._pass = Pass(epoch, turns)
        return self._pass

    def _move_past(self, finished: Pass) -> None:
        self.next_epoch, self._loaded = finished.epoch + 1, None


def _check_loader(loader: DataLoader[Any]) -> tuple[Dataset[Any], int]:
    """The loader's dataset and batch size. Raises unless a count of its batches says which samples remain."""
    dataset = loader.dataset
    if not isinstance(dataset, Dataset):
        raise TypeError(
            f"the loader must read a reshuffle.torch.Dataset, not a {type(dataset).__name__}; "
            "use its transform, or a subclass, in place of a wrapper"
        )
    if dataset.tail == "uneven":
        raise ValueError('all ranks must take the same number of steps, so use tail="pad" or "drop"')
    is_in_order = isinstance(loader.sampler, SequentialSampler) and getattr(loader, "in_order", True)
    if loader.batch_size is None or not is_in_order:
        raise ValueError(
            "give the DataLoader a batch_size, and no sampler, shuffle=True or in_order=False; "
            "the dataset is already shuffled and divided"
        )
    return dataset, loader.batch_size
