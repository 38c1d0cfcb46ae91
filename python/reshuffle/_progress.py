"""Shows the user what a trainer is waiting for."""

import logging
import re
import shutil
import sys
import time
from dataclasses import dataclass
from typing import ClassVar

from reshuffle.errors import Timeout

log = logging.getLogger("reshuffle")

SHOW_AFTER_S = 1.0
LOG_EVERY_S = 30.0
EXPLAIN_AFTER_S = 15.0

RAN_DRY = (
    "If those ranks wait for this one in a collective call, the job hangs since this rank ran out of batches "
    "before them, as happens with packing, dynamic batches or filters. To fix it, read through "
    "reshuffle.torch.Stream, in which ranks may be in neighbouring epochs (docs/packing.md)"
)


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


class StallHint:
    """Explains a wait in which a rank is through with an epoch, and others do not come to its end."""

    # The sockets from which this process has had a slice, and those whose wait it has explained.
    _trained_at: ClassVar[set[str]] = set()
    _explained: ClassVar[set[str]] = set()

    def __init__(self, socket: str) -> None:
        self._socket = socket
        self._applies = False

    def observe(self, progress: Progress) -> None:
        # Just after its own epoch's release, a trainer may hear whom the next one waits for.
        goal = rf"an epoch|(the rest of )?epoch {progress.epoch}\b"
        is_for_ranks = re.search(f"to ask for ({goal})", progress.waiting_for)
        self._applies = bool(is_for_ranks) and self._socket in self._trained_at
        if self._applies and progress.waited_s >= EXPLAIN_AFTER_S and self._socket not in self._explained:
            self._explained.add(self._socket)
            log.warning("reshuffle: %s. %s", progress, RAN_DRY)

    def __enter__(self) -> None:
        pass

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        if error is None:
            self._trained_at.add(self._socket)
        elif isinstance(error, Timeout) and self._applies:
            error.args = (f"{error}. {RAN_DRY}",)
