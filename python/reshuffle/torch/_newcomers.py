"""Has an elastic torchrun take in a new machine, though it has forgotten the agents that are training.

torchrun forgets an agent whose heartbeat is old by the wall clock, as all are after a suspension. A newcomer
then opens a round of its own. The others watch only the wait list, and so never join it, while the job waits
for its new member. A thread looks for that, since the newcomer may give up before the epoch ends.
"""

import atexit
import math
import os
import threading
from contextlib import suppress
from functools import cache

from reshuffle.torch._listener import STOP_WITHIN_S
from reshuffle.torch._losses import Losses, present_job
from reshuffle.torch._rendezvous import ASK_EVERY_S, Rendezvous

# Each entry restarts the other machines' ranks too, so a rank whose own agent stands still must give up.
MOST_ENTRIES = 5


@cache
def watch_for_newcomers(socket: str) -> None:
    """Starts the thread, on each machine's first rank."""
    rendezvous = Rendezvous.of_this_rank()
    if not rendezvous or os.environ.get("LOCAL_RANK") != "0" or socket != os.environ.get("RESHUFFLE_SOCKET"):
        return
    first_round = math.inf if (seen := rendezvous.present_round()) is None else seen
    stopped = threading.Event()
    thread = threading.Thread(
        target=_watch,
        args=(socket, rendezvous, first_round, stopped),
        name="reshuffle-newcomers",
        daemon=True,
    )
    thread.start()
    atexit.register(_stop, thread, stopped, os.getpid())


def _watch(socket: str, rendezvous: Rendezvous, first_round: float, stopped: threading.Event) -> None:
    entries, parent, ended_earlier = 0, os.getppid(), Losses.beside(socket).ended
    # An orphan outlives its round in a sound job too.
    while entries < MOST_ENTRIES and not stopped.wait(ASK_EVERY_S) and os.getppid() == parent:
        with suppress(Exception):
            # This only spares the store. A replacement takes over a name, and so adds no member.
            if Losses.beside(socket).ended - ended_earlier or _has_more_members(socket):
                entries += rendezvous.join_the_wait_list(if_later_than=first_round)


def _has_more_members(socket: str) -> bool:
    job = present_job(socket)
    return job is not None and len(job.members) > int(os.environ["GROUP_WORLD_SIZE"])


def _stop(thread: threading.Thread, stopped: threading.Event, pid: int) -> None:
    """A thread that is inside native code while the interpreter ends would abort the process."""
    if pid == os.getpid():
        stopped.set()
        thread.join(STOP_WITHIN_S)
