"""This machine's samples of the validation split."""

from collections.abc import Callable
from typing import Any

from reshuffle import _native
from reshuffle._slice import Samples

# As long as a read waits for a worker that is restarting.
REOPEN_TIMEOUT_S = 600.0


class ValidationPart(Samples):
    """One worker's part of the validation split, in a fixed order. Over all members, each sample comes once.

    It can be shared between threads, inherited by a fork, or pickled to another process on this machine. Once
    an epoch has been released under another membership, reading may raise `MembershipMismatch`.
    """

    @classmethod
    def open(cls, socket: str, members: list[str] | None, timeout: float | None) -> "ValidationPart":
        """As `Worker.validation`."""
        return cls._open(socket, members, timeout, lambda: None)

    @classmethod
    def _open(
        cls, socket: str, members: list[str] | None, timeout: float | None, on_wait: Callable[[], None]
    ) -> "ValidationPart":
        return cls(socket, _native.Worker(socket, 0, 1).validation(members, timeout, lambda *_: on_wait()))

    @property
    def split_samples(self) -> int:
        """How many samples all the parts have together."""
        return self._native.corpus_samples

    def __reduce__(self) -> tuple[Any, ...]:
        return ValidationPart.open, (self._socket, self.members, REOPEN_TIMEOUT_S)

    def __repr__(self) -> str:
        return f"<reshuffle.ValidationPart of {self.worker}: {len(self)} of {self.split_samples} samples>"
