"""Notes that the ranks of one stream leave for each other, in the process group's store.

A collective call would not do: the rank that has to hear may be inside another one.
"""

import json
import logging
import time
import uuid
import weakref
from collections import Counter
from collections.abc import Callable
from typing import Any, TypeVar

import torch.distributed as dist

from reshuffle import Error, Timeout
from reshuffle.torch._group import (
    KnownGroup,
    TimedStore,
    default_store,
    from_all_ranks,
    group_store,
    has_process_group,
)
from reshuffle.torch._ranks import Ranks

T = TypeVar("T")

log = logging.getLogger("reshuffle")

# A rank looks at the board this often, unless all ranks together would then exceed the store's share.
LOOK_EVERY_S = 0.01
LOOKS_PER_S = 5000
WARN_EVERY_S = 30.0


class Group:
    """The ranks that read one stream. It is empty if there is no process group. Making one is collective."""

    _known: KnownGroup | None = None  # a group that 0.4.0 has pickled lacks it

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
        """Raises if the process group has been destroyed or replaced."""
        if self._known:
            self._known.check()

    def from_all(self, own: T) -> list[T]:
        """Every rank's `own`, in a collective call."""
        self.check()
        return from_all_ranks(own, self._group) if self.size else []

    def new_board(self) -> "Board | None":
        """None if there are no other ranks. Each must call it equally often."""
        if not self.size and has_process_group():
            raise Error("this Stream was made before init_process_group(); make it afterwards")
        self._boards += 1
        return Board(f"{self._name}/{self._boards}", self.size) if self.size > 1 else None


class Board:
    """No call blocks in the store, so two threads may share a board."""

    def __init__(self, name: str, ranks: int) -> None:
        self.look_every_s = max(LOOK_EVERY_S, ranks / LOOKS_PER_S)
        self._prefix, self._ranks = f"reshuffle/stream/{name}/", ranks
        self._world = weakref.ref(dist.group.WORLD)
        # The trainer may block the group's own connection, as when NCCL sets up a group's first collective.
        store = default_store()
        inner = getattr(store, "_underlying_non_prefix_store", None)
        is_shared = isinstance(inner, dist.TCPStore)  # type: ignore[attr-defined]
        self._own_connection = group_store().clone() if is_shared and hasattr(store, "clone") else None

    def put(self, topic: str, note: object) -> None:
        """The first note on a topic stands."""
        self._store().compare_set(self._prefix + topic, "", json.dumps(note))

    def overwrite(self, topic: str, note: object) -> None:
        self._store().set(self._prefix + topic, json.dumps(note))

    def get(self, topic: str) -> Any:
        """None if there is no note yet."""
        store, key = self._store(), self._prefix + topic
        return json.loads(store.get(key)) if store.check([key]) else None

    def contribute(self, topic: str, number: int, replaces: str | None = None) -> None:
        """Once every rank has, the topic's note is their least and their greatest number.

        Args:
            replaces: A topic that this rank will not look at again.
        """
        store, key = self._store(), self._prefix + topic
        store.append(f"{key}/numbers", f"{number} ")
        if store.add(f"{key}/ranks", 1) == self._ranks:
            numbers = list(map(int, store.get(f"{key}/numbers").split()))
            self.put(topic, [min(numbers), max(numbers)])
            for old in [f"{key}/numbers", f"{key}/ranks", *([self._prefix + replaces] if replaces else [])]:
                store.delete_key(old)

    def await_note(self, topic: str, on_wait: Callable[[], None]) -> Any:
        pause_s = self.look_every_s / 100
        while (note := self.get(topic)) is None:
            on_wait()
            time.sleep(pause_s)
            pause_s = min(2 * pause_s, self.look_every_s)
        return note

    def _store(self) -> Any:
        """Keeps no reference to the group's store, whose file or port must go when the group is destroyed."""
        if dist.group.WORLD is None or self._world() is not dist.group.WORLD:
            raise Error("this stream's process group has been destroyed; make a new dataset and stream")
        store = self._own_connection or default_store()
        return TimedStore(store, store.timeout.total_seconds())


class Wait:
    """One wait of the trainer. It warns now and then, and ends at the dataset's timeout."""

    def __init__(self, timeout_s: float | None) -> None:
        self._timeout_s = timeout_s
        self._began = self._warned = time.monotonic()

    def go_on(self, waiting_for: str) -> None:
        now = time.monotonic()
        line = f"the stream has waited {now - self._began:.0f} s for {waiting_for}"
        if self._timeout_s is not None and now - self._began > self._timeout_s:
            raise Timeout(line)
        if now - self._warned > WARN_EVERY_S:
            self._warned = now
            log.warning("reshuffle: %s", line)
