"""Tells a loader's processes of ranks that the trainer has learnt since it started them."""

import multiprocessing
import os
import weakref
from typing import Any

from reshuffle.torch._ranks import Ranks
from reshuffle.torch._shared import SharedBytes, SharedLog

_by_process: "weakref.WeakValueDictionary[int, LaterRanks]" = weakref.WeakValueDictionary()


class LaterRanks:
    """A process's datasets share one, since a fork server can pass on only about 250 files.

    Ranks that are spawned with a dataset share it too, so each entry names its trainer's process.
    """

    def __init__(self) -> None:
        self._log = SharedLog()
        # Random bytes that change after each entry, so that a look for news takes no system call.
        self._news, self._last_news = SharedBytes(8), bytes(8)
        self._heard: dict[str, Ranks] = {}

    @classmethod
    def of_this_process(cls) -> "LaterRanks":
        return _by_process.get(os.getpid()) or _by_process.setdefault(os.getpid(), cls())

    def tell(self, dataset: str, ranks: Ranks) -> None:
        """In the trainer's process."""
        self._log.append([os.getpid(), dataset, ranks.local_rank, ranks.local_ranks, ranks.by_worker])
        self._news.memory[:] = os.urandom(8)
        self._log.follow(lambda *_: None)  # processes that start from now on have these ranks already

    def heard(self, dataset: str) -> Ranks | None:
        """In a loader's process."""
        if (news := self._news.memory[:]) != self._last_news:
            self._log.follow(self._hear)
            self._last_news = news
        return self._heard.get(dataset)

    def _hear(self, pid: int, dataset: str, *ranks: Any) -> None:
        if (trainer := multiprocessing.parent_process()) and trainer.pid == pid:
            self._heard[dataset] = Ranks(*ranks)
