"""The ranks of one stream, and the boards on which they leave notes for each other."""

import uuid
from collections import Counter
from typing import TypeVar

import torch.distributed as dist

from reshuffle import Error
from reshuffle.torch._group import KnownGroup, from_all_ranks, has_more_ranks_than, has_process_group
from reshuffle.torch._ranks import Ranks
from reshuffle.torch._store import Board

T = TypeVar("T")


def _made_too_early() -> Error:
    return Error("this Stream was made before init_process_group(); make it afterwards")


class Group:
    """The ranks that read one stream. It is empty if there is no process group. Making one is collective."""

    _known: KnownGroup | None = None  # a group that 0.4.0 has pickled lacks it
    guessed_ranks: int | None = None
    """How many ranks the stream counts on, if each was only taken for its machine's only one."""

    def __init__(self, group: "dist.ProcessGroup | None", worker: str, ranks: Ranks) -> None:
        self._group, self._boards = group, 0
        self.size = dist.get_world_size(group) if has_process_group() else 0
        self._known = KnownGroup.present(group) if self.size else None
        everyone = self.from_all((uuid.uuid4().hex, worker, ranks.local_rank, ranks.local_ranks))
        self._name = everyone[0][0] if everyone else ""
        self.by_worker = Counter(it[1] for it in everyone)
        places = {it[1:3] for it in everyone}
        if len(places) < self.size or any(self.by_worker[it[1]] != it[3] for it in everyone):
            raise Error(
                "a Stream needs one rank of its process group for each local rank of each worker; leave out "
                "the dataset's local=, or give it the group= that divides the corpus"
            )

    def check(self) -> None:
        """Raises if the process group has been destroyed or replaced, or if a later one has more ranks."""
        if self._known:
            self._known.check()
        elif has_more_ranks_than(self.guessed_ranks):
            raise _made_too_early()

    def from_all(self, own: T) -> list[T]:
        """Every rank's `own`, in a collective call."""
        self.check()
        return from_all_ranks(own, self._group) if self.size else []

    def new_board(self) -> Board | None:
        """None if there are no other ranks. Each must call it equally often."""
        if not self.size and has_process_group():
            raise _made_too_early()
        self._boards += 1
        return Board(f"{self._name}/{self._boards}", self.size) if self.size > 1 else None
