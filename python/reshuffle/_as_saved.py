"""The rule for checkpoints that lack a field: it is never guessed."""

import os

from reshuffle.errors import StateMismatch

# Loads a checkpoint whose position cannot be checked, by the user's word that the run is as it was saved.
# Off, since a wrong word loses or repeats samples. Turn it on for one resume, when an error names it.
# See journal/a-missing-field-is-never-guessed.md.
VARIABLE = "RESHUFFLE_AS_SAVED"


def require_as_saved(
    lacks: str, condition: str, otherwise: str, error: type[StateMismatch] = StateMismatch
) -> None:
    """Raises unless the user has set the switch.

    Args:
        lacks: What the checkpoint does not say.
        condition: What the user confirms by setting the switch.
        otherwise: How to go on if that is not true.
    """
    if os.environ.get(VARIABLE) != "1":
        raise error(
            f"this checkpoint does not say {lacks}, so a resume could skip or repeat samples. If "
            f"{condition}, set {VARIABLE}=1 in the environment for this one resume. Otherwise {otherwise}"
        )
