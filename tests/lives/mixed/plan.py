"""What a life tells its ranks, and what both know of the samples. A key is like `web/17`."""

from typing import NamedTuple

WAYS = ["lightning", "trainer", "pack", "group", "loader", "dataset", "accelerate"]
FIRST_SOURCES, ADDED_SOURCE = ["web", "code", "math"], "news"
SOURCES = [*FIRST_SOURCES, ADDED_SOURCE]
BUFFER = 6


class Plan(NamedTuple):
    way: str
    folder: str
    """For this launch's records and checkpoints."""
    resume: str | None
    first_step: int
    max_steps: int
    save_every: int
    killed_at: int | None
    """In this optimizer step, every rank dies."""
    pauses_at: int | None
    """In this one, rank 0 writes the file `reached`, and waits for `go`."""
    has_sampler: bool
    batch_steps: int
    accumulation: int
    tail: str
    on_error: str
    num_workers: int

    @property
    def is_stream(self) -> bool:
        return self.way in ("pack", "group")


def number_of(key: str) -> int:
    return int(key.partition("/")[2])


def is_bad(key: str) -> bool:
    return number_of(key) % 41 == 7


def shape_of(key: str) -> int:
    return number_of(key) % 3


def tokens_of(key: str) -> list[str]:
    return [f"{key}+{it}" for it in range(1 + number_of(key) % 5)]
