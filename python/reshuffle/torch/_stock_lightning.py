"""Checks the resume of a Lightning Trainer that was given an `EpochLoader` and no data module of ours.

It only raises. See journal/bug-lightning-was-given-an-epoch-loader.md.
"""

from typing import TYPE_CHECKING, Any

from reshuffle import StateMismatch
from reshuffle._position import Saved
from reshuffle.torch._frameworks import USE_OUR_DATA_MODULE, is_loader_state
from reshuffle.torch._loader import callers

if TYPE_CHECKING:
    from reshuffle.torch import EpochLoader

LOOP_MODULES = tuple(f"{it}.loops.training_epoch_loop" for it in ("lightning.pytorch", "pytorch_lightning"))
TO_FIX = f"To fix it, take the DataLoader out of the EpochLoader, and {USE_OUR_DATA_MODULE}"


def check_resume(loader: "EpochLoader") -> None:
    """Raises if a Trainer that has resumed would repeat or miss batches of this loader."""
    if (trainer := _resumed_trainer()) is None:
        return
    epoch, rest, whole = loader._course.epoch, loader.next_pass_length(), loader._reader.epoch_batches
    batches, most = trainer.fit_loop.epoch_loop.batch_progress.current.ready, trainer.num_training_batches
    is_placed = loader._named_epoch is not None or loader._course.resumes_from
    if not (is_placed or batches) and most == whole and _has_skipped_a_rest(trainer, loader):
        raise StateMismatch(
            f"epoch {trainer.current_epoch - 1} was cut short, or its last batches were not committed, but "
            f"Lightning resumes at the next, and would miss the rest. {TO_FIX}"
        )
    is_behind = epoch < trainer.current_epoch and trainer.max_epochs != -1 and trainer.max_steps == -1
    if is_behind or (batches + rest > whole and most <= whole):
        raise StateMismatch(
            f"Lightning resumes at batch {batches} of epoch {trainer.current_epoch}, but the loader at batch "
            f"{whole - rest} of epoch {epoch}, so samples would be repeated or missed. {TO_FIX}"
        )


def _resumed_trainer() -> Any:
    """None unless the training loop of a Trainer that has loaded a checkpoint is asking for a batch."""
    is_fetching = False
    for frame in callers():
        module = str(frame.f_globals.get("__name__"))
        is_fetching |= module.endswith(".loops.fetchers")
        if module in LOOP_MODULES:
            trainer = getattr(frame.f_locals.get("self"), "trainer", None)
            return trainer if is_fetching and trainer and trainer.training and trainer.ckpt_path else None
    return None


def _has_skipped_a_rest(trainer: Any, loader: "EpochLoader") -> bool:
    """Goes by the loader's state, which Lightning does not load once it counts the epoch as done."""
    states = getattr(trainer.fit_loop, "_combined_loader_states_to_load", [])
    if len(states) != 1 or not is_loader_state(states[0]):
        return False
    saved = Saved.parse(states[0])
    if saved.position.dataset_state.get("job", loader._job) != loader._job:
        return False  # a stage on another corpus has no use for that rest
    total = trainer.fit_loop.epoch_loop.batch_progress.total
    if total.ready != total.started:
        return False  # a hook has ended the epoch by returning -1
    # Lightning saves the state only of a loader that it reads itself, and trains on all that it takes.
    position = saved.told(0).position if saved.untold else saved.position
    return position.is_mid_epoch and position.epoch == trainer.current_epoch - 1
