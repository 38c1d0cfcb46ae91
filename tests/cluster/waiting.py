"""Waits, and calls that must run together."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

# The longest that any wait may take. It only bounds a hang: no test passes or fails by its speed.
PATIENCE_S = 120


def wait_until(condition: Callable[[], Any], what: str) -> Any:
    """Returns the condition's first true value."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return value


def in_parallel(call: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    """Like `map`, with a thread for each item, since calls that meet at a barrier must run together."""
    items = list(items)
    with ThreadPoolExecutor(len(items)) as threads:
        return list(threads.map(call, items))
