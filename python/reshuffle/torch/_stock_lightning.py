"""Where a Lightning Trainer has resumed, if it was given an `EpochLoader` and no data module of ours.

See journal/bug-lightning-was-given-an-epoch-loader.md.
"""

from dataclasses import asdict
from typing import Any, NamedTuple

from reshuffle import StateMismatch
from reshuffle._position import Position, Saved
from reshuffle.torch._frameworks import USE_OUR_DATA_MODULE
from reshuffle.torch._loader import callers

LOOP_MODULES = tuple(f"{it}.loops.training_epoch_loop" for it in ("lightning.pytorch", "pytorch_lightning"))


class Resume(NamedTuple):
    epoch: int
    batches: int
    """How many of that epoch it has counted."""
    epoch_batches: float
    ends_by_epochs: bool
    has_skipped_a_rest: bool
    """Whether it has counted the epoch before as done, though not all of that was trained on."""

    def check_nothing_is_skipped(self) -> None:
        if self.has_skipped_a_rest:
            raise StateMismatch(
                f"epoch {self.epoch - 1} was cut short by a stop or by limit_train_batches, or its last "
                "batches took no step, but Lightning resumes at the next, and would "
                "miss the rest. To fix it, take the DataLoader out of the EpochLoader, and "
                f"{USE_OUR_DATA_MODULE}. To do without the rest, call loader.set_epoch({self.epoch}) first"
            )

    def check(self, epoch: int, rest: int, whole: int) -> None:
        """Raises if the Trainer would miss batches of a loader that has `rest` left of this epoch."""
        is_behind = epoch < self.epoch and self.ends_by_epochs
        if is_behind or (self.batches + rest > whole and self.epoch_batches <= whole):
            raise StateMismatch(
                f"Lightning resumes at batch {self.batches} of epoch {self.epoch}, but the loader at batch "
                f"{whole - rest} of epoch {epoch}, so samples would be repeated or missed. To fix it, "
                f"take the DataLoader out of the EpochLoader, and {USE_OUR_DATA_MODULE}"
            )


def check_resume(loader: Any) -> None:
    """Raises if a Trainer that has resumed would repeat or miss batches of this `EpochLoader`."""
    if resume := current_resume(loader._job):
        resume.check(loader._course.epoch, loader.next_pass_length(), len(loader))


def current_resume(job: str) -> Resume | None:
    """None unless the training loop of a Trainer that has loaded a checkpoint is asking for a batch."""
    is_fetching = False
    for frame in callers():
        module = str(frame.f_globals.get("__name__"))
        is_fetching |= module.endswith(".loops.fetchers")
        if module in LOOP_MODULES:
            trainer = getattr(frame.f_locals.get("self"), "trainer", None)
            if not (is_fetching and trainer and trainer.training and trainer.ckpt_path):
                return None
            batches = trainer.fit_loop.epoch_loop.batch_progress.current.ready
            ends_by_epochs = trainer.max_epochs != -1 and trainer.max_steps == -1
            epoch, epoch_batches = trainer.current_epoch, trainer.num_training_batches
            return Resume(epoch, batches, epoch_batches, ends_by_epochs, _has_skipped_a_rest(trainer, job))
    return None


def _has_skipped_a_rest(trainer: Any, job: str) -> bool:
    """Goes by the loader's state, which Lightning does not load once it counts the epoch as done."""
    states = getattr(trainer.fit_loop, "_combined_loader_states_to_load", [])
    if not (len(states) == 1 and isinstance(states[0], dict) and set(states[0]) == set(asdict(Position(0)))):
        return False
    state = Saved.parse(states[0])
    saved, loop_epoch = state.position, state.loop_epoch
    if saved.dataset_state.get("job", job) != job:
        return False  # a stage on another corpus has no use for that rest
    if loop_epoch or not saved.is_mid_epoch or saved.epoch != trainer.current_epoch - 1:
        return False
    # A whole epoch leaves such a state too, if its last batches took no step. And a hook may end one by -1.
    total = trainer.fit_loop.epoch_loop.batch_progress.total
    return bool(total.ready == total.started != trainer.current_epoch * trainer.num_training_batches)
