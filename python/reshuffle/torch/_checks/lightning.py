"""Checks the resume of a Lightning Trainer that was given an `EpochLoader` and no data module of ours.

See journal/bugs/trainers/lightning-was-given-an-epoch-loader.md.
"""

from typing import Any

from reshuffle._course import Course
from reshuffle._position import Saved, is_loader_state
from reshuffle.errors import StateMismatch
from reshuffle.torch._checks.advice import USE_OUR_DATA_MODULE
from reshuffle.torch._checks.stack import fetching_trainer

TO_FIX = f"To fix it, take the DataLoader out of the EpochLoader, and {USE_OUR_DATA_MODULE}"


def check_resume(course: Course, rest: int, whole: int, *, is_named: bool) -> None:
    """Raises if a Trainer that has resumed would repeat or miss batches of a pass that has `rest` left."""
    if not ((trainer := fetching_trainer()) and trainer.training and trainer.ckpt_path):
        return
    batches, most = trainer.fit_loop.epoch_loop.batch_progress.current.ready, trainer.num_training_batches
    if (
        not (is_named or course.resumes_from or batches)
        and most == whole
        and _has_skipped(trainer, course.job)
    ):
        raise StateMismatch(
            f"epoch {trainer.current_epoch - 1} was cut short, or its last batches were not committed, but "
            f"Lightning resumes at the next, and would miss the rest. {TO_FIX}"
        )
    is_behind = course.epoch < trainer.current_epoch and trainer.max_epochs != -1 and trainer.max_steps == -1
    if is_behind or (batches + rest > whole and most <= whole):
        raise StateMismatch(
            f"Lightning resumes at batch {batches} of epoch {trainer.current_epoch}, but the loader at batch "
            f"{whole - rest} of epoch {course.epoch}, so samples would be repeated or missed. {TO_FIX}"
        )


def _has_skipped(trainer: Any, job: str) -> bool:
    """Goes by the loader's state, which Lightning does not load once it counts the epoch as done."""
    states = getattr(trainer.fit_loop, "_combined_loader_states_to_load", [])
    if len(states) != 1 or not is_loader_state(states[0]):
        return False
    saved, total = Saved.parse(states[0]), trainer.fit_loop.epoch_loop.batch_progress.total
    # A stage on another corpus has no use for that rest, nor has an epoch that a hook has ended with -1.
    if saved.position.dataset_state.get("job", job) != job or total.ready != total.started:
        return False
    # Lightning saves the state only of a loader that it reads itself, and trains on all that it takes.
    position = saved.told(0).position if saved.untold else saved.position
    return position.is_mid_epoch and position.epoch == trainer.current_epoch - 1
