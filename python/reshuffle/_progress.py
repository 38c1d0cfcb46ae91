"""Shows the user what a trainer is waiting for."""

import logging
import shutil
import sys
import time
from dataclasses import dataclass

log = logging.getLogger("reshuffle")

SHOW_AFTER_S = 1.0
LOG_EVERY_S = 30.0


@dataclass(frozen=True)
class Progress:
    """How far a wait for an epoch has come."""

    epoch: int
    waited_s: float
    held_samples: int
    slice_samples: int
    waiting_for: str
    """One line that names the workers, ranks or nodes being waited for."""

    def __str__(self) -> str:
        held = f"{self.held_samples:,} of {self.slice_samples:,} samples here, " if self.slice_samples else ""
        return f"epoch {self.epoch}: {held}waiting {self.waited_s:.0f} s for {self.waiting_for}"


class ProgressDisplay:
    """Redraws one line on a terminal, and elsewhere logs now and then, so that no stall is silent."""

    def __init__(self) -> None:
        self._is_terminal = sys.stderr is not None and sys.stderr.isatty()
        self._line = ""
        self._logged_at = time.monotonic()

    def show(self, progress: Progress) -> None:
        if self._is_terminal:
            if progress.waited_s >= SHOW_AFTER_S:
                self._draw(f"reshuffle: {progress}"[: shutil.get_terminal_size().columns - 1])
        elif time.monotonic() - self._logged_at >= LOG_EVERY_S:
            self._logged_at = time.monotonic()
            log.warning("reshuffle: %s", progress)

    def clear(self) -> None:
        self._draw("")

    def _draw(self, line: str) -> None:
        if line != self._line:
            self._line = line
            print(f"\r\x1b[K{line}", end="", file=sys.stderr, flush=True)
