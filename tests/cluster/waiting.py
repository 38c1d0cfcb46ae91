"""Waits, and calls that must run together."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .errors import GaveUp
from .patience import PATIENCE_S


def wait_until(condition: Callable[[], Any], what: str) -> Any:
    """Returns the condition's first true value."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        if time.monotonic() >= deadline:
            raise GaveUp(f"gave up waiting until {what}")
        time.sleep(0.02)
    return value


def in_parallel(call: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    """Like `map`, with a thread for each item, since calls that meet at a barrier must run together."""
    items = list(items)
    with ThreadPoolExecutor(len(items)) as threads:
        return list(threads.map(call, items))
