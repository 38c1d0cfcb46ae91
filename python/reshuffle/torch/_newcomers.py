"""Has an elastic torchrun take in a new machine, though it has forgotten the agents that are training.

torchrun forgets an agent whose heartbeat is old by the wall clock, as all are after a suspension. A newcomer
then opens a round of its own. The others watch only the wait list, and so never join it, while the job waits
for its new member. A thread looks for that, since the newcomer may give up before the epoch ends.
"""

import atexit
import os
import threading
from contextlib import suppress
from functools import cache

from reshuffle.torch._listener import STOP_WITHIN_S
from reshuffle.torch._losses import present_job
from reshuffle.torch._rendezvous import ASK_EVERY_S, Rendezvous

# Each entry restarts the other machines' ranks too, so a rank whose own agent stands still must give up.
MOST_ENTRIES = 5


@cache
def watch_for_newcomers(socket: str) -> None:
    """Starts the thread, on each machine's first rank."""
    rendezvous = Rendezvous.of_this_rank()
    if not rendezvous or os.environ.get("LOCAL_RANK") != "0" or socket != os.environ.get("RESHUFFLE_SOCKET"):
        return
    stopped = threading.Event()
    thread = threading.Thread(
        target=_watch, args=(socket, rendezvous, stopped), name="reshuffle-newcomers", daemon=True
    )
    thread.start()
    atexit.register(_stop, thread, stopped, os.getpid())


def _watch(socket: str, rendezvous: Rendezvous, stopped: threading.Event) -> None:
    entries = 0
    while entries < MOST_ENTRIES and not stopped.wait(ASK_EVERY_S):
        with suppress(Exception):
            if (job := present_job(socket)) and len(job.members) > int(os.environ["GROUP_WORLD_SIZE"]):
                entries += rendezvous.join_the_wait_list(only_if_forgotten=True)


def _stop(thread: threading.Thread, stopped: threading.Event, pid: int) -> None:
    """A thread that is inside native code while the interpreter ends would abort the process."""
    if pid == os.getpid():
        stopped.set()
        thread.join(STOP_WITHIN_S)
