"""Training with Ray Train, which starts and restarts our nodes: see docs/ray.md. Needs the `ray` extra."""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import ray
import ray.train.torch

from reshuffle._launch import MachineLaunch
from reshuffle._worker import SOCKET_VARIABLE

__all__ = ["TorchConfig"]

# Set in the first Train worker of each machine.
_launch: MachineLaunch | None = None


@dataclass
class TorchConfig(ray.train.torch.TorchConfig):
    """Runs `reshuffle run` on each machine that has Train workers, for as long as those live.

    Args:
        corpus: As for `reshuffle run --corpus`. Leave it out if the flags have `--source`.
        flags: Its other flags, such as `["--credentials", "/etc/reshuffle", "--seed", "7"]`. Paths are
            those of the Train workers' machines.
    """

    corpus: str | os.PathLike[str] | None = field(default=None, kw_only=True)
    flags: Sequence[str | os.PathLike[str]] = field(default=(), kw_only=True)

    def __post_init__(self) -> None:
        if isinstance(self.flags, str):
            raise TypeError(f"flags is a list, such as {self.flags.split()}")

    @property
    def backend_cls(self) -> type:
        return _Backend


class _Backend(ray.train.torch.TorchConfig().backend_cls):  # type: ignore[misc]
    """Ray calls these for every group of Train workers, so also after a failure or a change of size."""

    def on_start(self, worker_group: Any, config: TorchConfig) -> None:
        super().on_start(worker_group, config)
        places = worker_group.execute(_place)
        ranks_by_machine: dict[str, list[int]] = {}
        for rank, (machine, _) in enumerate(places):
            ranks_by_machine.setdefault(machine, []).append(rank)
        flags = [*(["--corpus", config.corpus] if config.corpus else []), *config.flags]
        flags += ["--machines", str(len(ranks_by_machine))]
        # A machine that is alone stays on loopback, and so needs no credentials.
        if len(ranks_by_machine) > 1:
            flags += ["--head", places[0][1]]
        launches = [
            worker_group.execute_single_async(ranks[0], _start, [*flags, "--machine-rank", str(number)])
            for number, ranks in enumerate(ranks_by_machine.values())
        ]
        sockets = dict(zip(ranks_by_machine, ray.get(launches), strict=True))
        worker_group.execute(_use_own_socket, sockets)

    def on_shutdown(self, worker_group: Any, config: TorchConfig) -> None:
        # Wait for all, though some may be dead: the next launch needs the survivors' folders to be free.
        stops = worker_group.execute_async(_stop)
        ray.wait(stops, num_returns=len(stops), timeout=MachineLaunch.STOP_WITHIN_S)
        super().on_shutdown(worker_group, config)


def _place() -> tuple[str, str]:
    return ray.get_runtime_context().get_node_id(), ray.util.get_node_ip_address()


def _start(flags: Sequence[str | os.PathLike[str]]) -> str:
    global _launch
    # Trainers would wait for a worker that never comes back. Ray notices a dead process, and starts anew.
    _launch = MachineLaunch(flags, on_failure=lambda: os._exit(1))
    return _launch.socket


def _use_own_socket(sockets: dict[str, str]) -> None:
    os.environ[SOCKET_VARIABLE] = sockets[_place()[0]]


def _stop() -> None:
    if _launch:
        _launch.stop()
