"""When a dataset may start a job of its own."""

import os
from collections.abc import Sequence

import torch.distributed as dist

from reshuffle import Error
from reshuffle._corpus_flags import Corpus, Place
from reshuffle._private_job import PrivateJob
from reshuffle._worker import SOCKET_VARIABLE
from reshuffle.torch._group import has_process_group


def start_private_job(
    socket: Place | None, corpus: Corpus | None, flags: Sequence[Place], local: tuple[int, int] | None
) -> PrivateJob:
    if socket is not None:
        raise ValueError("give a worker's socket, or corpus= and flags= for a private job, but not both")
    if os.environ.get(SOCKET_VARIABLE):
        raise Error(
            f"corpus= starts a private job, but ${SOCKET_VARIABLE} says that this process has a job already; "
            "leave out corpus= and flags= to read from that one, or use reshuffle.open to look at samples"
        )
    check_is_only_rank(local[1] if local else 1)
    return PrivateJob(corpus, flags)


def check_is_only_rank(local_ranks: int = 1) -> None:
    """Raises if there are other ranks, each of which would train on the whole corpus."""
    told = [os.environ.get(name, "") for name in ("WORLD_SIZE", "LOCAL_WORLD_SIZE")]
    in_group = dist.get_world_size() if has_process_group() else 1
    if (ranks := max(local_ranks, in_group, *map(int, filter(str.isdecimal, told)))) > 1:
        raise Error(
            f"corpus= starts a private job for one rank, but there are {ranks} ranks; leave out corpus= and "
            "flags=, and start the script with `reshuffle run --corpus DATA -- COMMAND`"
        )
