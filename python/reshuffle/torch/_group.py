"""How ranks tell each other things: in a collective call, or through the process group's store."""

import os
import pickle
import threading
import time
import uuid
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar, cast

import torch.distributed as dist

from reshuffle import Error, MembershipMismatch, Timeout

A = TypeVar("A")

SAVE_PATIENCE_S = 10.0
# PyTorch's TCP store takes no value over 8 MiB.
PIECE_BYTES = 4 << 20

# An id for each process group of this process. Unlike the group, it can be pickled.
_group_ids: "weakref.WeakKeyDictionary[object, str]" = weakref.WeakKeyDictionary()


def has_process_group() -> bool:
    return dist.is_available() and dist.is_initialized()


@dataclass(frozen=True)
class KnownGroup:
    """The process group from which a dataset or a stream has learnt how to divide the samples.

    Any later group counts as different, even one of the same size. Only a collective call could show that
    it has the same ranks on the same machines, and a rank that was restarted would not take part in that.
    """

    id: str
    size: int
    """The default group's, like `id`."""
    pid: int
    subgroup_id: str | None
    """The id of the `group=` that divides the samples, if one was given."""

    @classmethod
    def present(cls, subgroup: "dist.ProcessGroup | None" = None) -> "KnownGroup":
        subgroup_id = None if subgroup is None else _id_of(subgroup)
        return cls(_id_of(dist.group.WORLD), dist.get_world_size(), os.getpid(), subgroup_id)

    @property
    def is_gone(self) -> bool:
        """Whether it was destroyed or replaced. A rank that was alone, and still is, has lost nothing."""
        if (world := dist.group.WORLD) is None:
            return self.size > 1 and self.pid == os.getpid()  # a spawned loader process never has a group
        is_there = _group_ids.get(world) == self.id
        if is_there and self.subgroup_id:
            is_there = self.subgroup_id in map(_group_ids.get, dist.distributed_c10d._world.pg_names.copy())
        return not is_there and max(self.size, dist.get_world_size()) > 1

    def check(self) -> None:
        if self.is_gone:
            raise MembershipMismatch(
                "this dataset divides its samples among a process group that has been destroyed, so going "
                "on could leave some out. To fix it, take the state_dict(), make a new dataset and loader "
                "or stream after the last init_process_group() or new_group(), and load the state into "
                "that. On other machines or ranks, give the dataset elastic=True"
            )


def _id_of(group: object) -> str:
    return _group_ids.setdefault(group, uuid.uuid4().hex)


def from_all_ranks(own: A, group: "dist.ProcessGroup | None" = None) -> list[A]:
    """Every rank's `own`, in a collective call."""
    everyone = [own] * dist.get_world_size(group)
    dist.all_gather_object(everyone, own, group)
    return everyone


def collectives_begun() -> dict[str, int]:
    """How many collective calls this rank has begun, in each group whose backend counts them."""
    counts = {}
    for group, name in dist.distributed_c10d._world.pg_names.copy().items():
        with suppress(AttributeError, RuntimeError):
            counts[str(name)] = cast(Any, group)._get_sequence_number_for_group()
    return counts


class StoreLost(Error, dist.DistNetworkError):
    """It is PyTorch's error too, for programs that catch that."""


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
        thread.start()
        thread.join(self.patience_s)
        if not answer.done():
            raise Timeout(f"the process group's store has not answered for {self.patience_s:.0f} s")
        if isinstance(error := answer.exception(), dist.DistNetworkError):
            raise StoreLost(
                f"the process group's store has gone, as when rank 0 ends first ({error}); look at that "
                "rank's log, and resume all ranks from the last checkpoint"
            ) from error
        return answer.result()


def default_store() -> Any:
    return dist.distributed_c10d._get_default_store()


def group_store(prefix: str | None = None, *, is_saving: bool = False) -> Any:
    """Its calls raise `Timeout` when the group's collectives would, or sooner in a save."""
    store = default_store()
    patience_s = SAVE_PATIENCE_S if is_saving else store.timeout.total_seconds()
    return TimedStore(dist.PrefixStore(prefix, store) if prefix else store, patience_s)  # type: ignore[attr-defined]


def wait_until(is_done: Callable[[], bool], patience_s: float) -> bool:
    """Whether it came true in time."""
    deadline = time.monotonic() + patience_s
    while not (done := is_done()) and time.monotonic() < deadline:
        time.sleep(0.005)
    return done


def post(name: str, value: object) -> None:
    """Leaves a value in the store, for one rank to `collect`."""
    store, data = group_store(name), pickle.dumps(value)
    for start in range(0, len(data), PIECE_BYTES):
        store.set(str(start), data[start : start + PIECE_BYTES])
    store.set("size", str(len(data)))


def collect(name: str) -> Any:
    """Takes a posted value out. It polls, since a store that waits blocks this process's other threads."""
    store, data = group_store(name), bytearray()
    if not wait_until(partial(store.check, ["size"]), store.patience_s):
        raise Timeout(f"no rank has sent {name} in {store.patience_s:.0f} s; every rank must read the loader")
    for start in range(0, int(store.get("size")), PIECE_BYTES):
        data += store.get(str(start))
        store.delete_key(str(start))
    return pickle.loads(data)


@dataclass(frozen=True)
class Flags:
    """Tells the rank that saves of what only another has seen. Neither a step nor a save waits for that."""

    name: str | None
    """The same on all ranks. None if there is no process group."""

    def add(self, epoch: int | None = None) -> None:
        """Flags one epoch, or with None the whole run."""
        if self.name and dist.is_initialized():
            group_store().add(f"reshuffle/{self.name}/{epoch}", 1)

    def has(self, epoch: int | None = None) -> bool:
        """True too if the store is silent. If it has gone, the failing job must still be able to save."""
        try:
            key = f"reshuffle/{self.name}/{epoch}"
            return bool(self.name and dist.is_initialized() and group_store(is_saving=True).check([key]))
        except (Timeout, RuntimeError) as error:
            return isinstance(error, Timeout)
