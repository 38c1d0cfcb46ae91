"""Notes that ranks leave for each other in the process group's store.

A collective call would not do: the rank that has to hear may be inside another one.
"""

import json
import math
import pickle
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch.distributed as dist

from reshuffle import Error, Timeout
from reshuffle.torch._losses import timeout_of
from reshuffle.torch._waits import wait_for

SAVE_PATIENCE_S = 10.0
# PyTorch's TCP store takes no value over 8 MiB.
PIECE_BYTES = 4 << 20
# A rank looks at a board this often, unless all ranks together would then exceed the store's share.
LOOK_EVERY_S = 0.01
LOOKS_PER_S = 5000


class StoreLost(Error, dist.DistNetworkError):
    """It is PyTorch's error too, for programs that catch that."""


class StoreSilent(Timeout, dist.DistNetworkError):
    """Likewise, since a collective call would have failed by now."""


@dataclass(frozen=True)
class TimedStore:
    """A store's calls have no timeout, and would wait for ever for a machine that is frozen or cut off."""

    store: Any
    patience_s: float

    def __getattr__(self, name: str) -> Callable[..., Any]:
        return partial(self._call, getattr(self.store, name))

    def _call(self, method: Callable[..., Any], *arguments: Any) -> Any:
        answer: Future[Any] = Future()

        def ask() -> None:
            try:
                answer.set_result(method(*arguments))
            except Exception as error:
                answer.set_exception(error)

        thread = threading.Thread(target=ask, daemon=True)
        try:
            thread.start()
        except RuntimeError:
            if not threading.main_thread().is_alive():  # an exit must not wait for a frozen store
                raise
            # Threads are short. Callers would take that error for the store's end.
            ask()
        else:
            thread.join(self.patience_s)
        if not answer.done():
            raise StoreSilent(f"the process group's store has not answered for {self.patience_s:.0f} s")
        if isinstance(error := answer.exception(), dist.DistNetworkError):
            raise StoreLost(
                f"the process group's store has gone, as when rank 0 ends first ({error}); look at that "
                "rank's log, and resume all ranks from the last checkpoint"
            ) from error
        return answer.result()


def default_store() -> Any:
    return dist.distributed_c10d._get_default_store()


def _patience_s(store: Any) -> float:
    """A store of the program's own may have a longer timeout than its group."""
    world = dist.group.WORLD
    return float(min(store.timeout.total_seconds(), timeout_of(world) if world else math.inf))


def group_store(prefix: str | None = None, *, is_saving: bool = False) -> Any:
    """Its calls raise `Timeout` when the group's collectives would, or sooner in a save."""
    store = default_store()
    patience_s = SAVE_PATIENCE_S if is_saving else _patience_s(store)
    return TimedStore(dist.PrefixStore(prefix, store) if prefix else store, patience_s)  # type: ignore[attr-defined]


def post(name: str, value: object) -> None:
    """Leaves a value in the store, for one rank to `collect`."""
    store, data = group_store(name), pickle.dumps(value)
    for start in range(0, len(data), PIECE_BYTES):
        store.set(str(start), data[start : start + PIECE_BYTES])
    store.set("size", str(len(data)))


def collect(name: str) -> Any:
    """Takes a posted value out. It polls, since a store that waits blocks this process's other threads."""
    store, data = group_store(name), bytearray()
    whom = f"a rank to send {name}; every rank must read the loader"
    wait_for(lambda: store.check(["size"]) or None, lambda: whom, store.patience_s)
    for start in range(0, int(store.get("size")), PIECE_BYTES):
        data += store.get(str(start))
        store.delete_key(str(start))
    return pickle.loads(data)


class Board:
    """No call blocks in the store, so two threads may share a board."""

    def __init__(self, name: str, ranks: int) -> None:
        self.look_every_s = max(LOOK_EVERY_S, ranks / LOOKS_PER_S)
        self._prefix, self._ranks = f"reshuffle/board/{name}/", ranks
        self.is_parting = False
        """Makes calls with no group and no timeout, which takes a thread that an exit may not start."""
        self._world = weakref.ref(dist.group.WORLD)
        # The trainer may block the group's own connection, as when NCCL sets up a group's first collective.
        store = default_store()
        inner = getattr(store, "_underlying_non_prefix_store", None)
        is_shared = isinstance(inner, dist.TCPStore)  # type: ignore[attr-defined]
        self.own_connection: Any = group_store().clone() if is_shared and hasattr(store, "clone") else None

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

    def await_note(
        self,
        topic: str,
        on_wait: Callable[[], None],
        whom: Callable[[], str] | None = None,
        timeout_s: float | None = None,
    ) -> Any:
        def look() -> Any:
            if (note := self.get(topic)) is None:
                on_wait()
            return note

        return wait_for(look, whom, timeout_s, pause_s=self.look_every_s)

    def append(self, topic: str, note: object) -> None:
        """Adds to a topic's list of notes."""
        store = self._store()
        store.append(self._prefix + topic, json.dumps(note) + "\n")
        store.add(f"{self._prefix}{topic}/count", 1)

    def listed(self, topic: str, known: int = 0) -> list[Any]:
        """A topic's notes after the first `known`. It costs only short calls if there are none."""
        store, key = self._store(), self._prefix + topic
        has_more = store.check([f"{key}/count"]) and int(store.get(f"{key}/count")) > known
        return list(map(json.loads, store.get(key).splitlines()[known:])) if has_more else []

    def is_first(self, topic: str) -> bool:
        """True for only one call of all ranks'."""
        return bool(self._store().add(self._prefix + topic, 1) == 1)

    def _store(self) -> Any:
        """Keeps no reference to the group's store, whose file or port must go when the group is destroyed."""
        if self.is_parting and self.own_connection:
            return self.own_connection
        if dist.group.WORLD is None or self._world() is not dist.group.WORLD:
            raise Error(
                "the process group has been destroyed; make a new dataset, and a new loader or stream"
            )
        store = self.own_connection or default_store()
        return TimedStore(store, _patience_s(store))
