"""Lets a Lightning Trainer with `max_steps` resume a bare `EpochLoader` between two epochs.

Such a Trainer keeps the count of batches of the epoch that is over. It names the next epoch, takes one batch
of it or none, and names the one after. See journal/bugs/trainers/lightning-was-given-an-epoch-loader.md.
"""

from typing import Any

from reshuffle.torch._checks.stack import calling_fit_loop


def is_restarting_between_epochs() -> bool:
    """Whether a Trainer is calling whose checkpoint is from `on_train_epoch_end`, after a whole epoch."""
    return _is_between_epochs(calling_fit_loop())


def begin_with_a_whole_epoch() -> None:
    """Has that Trainer go on as one without `max_steps` does."""
    if (loop := calling_fit_loop()) and loop.restarting:
        forget_last_validation(loop)
    if _is_between_epochs(loop) and getattr(loop, "restarted_on_epoch_end", False):
        loop.epoch_progress.increment_completed()
        loop.reset_restart_stage()
        loop._restarting = loop.epoch_loop.restarting = False


def forget_last_validation(loop: Any) -> None:
    """Makes a Trainer that has been fitted before resume as a new one does.

    It would take its last fit's validation for that of the resumed epoch, and so also end the next epoch.
    """
    loop.epoch_loop.val_loop._has_run = False


def _is_between_epochs(loop: Any) -> bool:
    if not (loop and loop.restarting and loop.epoch_loop.batch_progress.is_last_batch):
        return False
    epochs = loop.epoch_progress.total
    return bool(epochs.ready == epochs.processed == epochs.completed + 1)
