"""A job's `--mix` flags, and the launches under which a state of that job loads. Imports no framework.

The job's id covers only the first mix, and no master knows how far a checkpoint has come. So a state names
all of its mixes, and the trainer compares them. See journal/mixes-in-a-state.md.
"""

import json
import shlex
from itertools import pairwise
from typing import Any, NamedTuple

from reshuffle._slice import Slice
from reshuffle._worker import Job
from reshuffle.errors import Error, StateMismatch

# A source that has lost most of its samples may leave a few short epochs empty by chance.
MOST_EMPTY_EPOCHS = 16


class Mix(NamedTuple):
    first_epoch: int
    value: str
    """What follows `--mix`."""
    rows: dict[str, int]
    """Each reader's samples in an epoch, by source. Mixes that have the same are equal, however typed."""


class Schedule(NamedTuple):
    """A launch's mixes, sorted by epoch. It has none without `--mix`."""

    epoch_samples: int = 0
    mixes: tuple[Mix, ...] = ()

    @classmethod
    def of_job(cls, job: Job) -> "Schedule":
        return cls._among(job.readers or 0, job.mixes)

    @classmethod
    def of_slice(cls, part: Slice) -> "Schedule":
        return cls._among(part._table.job_readers if part._table else 0, part._native.mixes)

    @classmethod
    def _among(cls, readers: int, mixes: list[tuple[int, str, dict[str, int]]]) -> "Schedule":
        return cls(readers * sum(mixes[0][2].values()), tuple(Mix(*it) for it in mixes)) if mixes else cls()

    @classmethod
    def parse(cls, text: str) -> "Schedule":
        try:
            epoch_samples, mixes = json.loads(text) if text else cls()
            return cls(epoch_samples, tuple(Mix(int(at), value, dict(rows)) for at, value, rows in mixes))
        except (TypeError, ValueError) as error:
            raise StateMismatch(f"the state is damaged ({error!r}); load an earlier one") from error

    def __str__(self) -> str:
        return json.dumps(self, separators=(",", ":"), sort_keys=True) if self.mixes else ""

    @property
    def flags(self) -> str:
        words = [word for it in self.mixes for word in ("--mix", it.value)]
        return shlex.join(["--epoch-samples", str(self.epoch_samples), *words])

    def mix_in(self, epoch: int) -> Mix:
        return next(it for it in reversed(self.mixes) if it.first_epoch <= epoch)

    def check_launch(self, launch: "Schedule", begun: int) -> None:
        """Raises unless a state of this schedule, which has begun so many epochs, can go on under that."""
        free = max(begun, 1)  # another first mix is another job
        if self.mixes and (problem := self._conflict_with(launch, free)):
            raise StateMismatch(
                f"the state was saved under `{self.flags}`, and {problem}. Launch with those flags. "
                f"A new or changed mix may begin at @{free}ep or later"
            )

    def _conflict_with(self, launch: "Schedule", free: int) -> str | None:
        if not launch.mixes:
            return "this launch has no --mix"
        if launch.epoch_samples != self.epoch_samples:
            return f"this launch has --epoch-samples {launch.epoch_samples}"
        for epoch in sorted(it.first_epoch for it in (*self.mixes, *launch.mixes) if it.first_epoch < free):
            if (other := launch.mix_in(epoch)).rows != self.mix_in(epoch).rows:
                return f"this launch would change epoch {epoch}, which it reads by `--mix {other.value}`"
        typed = {it.first_epoch for it in launch.mixes}
        for before, planned in pairwise(self.mixes):
            at, instead = planned.first_epoch, launch.mix_in(planned.first_epoch)
            if at not in typed and planned.rows not in (before.rows, instead.rows):
                shares = instead.value.rpartition("@")[0] if instead.first_epoch else instead.value
                return (
                    f"this launch lacks the mix that was planned for epoch {at} (to cancel that, add "
                    f"`--mix {shares}@{at}ep`)"
                )
        return None

    def check_global_batch(self, samples: int) -> None:
        if self.mixes and self.epoch_samples % samples:
            raise ValueError(
                f"a global batch of {samples} does not divide --epoch-samples {self.epoch_samples}, so each "
                "epoch would leave samples out, repeat some, or end in a short batch; choose one that does"
            )

    def check_batch_size(
        self, tail: str, batch_size: int | None = None, ranks: int = 1, *, drops_last: bool = False
    ) -> None:
        """For batches that do not come from the dataset's batch sampler."""
        if self.mixes and tail == "drop":
            raise ValueError(
                'under --mix, tail="drop" with a batch_size would leave samples out of every epoch. Use '
                'tail="pad", or give the DataLoader batch_sampler=dataset.batch_sampler(global_batch=N)'
            )
        # Holes, or a resume with another batch size, can make the last batch short whatever its size is.
        if self.mixes and drops_last:
            raise ValueError(
                "under --mix, drop_last=True would leave out each short batch that ends an epoch, and the "
                'next epoch does not bring those samples again. Remove it; tail="pad" keeps batches full'
            )
        if batch_size and tail == "pad":
            self.check_global_batch(batch_size * ranks)

    def check_max_steps(self, max_steps: int, owner: str) -> None:
        if self.mixes and max_steps < 0:
            raise ValueError(
                f"under --mix an epoch is only {self.epoch_samples} samples, and no pass over the corpus, so "
                f"a count of epochs does not say how long to train; give max_steps to {owner}"
            )

    def check_lightning(self, trainer: Any, batches: int) -> None:
        """For epochs of so many batches. A trial that ends within `limit_train_batches` loses nothing."""
        self.check_max_steps(trainer.max_steps, "Lightning's Trainer")
        limit = trainer.limit_train_batches
        most = limit if isinstance(limit, int) else max(int(batches * limit), 1)
        if self.mixes and most < min(batches, trainer.max_steps * trainer.accumulate_grad_batches):
            raise ValueError(
                f"under --mix, limit_train_batches={limit} would leave out the rest of every epoch, and the "
                "next does not bring those samples again. Remove it, and lower --epoch-samples instead"
            )


class EmptyEpochs:
    """Raises once so many epochs in a row have had no sample, since a loop that counts steps would spin."""

    def __init__(self) -> None:
        self._epochs = range(0)

    def note(self, part: Slice) -> None:
        table, epoch = part._table, part.epoch
        if not (table and table.all_holes >= table.steps.stop * table.job_readers):
            self._epochs = range(0)
        elif epoch not in self._epochs:
            self._epochs = range(self._epochs.start if epoch - 1 in self._epochs else epoch, epoch + 1)
        if len(self._epochs) >= MOST_EMPTY_EPOCHS and (schedule := Schedule.of_slice(part)).mixes:
            raise Error(
                f"epochs {self._epochs[0]} to {self._epochs[-1]} have no sample on any machine, since those "
                f"that `--mix {schedule.mix_in(epoch).value}` reads have been dropped or taken down. Launch "
                f"with a mix of other sources at @{max(self._epochs[0], 1)}ep"
            )
