"""Where a Lightning Trainer has resumed, if it was given an `EpochLoader` and no data module of ours.

See journal/bug-lightning-was-given-an-epoch-loader.md.
"""

from typing import NamedTuple

from reshuffle import StateMismatch
from reshuffle.torch._frameworks import USE_OUR_DATA_MODULE
from reshuffle.torch._loader import callers
from reshuffle.torch._variables import variables_of

LOOP_MODULES = tuple(f"{it}.loops.training_epoch_loop" for it in ("lightning.pytorch", "pytorch_lightning"))


class Resume(NamedTuple):
    epoch: int
    batches: int
    """How many of that epoch it has counted."""
    epoch_batches: float
    ends_by_epochs: bool

    def check(self, epoch: int, rest: int, whole: int) -> None:
        """Raises if the Trainer would miss batches of a loader that has `rest` left of this epoch."""
        is_behind = epoch < self.epoch and self.ends_by_epochs
        if is_behind or (self.batches + rest > whole and self.epoch_batches <= whole):
            raise StateMismatch(
                f"Lightning resumes at batch {self.batches} of epoch {self.epoch}, but the loader at batch "
                f"{whole - rest} of epoch {epoch}, so samples would be repeated or missed. To fix it, "
                f"take the DataLoader out of the EpochLoader, and {USE_OUR_DATA_MODULE}"
            )


def current_resume() -> Resume | None:
    """None unless the training loop of a Trainer that has loaded a checkpoint is asking for a batch."""
    is_fetching = False
    for frame in callers():
        module = str(frame.f_globals.get("__name__"))
        is_fetching |= module.endswith(".loops.fetchers")
        if module in LOOP_MODULES:
            trainer = getattr(variables_of(frame).get("self"), "trainer", None)
            if not (is_fetching and trainer and trainer.training and trainer.ckpt_path):
                return None
            batches = trainer.fit_loop.epoch_loop.batch_progress.current.ready
            ends_by_epochs = trainer.max_epochs != -1 and trainer.max_steps == -1
            return Resume(trainer.current_epoch, batches, trainer.num_training_batches, ends_by_epochs)
    return None
