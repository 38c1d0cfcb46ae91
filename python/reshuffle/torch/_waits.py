"""The one loop in which a rank waits for other ranks or machines, so that no wait outlasts one of them.

See journal/one-wait-for-all.md.
"""

import logging
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from reshuffle import MembershipMismatch, Timeout
from reshuffle.torch._losses import MachineLost, Watch

A = TypeVar("A")

log = logging.getLogger("reshuffle")

WARN_EVERY_S = 30.0


def wait_for(
    look: Callable[[], A | None],
    whom: Callable[[], str] | None = None,
    timeout_s: float | None = None,
    *,
    pause_s: float = 0.005,
    pause: Callable[[float], object] = time.sleep,
    watch: Watch | None = None,
) -> A:
    """The first thing that `look` finds. Raises as a `Watch` does, once the process group lacks a machine.

    Args:
        whom: Says what it waits for, in a warning now and then, and in the `Timeout`. None waits in silence.
        pause_s: The longest pause between two looks. The first are shorter.
        pause: Such as a condition's `wait`, in place of a sleep.
    """
    began = warned = time.monotonic()
    next_pause_s = pause_s / 100
    while (found := look()) is None:
        (watch := watch or Watch()).check()
        now = time.monotonic()
        is_over = timeout_s is not None and now - began >= timeout_s
        if is_over or (whom and now - warned > WARN_EVERY_S):
            line = f"this rank has waited {now - began:.0f} s for {whom() if whom else 'the others'}"
            if is_over:
                raise Timeout(line)
            warned = now
            log.warning("reshuffle: %s", line)
        pause(next_pause_s)
        next_pause_s = min(2 * next_pause_s, pause_s)
    return found


def wait_until(is_done: Callable[[], bool], patience_s: float, *, pause_s: float = 0.005) -> bool:
    """Whether it came true in time, and before a machine was lost. For a rank that can go on either way."""
    deadline = time.monotonic() + patience_s

    def look() -> bool | None:
        return is_done() or (None if time.monotonic() < deadline else False)

    with suppress(MachineLost, MembershipMismatch):
        # It may be saving, which a restart of the ranks would cut short.
        return wait_for(look, pause_s=pause_s, watch=Watch(may_restart=False))
    return False
