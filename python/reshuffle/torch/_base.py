"""What the training and the validation dataset share: the local worker, and this rank's place at it."""

import os
import time
from collections.abc import Callable
from typing import TypeVar, cast

import torch.distributed as dist
import torch.utils.data

from reshuffle import Job, Timeout, Worker, connect
from reshuffle.torch._ranks import Ranks
from reshuffle.torch._replicas import Replica

T = TypeVar("T")

STARTUP_TIMEOUT_S = 60.0


class WorkerDataset(torch.utils.data.Dataset[T]):
    """A dataset that reads from this machine's worker. `Dataset` explains the arguments."""

    def __init__(
        self,
        socket: str | os.PathLike[str] | None,
        transform: Callable[[str, bytes], T] | None,
        timeout: float | None,
        local: tuple[int, int] | None,
    ) -> None:
        self.transform = transform
        self._timeout = timeout
        self._socket = connect(socket, timeout=STARTUP_TIMEOUT_S).socket
        self._ranks = Ranks(*local) if local else Ranks.from_environment()
        self._needs_group = local is None

    def _worker(self) -> Worker:
        return Worker(self._socket, self._ranks.local_rank, self._ranks.local_ranks)

    def _learn_ranks(self, group: "dist.ProcessGroup | None") -> None:
        """Learns the ranks from the process group, the first time that one exists. A collective call."""
        if self._needs_group and has_process_group():
            self._ranks = Ranks.from_group(self._worker().name(STARTUP_TIMEOUT_S), group)
            self._needs_group = False

    def _join_replica(self, dp_rank: int | None) -> Replica | None:
        """Finds the ranks that share this one's `dp_rank`, and counts them as one. A collective call."""
        if dp_rank is None or not has_process_group():
            return None
        if replica := Replica.gather(self._worker().name(STARTUP_TIMEOUT_S), dp_rank):
            self._ranks = replica.ranks
        return replica

    def _await_job(self) -> Job:
        """The job, once the worker has heard of it."""
        deadline = time.monotonic() + STARTUP_TIMEOUT_S
        while (job := self._worker().job(STARTUP_TIMEOUT_S)) is None:
            if time.monotonic() > deadline:
                raise Timeout(
                    f"the worker at {self._socket} has not heard from a master; check that one runs"
                )
            time.sleep(0.05)
        return job

    def _item(self, key: str, sample: bytes) -> T:
        return cast(T, (key, sample)) if self.transform is None else self.transform(key, sample)


def has_process_group() -> bool:
    return dist.is_available() and dist.is_initialized()
