"""For tests of checkpoints that lack a field, and so load only with the switch."""

import os
from unittest.mock import patch

import pytest

import reshuffle


def switched_on():
    return patch.dict(os.environ, RESHUFFLE_AS_SAVED="1")


def only_as_saved(resume, *arguments, **options):
    """Demands that the call is refused and names the switch. Returns its result with the switch."""
    with pytest.raises(reshuffle.StateMismatch, match=r"does not say .* RESHUFFLE_AS_SAVED=1"):
        resume(*arguments, **options)
    with switched_on():
        return resume(*arguments, **options)
