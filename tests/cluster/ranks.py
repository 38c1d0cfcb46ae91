"""PyTorch's ranks, under torchrun or as a group of spawned processes."""

import contextlib
import gc
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from .errors import require
from .patience import PATIENCE_S
from .ports import free_port
from .processes import Process
from .waiting import wait_until

TORCHRUN = [sys.executable, "-m", "torch.distributed.run"]
# By default a rank has an OpenMP thread for each core. They spin, so on a busy machine a step takes seconds.
TORCH_VARIABLES = {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}


def start_ranks(ranks: int, script: str, *arguments: object, **options: Any) -> Process:
    """Torchrun's agent for a script of tests/."""
    place = ["--nproc-per-node", ranks, "--master-port", free_port()]
    argv = [*TORCHRUN, *place, Path(__file__).parents[1] / script, *arguments]
    return Process(argv, variables=TORCH_VARIABLES, **options)


def torchrun(ranks: int, script: str, *arguments: object, timeout: float | None = 3 * PATIENCE_S) -> None:
    """Runs a script of tests/ on so many ranks, all of which must succeed."""
    with start_ranks(ranks, script, *arguments) as agent:
        require(agent.wait(timeout) == 0, f"a rank of {script} has failed")


def run_group(folder: Path, check: Callable[[int, Any], None], sockets: Sequence[Any]) -> None:
    """Runs `check(rank, socket)` in a real process group, with one rank for each socket."""
    import torch.multiprocessing

    arguments = (f"file://{folder}/rendezvous", check, sockets)
    torch.multiprocessing.spawn(_join_group, arguments, nprocs=len(sockets))


def _join_group(
    rank: int, rendezvous: str, check: Callable[[int, Any], None], sockets: Sequence[Any]
) -> None:
    import torch.distributed as dist

    # Its default arguments would keep the group alive, and PyTorch imports it with the first optimizer.
    import torch.distributed.nn  # noqa: F401

    dist.init_process_group("gloo", rendezvous, rank=rank, world_size=len(sockets))
    check(rank, sockets[rank])
    dist.barrier()
    gc.collect()
    dist.destroy_process_group()
    wait_until(lambda: not gloo_threads(), "Gloo's threads have ended, since they may abort the exit")


def gloo_threads() -> dict[str, str]:
    """{id: state} of the threads that run this process's collectives."""
    threads = {}
    for thread in Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):
            name, _, rest = (thread / "stat").read_text().rpartition(")")
            if "(pt_gloo" in name:
                threads[thread.name] = rest.split()[0]
    return threads


def let_gloo_finish() -> None:
    """For a rank whose framework keeps its group. A thread that still drops tensors would abort the exit."""
    for _ in range(3):
        time.sleep(0.02)  # one that waits for the GIL sleeps too
        wait_until(lambda: set(gloo_threads().values()) <= {"S"}, "Gloo's threads sleep")
